package turntable.proxy.admin;

import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.DriftReport;
import turntable.controlapi.EngineTraffic;
import turntable.controlapi.Migration;
import turntable.controlapi.Quarantine;
import turntable.controlapi.RecordType;
import turntable.controlapi.Subscription;
import turntable.controlapi.TableName;
import turntable.controlapi.Wave;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Mirror;
import turntable.net.Method;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.drift.Naming;
import turntable.proxy.drift.Quarantines;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.system.SystemViews;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * The views of migrations and drift. They show statements and rows of any table, so only
 * administrators may read them.
 */
public final class ControlViews {
  private static final double WINDOW_SECONDS = ControlProtocol.TRAFFIC_WINDOW_SECONDS;
  private static final int TABLES_IN_SUMMARY = 20;

  private final SystemViews views;
  private final BooleanSupplier reachesEngineB;

  private ControlViews(SystemViews views, BooleanSupplier reachesEngineB) {
    this.views = views;
    this.reachesEngineB = reachesEngineB;
  }

  public static void addTo(
      SystemViews views,
      Mirror mirror,
      ControllerClient controller,
      EngineEvidence evidence,
      BooleanSupplier reachesEngineB) {
    ControlViews control = new ControlViews(views, reachesEngineB);
    control.add(
        "migrations",
        "id int8, engine text, tables text, undoes int8, requested_by text, started_at timestamptz, state text, moved int8, total int8, seconds_left float8, note text, updated_at timestamptz, undoable bool",
        ControlViews::migrations);
    control.add(
        "subscriptions",
        "name text, database text, state text, tables_copied int8, tables int8, position text, lag_seconds float8, error text",
        entries -> subscriptions(entries, controller));
    control.addForSession(
        "adopted",
        AdoptedView.COLUMNS,
        (session, named) -> AdoptedView.rows(session, named, controller));
    views.addHistory(
        "moves",
        MoveHistory.COLUMNS,
        "table_name name_now",
        (session, wanted) -> {
          requireAdministrator(session, "moves");
          Entries entries = RetryBudget.waitFor(mirror::confirmedWithQuiet);
          return new MoveHistory(session, wanted).rows(entries).toList();
        });
    control.addForSession(
        "blockers",
        "table_schema text, table_name text, holds_table bool, statement text, reason text, database text",
        evidence::blockers);
    control.addForSession(
        "evidence",
        "table_schema text, table_name text, engine text, verdict text, shapes_seen int8, shapes_passed int8, blockers int8, seen_since timestamptz, database text, reason text",
        evidence::byTable);
    control.addNeeds(
        "needs_engine_a",
        () -> controller.ask(ControlProtocol.NEEDS, Method.NOTHING),
        Integer.MAX_VALUE);
    control.addNeeds(
        "needs_summary",
        () -> controller.ask(ControlProtocol.RECENT_NEEDS, Method.NOTHING),
        TABLES_IN_SUMMARY);
    control.add(
        "progress",
        "table_schema text, tables int8, on_engine_b int8, database text",
        _ ->
            controller.ask(ControlProtocol.RECENT_PROGRESS, Method.NOTHING).schemas().stream()
                .map(schema ->
                    row(schema.schema(), schema.tables(), schema.onB(), schema.database())));
    control.add(
        "traffic_history",
        "at timestamptz, engine text, per_second float8, p99_ms float8",
        _ ->
            controller.ask(ControlProtocol.HISTORY, Method.NOTHING).readings().stream()
                .map(reading ->
                    row(
                        reading.atMillis() * 1_000,
                        lowerCase(reading.engine()),
                        reading.perSecond(),
                        reading.p99Millis())));
    control.add(
        "drift",
        "id int8, state text, found_by text, found_at timestamptz, tables text, writes bool, commit_shape int8, position int8, time_zone text, parameters text, rules text, "
            + "suspect_rule text, statement_a text, statement_b text, rows_a text, rows_b text, witness text",
        ControlViews::drift);
    control.add(
        "traffic",
        "engine text, per_second float8, p50_ms float8, p99_ms float8, faults int8, samples int8, sample_share float8",
        _ -> {
          ControlProtocol.Traffic traffic = controller.ask(ControlProtocol.TRAFFIC, Method.NOTHING);
          return Stream.of(Engine.values())
              .map(engine -> {
                EngineTraffic own = engine == Engine.A ? traffic.a() : traffic.b();
                return row(
                    lowerCase(engine),
                    (double) own.statements() / WINDOW_SECONDS,
                    own.millisAt(0.5),
                    own.millisAt(0.99),
                    own.faults(),
                    traffic.checks(),
                    (double) traffic.checkMicros() / Math.max(1, traffic.engineMicros()));
              });
        });
    control.addForSession(
        "slow_on_b",
        "statement text, a_ms float8, b_ms float8, ratio float8, recent_runs int8, pauses_migration bool",
        (session, _) -> evidence.slowdowns("*", session));
  }

  private void add(
      String name, String columns, Function<Entries, Stream<@Nullable Object[]>> rows) {
    addForSession(name, columns, (session, _) -> rows.apply(session.entries()));
  }

  private void addNeeds(String name, Supplier<ControlProtocol.Needs> needs, int mostNamed) {
    addForSession(
        name,
        NeedsOfEngineA.COLUMNS,
        (session, _) ->
            new NeedsOfEngineA(
                    needs.get(),
                    reachesEngineB.getAsBoolean(),
                    session.entries(),
                    session.firstDatabase(),
                    mostNamed)
                .rows());
  }

  private void addForSession(
      String name,
      String columns,
      BiFunction<SessionInfo, Optional<long[]>, Stream<@Nullable Object[]>> rows) {
    views.add(
        name,
        columns,
        (session, named) -> {
          requireAdministrator(session, name);
          return rows.apply(session, named).toList();
        });
  }

  private static void requireAdministrator(SessionInfo session, String view) {
    if (!session.currentUser().role().administrator()) {
      throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for view " + view);
    }
  }

  private static Stream<@Nullable Object[]> subscriptions(
      Entries entries, ControllerClient controller) {
    return all(Subscription.TYPE, entries)
        .map(each -> {
          Subscription.Status now =
              (each.enabled()
                      ? controller.ask(Subscription.STATUS, Method.NOTHING).all().stream()
                      : Stream.<Subscription.Status>empty())
                  .filter(status -> status.id() == each.id())
                  .findFirst()
                  .orElse(
                      new Subscription.Status(
                          each.id(),
                          each.enabled() ? "waiting" : "disabled",
                          0,
                          0,
                          "",
                          null,
                          null));
          return row(
              each.name(),
              each.database(),
              now.state(),
              now.position().isEmpty() ? null : (long) now.tablesCopied(),
              now.position().isEmpty() ? null : (long) now.tables(),
              now.position(),
              now.lagSeconds(),
              now.error());
        });
  }

  /** Only the newest can be resumed. */
  private static String stateOf(Migration migration, Entries entries) {
    boolean replaced =
        migration.state() == Migration.State.PAUSED
            && entries.byName(Migration.TYPE.name(String.valueOf(migration.id() + 1))) != null;
    return replaced ? "replaced" : lowerCase(migration.state());
  }

  /** An undo first pauses its migration, which nobody has asked for. */
  private static String noteOf(Migration migration, Entries entries) {
    Item next = entries.byName(Migration.TYPE.name(String.valueOf(migration.id() + 1)));
    return migration.state() == Migration.State.PAUSED
            && next != null
            && Migration.TYPE.read(next.entry()).undoes() == migration.id()
        ? "migration " + (migration.id() + 1) + " undoes it"
        : migration.note();
  }

  private static Stream<@Nullable Object[]> migrations(Entries entries) {
    long lastThatActed =
        Migration.lastThatActed(MigrationProcedures.records(entries).toList())
            .map(Migration::id)
            .orElse(0L);
    return all(Migration.TYPE, entries)
        .map(migration ->
            row(
                migration.id(),
                lowerCase(migration.to()),
                migration.pattern(),
                migration.undoes() == 0 ? null : migration.undoes(),
                migration.requestedBy(),
                migration.startedMillis() * 1_000,
                stateOf(migration, entries),
                migration.moved(),
                migration.total(),
                migration.state() == Migration.State.RUNNING
                    ? migration.secondsLeft(all(Wave.TYPE, entries).toList())
                    : 0.0,
                noteOf(migration, entries),
                migration.updatedMillis() * 1_000,
                migration.id() == lastThatActed && migration.undoes() == 0));
  }

  private static Stream<@Nullable Object[]> drift(Entries entries) {
    Set<Long> open =
        Quarantines.in(entries).bans().stream()
            .map(Quarantine.Ban::report)
            .collect(Collectors.toSet());
    return all(DriftReport.TYPE, entries)
        .map(report ->
            row(
                report.id(),
                open.contains(report.id()) ? "open" : "released",
                lowerCase(report.layer()),
                report.atMillis() * 1_000,
                tablesOf(report, entries),
                report.writes(),
                report.historyShape(),
                report.position() == 0 ? null : report.position(),
                report.zone().equals(ZoneOffset.UTC.getId()) ? "UTC" : report.zone(),
                report.parameters(),
                String.join(", ", report.rules()),
                report.suspectRule(),
                report.textA(),
                report.textB(),
                String.join("\n", report.expected()),
                String.join("\n", report.actual()),
                report.witness().isEmpty() ? null : report.witness()));
  }

  private static String tablesOf(DriftReport report, Entries entries) {
    Map<Long, TableName> recorded = report.names() == null ? Map.of() : report.names().byId();
    return Arrays.stream(report.tableIds())
        .boxed()
        .flatMap(id ->
            new Naming(entries).of(id).or(() -> Optional.ofNullable(recorded.get(id))).stream())
        .map(TableName::toString)
        .collect(Collectors.joining(", "));
  }

  /** Leaves out those that have been dropped. */
  static Stream<Item> tables(long[] ids, Entries entries) {
    return Arrays.stream(ids).boxed().flatMap(id -> Stream.ofNullable(entries.byId(id)));
  }

  private static <T> Stream<T> all(RecordType<T> type, Entries entries) {
    return type.readAll(MigrationProcedures.records(entries)).stream();
  }

  static @Nullable Object[] row(@Nullable Object... values) {
    return values;
  }

  static String lowerCase(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
