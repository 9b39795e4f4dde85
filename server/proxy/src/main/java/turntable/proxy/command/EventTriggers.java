package turntable.proxy.command;

import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.transaction.Conflicts;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.EventTrigger;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.AccessChange;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Runs a schema change, and then in the same transaction the event triggers that it fires. */
record EventTriggers(Session session) {
  /** {@code run} also gets what a change that commits by itself must do just before that. */
  Answer around(Statement change, Call call, BiFunction<Call, Runnable, Answer> run) {
    TransactionState transaction = session.transaction();
    Entries before = mayFire(change) ? transaction.view().confirmedEntries() : null;
    if (before == null || before.eventTriggers().isEmpty()) {
      return run.apply(call, () -> {});
    }
    if (commitsByItself(change)) {
      String tag = change instanceof SchemaChange.Drop ? "DROP INDEX" : "CREATE INDEX";
      return run.apply(call, () -> fireAll(change, tag, before));
    }
    var _ = transaction.work();
    Answer answer =
        run.apply(
            new Call(call.parameters(), call.formats(), PlaceInTransaction.FOLLOWED), () -> {});
    String tag =
        switch (change) {
          case SchemaChange.CreateTableAs create ->
              create.selectInto() ? "SELECT INTO" : "CREATE TABLE AS";
          case SchemaChange.CreateMaterializedView _ -> "CREATE MATERIALIZED VIEW";
          default -> answer.tag(0);
        };
    fireAll(change, tag, before);
    return answer;
  }

  private void fireAll(Statement change, String tag, Entries before) {
    TransactionState transaction = session.transaction();
    Entries after = transaction.entries();
    session
        .event()
        .during(
            () -> new EventCommands(before, after).of(change, tag),
            () ->
                after.eventTriggers().stream()
                    .filter(trigger -> trigger.firesFor(tag, transaction.isReplica()))
                    .forEach(trigger -> fire(trigger, tag)));
  }

  /** Roles and databases belong to no database. */
  private static boolean mayFire(Statement change) {
    return switch (change) {
      case SchemaChange.CreateDatabase _,
          SchemaChange.AlterDatabase _,
          SchemaChange.AlterDatabaseSetting _,
          SchemaChange.DropDatabase _,
          SchemaChange.OfEventTriggers _,
          SchemaChange.Reindex _ ->
          false;
      case SchemaChange.Alter alter ->
          !(alter.alterations().getFirst() instanceof SchemaChange.SetEngine);
      case AccessChange.Grant grant -> grant.scope() != AccessChange.Scope.DATABASE;
      case SchemaChange _, AccessChange.GrantOnRoutines _, AccessChange.GrantByDefault _ -> true;
      default -> false;
    };
  }

  private static boolean commitsByItself(Statement change) {
    return (change instanceof SchemaChange.CreateIndex create && create.concurrently())
        || (change instanceof SchemaChange.Drop drop && drop.concurrently());
  }

  /** It runs as a function that has the two special variables as its parameters. */
  private void fire(EventTrigger trigger, String tag) {
    Item function = session.transaction().entries().byId(trigger.functionId());
    if (function == null) {
      throw Conflicts.definitionChanged();
    }
    Routine own = function.routine();
    List<Routine.Parameter> special =
        Stream.of("tg_event", "tg_tag")
            .map(
                name -> new Routine.Parameter(name, Routine.Mode.IN, Types.oid(SqlType.TEXT), null))
            .toList();
    Routine routine =
        new Routine(
            false,
            own.language(),
            special,
            RoutineTypes.VOID,
            false,
            own.traits(),
            own.settings(),
            own.body(),
            null);
    var _ =
        session
            .nesting()
            .call(
                new RoutineCall(
                    function.id(),
                    function.name(),
                    routine,
                    List.of(SqlType.TEXT, SqlType.TEXT),
                    SqlType.of(TypeKind.VOID),
                    null),
                new Object[] {EventTrigger.EVENT, tag},
                new StatementContext(session));
  }
}
