package turntable.proxy.move;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import turntable.proxy.command.NamedStatements;
import turntable.proxy.cursor.Cursor;
import turntable.proxy.cursor.Portal;
import turntable.proxy.cursor.Portals;
import turntable.proxy.dispatch.staged.NamedLocks;
import turntable.proxy.notify.Mailbox;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.PreparedStatements;
import turntable.proxy.session.DrawnValues;
import turntable.proxy.session.Session;
import turntable.proxy.session.SessionRoles;
import turntable.proxy.session.TemporarySchema;
import turntable.proxy.settings.Settings;
import turntable.proxy.transaction.AdvisoryLocks;
import turntable.proxy.transaction.PastReading;

/**
 * A field that is added to a session's state fails this test until somebody has decided whether it
 * goes along to another proxy. CasesTest shows that those which do arrive.
 */
class CarriedStateTest {
  /**
   * Each class, the fields that go along, and those that are made anew or idle between
   * transactions.
   */
  static List<Arguments> state() {
    return List.of(
        Arguments.of(
            Session.class,
            "mailbox database processId secret settings roles drawn temporary startTime peer tracedStatements unnamedCursors query statementTime stateTime",
            "services host client introspection transaction clock nesting notices scopeBasis scope gaveWayAt lastTerms runningSince whenQueueing running cursorRunning state ending event"),
        Arguments.of(
            Mailbox.class,
            "since through letters",
            "feed reader databaseId processId memory missedSome busySince"),
        Arguments.of(SessionRoles.class, "authenticated assumed", "settings owner confined"),
        Arguments.of(
            PastReading.class,
            "named carried",
            "cluster transaction settings temporarySchema entered shown clockOffsetMillis"),
        Arguments.of(DrawnValues.class, "values cache", "transaction"),
        Arguments.of(TemporarySchema.class, "name", "services processId"),
        Arguments.of(Settings.class, "initial sources declared committed", "state reported"),
        Arguments.of(NamedStatements.class, "statements portals", ""),
        Arguments.of(PreparedStatements.class, "byName commands times", "counted memory lastNamed"),
        Arguments.of(
            Planned.class,
            "text recipe literals query tableIds boundParameters fields written prepared described",
            "plan spare uncount resultOpen invalid callsRoutines"),
        Arguments.of(
            Portals.class, "open", "inner pinned memory bytes opened openedBeforeTransaction"),
        Arguments.of(
            Portal.class,
            "statement text cursor declaredBinary",
            "parameters formats cancellation failure started starting"),
        Arguments.of(
            Cursor.class,
            "answer zones scrolling kept position afterLast unsettled",
            "memory held keptBytes keeps reading"),
        Arguments.of(
            AdvisoryLocks.class,
            "locks held",
            "cluster transaction session ofTransaction countsBefore"),
        Arguments.of(NamedLocks.class, "owner held takenSinceCommit", "links onLoss"));
  }

  @ParameterizedTest
  @MethodSource("state")
  void everyFieldIsCarriedOrLeftOnPurpose(Class<?> holder, String carried, String left) {
    assertThat(
            Stream.of(holder.getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .map(Field::getName))
        .as(
            "what outlasts a transaction must go into the class's Carried record; then list it here")
        .isSubsetOf((carried + " " + left).split(" ", -1));
  }
}
