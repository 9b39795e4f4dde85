package turntable.proxy.admin;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.controlapi.Caller;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.KnownShape;
import turntable.controlapi.KnownShape.Verdict;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.drift.DriftGuard;
import turntable.proxy.spi.Forecast;
import turntable.proxy.spi.Procedure;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.type.PseudoType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Zones;

/**
 * Checks statements from a log, and those in stored routines, on engine B without running them. The
 * controller remembers them as if a client had sent them.
 */
public record StatementCheck(DriftGuard guard, ControllerClient controller) {
  private static final List<Verdict> WORST_FIRST =
      List.of(Verdict.DRIFTED, Verdict.BLOCKED, Verdict.UNCHECKED, Verdict.PASSED);
  static final String PARTLY = "partly checked";

  private record Finding(String verdict, @Nullable String reason) {}

  public List<Procedure> procedures() {
    return List.of(
        new Procedure(
            "check_statement",
            List.of(SqlType.TEXT, SqlType.TEXT, SqlType.TEXT, SqlType.INT8),
            List.of("verdict", "reason"),
            List.of(SqlType.TEXT, SqlType.TEXT),
            this::checkLogged),
        new Procedure(
            "check_routines",
            List.of(),
            List.of("routine", "verdict", "reason"),
            List.of(SqlType.TEXT, SqlType.TEXT, SqlType.TEXT),
            (_, session) -> checkRoutines(session)));
  }

  private List<@Nullable Object[]> checkLogged(
      List<@Nullable Object> arguments, SessionInfo session) {
    Caller caller = new Caller(Procedures.text(arguments, 1), Procedures.text(arguments, 2));
    long count = arguments.get(3) instanceof Long given ? given : 1;
    List<@Nullable Object[]> rows = new ArrayList<>();
    // Each statement sees what those before it would have defined.
    Entries supposed = null;
    for (var statement : Parser.parse(Procedures.text(arguments, 0))) {
      Forecast foreseen = session.foresee(statement, supposed);
      supposed = statement.tree() instanceof SchemaChange ? foreseen.after() : supposed;
      for (Forecast.Gap gap : foreseen.gaps()) {
        if (gap.isRefusal()) {
          throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, gap.describe());
        }
      }
      List<KnownShape> checked = check(foreseen, caller, count, session);

      Finding finding = judge(checked, foreseen.gaps());
      rows.add(ControlViews.row(finding.verdict(), finding.reason()));
    }
    return rows;
  }

  private List<@Nullable Object[]> checkRoutines(SessionInfo session) {
    Entries entries = session.entries();
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (Item routine :
        entries
            .ofKind(Entry.Kind.ROUTINE)
            .filter(entries::isHere)
            // An extension's function has no body.
            .filter(each -> each.routine().language() != Routine.Language.C)
            .filter(each ->
                !PseudoType.isTrigger(each.routine().result())
                    || entries.naming(each).findAny().isPresent())
            .sorted(Comparator.comparing(entries::sqlName))
            .toList()) {
      RetryBudget.current().goOnToNext();
      Finding finding = checkRoutine(routine, session);
      rows.add(ControlViews.row(entries.sqlName(routine), finding.verdict(), finding.reason()));
    }
    return rows;
  }

  private Finding checkRoutine(Item routine, SessionInfo session) {
    if (routine.routine().types().anyMatch(PseudoType::isPolymorphic)) {
      return new Finding(PARTLY, "its statements depend on the types of its arguments");
    }
    Forecast foreseen = session.foresee(routine);
    List<KnownShape> checked =
        check(foreseen, new Caller("", "routine " + routine.name()), 1, session);

    return foreseen
        .refusal()
        .map(gap -> new Finding("refused", gap.describe()))
        .orElseGet(() -> judge(checked, foreseen.gaps()));
  }

  private static Finding judge(List<KnownShape> checked, List<Forecast.Gap> gaps) {
    return checked.stream()
        .min(Comparator.comparingInt(shape -> WORST_FIRST.indexOf(shape.verdict())))
        .filter(worst -> gaps.isEmpty() || worst.verdict() != Verdict.PASSED)
        .map(worst -> new Finding(ControlViews.lowerCase(worst.verdict()), worst.reason()))
        .orElseGet(() ->
            gaps.isEmpty()
                ? new Finding("skipped", "no engine runs it on a stored table")
                : new Finding(PARTLY, gaps.getFirst().describe()));
  }

  private List<KnownShape> check(
      Forecast foreseen, Caller caller, long count, SessionInfo session) {
    var zone = Zones.forSession(requireNonNull(session.setting("TimeZone")));
    return foreseen.sent().stream()
        .map(statement -> remember(guard.checkUnsent(statement, zone, caller, count)))
        .toList();
  }

  private KnownShape remember(ControlProtocol.Logged logged) {
    var _ = controller.ask(ControlProtocol.REMEMBER, logged);
    return logged.shape();
  }
}
