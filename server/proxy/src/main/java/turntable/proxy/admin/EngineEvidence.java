package turntable.proxy.admin;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.TableHead;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.ControlProtocol.Evidence;
import turntable.controlapi.ControlProtocol.Obstacle;
import turntable.controlapi.ControlProtocol.Readiness;
import turntable.controlapi.Slowdown;
import turntable.controlapi.TableName;
import turntable.metadata.Entries;
import turntable.proxy.ddl.edit.ClusterSettings;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.drift.Naming;
import turntable.proxy.spi.Forecast;
import turntable.proxy.spi.Procedure;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Overdue;
import turntable.sql.type.SqlType;

/** What is known about moving each table to engine B. */
public final class EngineEvidence {
  private final Catalog catalog;
  private final ControllerClient controller;

  public EngineEvidence(Catalog catalog, ControllerClient controller) {
    this.catalog = catalog;
    this.controller = controller;
  }

  public List<Procedure> procedures() {
    return List.of(
        new Procedure(
            "readiness",
            List.of(SqlType.TEXT),
            List.of("table_schema", "table_name", "holds_table", "statement", "reason", "database"),
            List.of(
                SqlType.TEXT, SqlType.TEXT, SqlType.BOOL, SqlType.TEXT, SqlType.TEXT, SqlType.TEXT),
            (arguments, session) -> {
              String pattern = Procedures.text(arguments, 0);
              MigrationProcedures.requireMatch(pattern, session);
              return rows(controller.ask(ControlProtocol.DRY_RUN, pattern), session).toList();
            }),
        new Procedure(
            "slow_on_b",
            List.of(SqlType.TEXT),
            List.of("statement", "a_ms", "b_ms", "ratio", "recent_runs", "pauses_migration"),
            List.of(
                SqlType.TEXT,
                SqlType.FLOAT8,
                SqlType.FLOAT8,
                SqlType.FLOAT8,
                SqlType.INT8,
                SqlType.BOOL),
            (arguments, session) -> slowdowns(Procedures.text(arguments, 0), session).toList()),
        Procedures.action(
            "dismiss",
            List.of(SqlType.INT8),
            (arguments, _) -> {
              if (!controller.ask(
                  ControlProtocol.DISMISS, (Long) requireNonNull(arguments.getFirst()))) {
                throw new SqlException(
                    SqlState.UNDEFINED_OBJECT, "shape " + arguments.getFirst() + " is not known");
              }
            }));
  }

  Stream<@Nullable Object[]> blockers(SessionInfo session, Optional<long[]> named) {
    return rows(readiness(named), session);
  }

  Stream<@Nullable Object[]> slowdowns(String pattern, SessionInfo session) {
    int limit = Integer.parseInt(ClusterSettings.valueOf(Slowdown.LIMIT, session.entries()));
    return controller.ask(ControlProtocol.SLOWDOWNS, pattern).all().stream()
        .map(slow ->
            ControlViews.row(
                slow.text(),
                slow.microsOnA() / 1e3,
                slow.microsOnB() / 1e3,
                slow.ratio(),
                slow.runs(),
                slow.passes(limit)));
  }

  private Readiness readiness(Optional<long[]> named) {
    return named
        .map(tables -> controller.ask(ControlProtocol.READINESS_BY_ID, tables))
        .orElseGet(() -> controller.ask(ControlProtocol.READINESS, "*"));
  }

  private static Stream<@Nullable Object[]> rows(Readiness readiness, SessionInfo session) {
    return readiness.obstacles().stream()
        .flatMap(obstacle ->
            nameOf(obstacle.tableId(), session).stream()
                .map(table ->
                    ControlViews.row(
                        table.schema(),
                        table.name(),
                        obstacle.writes(),
                        obstacle.statement(),
                        obstacle.reason(),
                        table.database())));
  }

  /** Empty for a table that is gone, or that no user counts as one. */
  static Optional<TableName> nameOf(long table, SessionInfo session) {
    return new Naming(session.entries())
        .of(table)
        .filter(name -> !name.schema().equals(Entries.ADVISORY_SCHEMA))
        .map(name -> name.namingFirstDatabase(session.firstDatabase()));
  }

  Stream<@Nullable Object[]> byTable(SessionInfo session, Optional<long[]> named) {
    Readiness readiness = readiness(named);
    Map<Long, Evidence> seen =
        readiness.tables().stream().collect(Collectors.toMap(Evidence::tableId, each -> each));
    Map<Long, List<Obstacle>> obstacles =
        readiness.obstacles().stream().collect(Collectors.groupingBy(Obstacle::tableId));
    TableCode code = new TableCode(session);
    return heads(named).values().stream()
        .flatMap(head ->
            nameOf(head.id(), session).stream()
                .map(table -> {
                  Evidence evidence =
                      seen.getOrDefault(head.id(), new Evidence(head.id(), 0, 0, 0));
                  List<Obstacle> own = obstacles.getOrDefault(head.id(), List.of());
                  Verdict verdict = verdict(evidence, own, code);
                  return ControlViews.row(
                      table.schema(),
                      table.name(),
                      ControlViews.lowerCase(head.route().engine()),
                      verdict.name(),
                      evidence.seen(),
                      evidence.passed(),
                      (long) own.size(),
                      evidence.sinceMillis() == 0 ? null : evidence.sinceMillis() * 1_000,
                      table.database(),
                      verdict.reason());
                }));
  }

  private record Verdict(String name, @Nullable String reason) {}

  private static Verdict verdict(Evidence evidence, List<Obstacle> obstacles, TableCode code) {
    String refusal = code.refusal(evidence.tableId()).map(Forecast.Gap::describe).orElse(null);
    if (obstacles.stream().anyMatch(Obstacle::writes)) {
      return new Verdict("held back", refusal);
    }
    if (refusal != null) {
      return new Verdict("refused", refusal);
    }
    if (evidence.seen() == 0) {
      return new Verdict("unseen", null);
    }
    if (code.isOutOfReach(evidence.tableId())) {
      return new Verdict(
          StatementCheck.PARTLY, "its functions are checked only from its own database");
    }
    boolean whole = evidence.passed() + obstacles.size() >= evidence.seen();
    return new Verdict(whole ? "ready" : StatementCheck.PARTLY, null);
  }

  private Map<Long, TableHead> heads(Optional<long[]> named) {
    return RetryBudget.waitFor(deadline ->
            Overdue.await(
                named.isPresent()
                    ? catalog.readPoint(named.get(), deadline)
                    : catalog.allTables(deadline)))
        .tables();
  }
}
