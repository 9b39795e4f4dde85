package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.catalog.api.TableLog;
import turntable.engineapi.BatchProtocol;
import turntable.engineapi.EngineProtocol;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.net.Deadline;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Overdue;
import turntable.sql.type.Texts;

/** The turntable schema: routes, history and the fleet. */
record ClusterViews(Catalog catalog, Dispatcher dispatcher) {

  private record Routed(RelationInfo table, TableHead head) {}

  private record Estimate(RelationInfo table, long rows) {}

  private record Blocked(RelationInfo table, EngineProtocol.LockWait blocked) {}

  private record Building(RelationInfo table, EngineProtocol.IndexBuild build) {}

  private record Committed(RelationInfo table, TableLog.Version version) {}

  private record Seated(CatalogStatus catalog, CatalogStatus.Seat seat) {}

  /** Waits for the catalog's answer, as part of the statement. */
  static <T> T await(Function<Deadline, CompletableFuture<T>> question) {
    return RetryBudget.waitFor(deadline -> Overdue.await(question.apply(deadline)));
  }

  void register(BiConsumer<String, Contents<?>> add) {
    add.accept(
        "routes",
        new Contents<>(Contents.PER_RELATION, this::routes)
            .named("table_schema", "table_name", Routed::table)
            .with("engine", r -> label(r.head().route().engine()))
            .with("epoch", r -> r.head().route().epoch())
            .with("version", r -> r.head().version())
            .with("estimated_rows", r -> r.head().rows())

            // Stored views may read this column.
            .constant("merge_increments", false));
    add.accept(
        "commits",
        new Contents<>(Contents.PER_COLUMN, this::commits)
            .named("table_schema", "table_name", Committed::table)
            .with("version", c -> c.version().version())
            .with("operation", c -> c.version().operation())
            .with("engine", c -> label(c.version().engine()))
            .with("epoch", c -> c.version().epoch())
            .with("computed_epoch", c -> c.version().computedEpoch())
            .with("position", c -> c.version().position())
            .with("shape", c -> c.version().shape())
            .with("committed_at", c -> c.version().timeMillis() * 1000));
    add.accept(
        "engines",
        new Contents<>(Engine.values().length, _ -> statementCounts())
            .with("engine", count -> label(count.getKey()))
            .with("statements", Map.Entry::getValue));
    add.accept(
        "lock_waits",
        new Contents<>(Contents.FEW, this::lockWaits)
            .named("table_schema", "table_name", Blocked::table)
            .with("transaction_id", b -> b.blocked().waiter())
            .with("blocked_by", b -> b.blocked().holder())
            .with("waited_ms", b -> b.blocked().waitedMillis()));
    add.accept(
        "index_builds",
        new Contents<>(Contents.FEW, this::indexBuilds)
            .named("table_schema", "table_name", Building::table)
            .with("percent_done", b -> 100 * b.build().done() / Math.max(1, b.build().total())));
    add.accept(
        "batch_jobs",
        new Contents<>(Contents.FEW, _ -> dispatcher.batchJobs().stream())
            .with("pid", BatchProtocol.Progress::session)
            .with("elapsed_ms", BatchProtocol.Progress::millis)
            .with("tasks", BatchProtocol.Progress::tasks)
            .with("tasks_done", BatchProtocol.Progress::tasksDone)
            .with("tasks_failed", BatchProtocol.Progress::tasksFailed)
            .with("executors", BatchProtocol.Progress::executors));
    add.accept(
        "nodes",
        new Contents<>(Contents.FEW, _ -> catalog.fleet().members().stream())
            .with("name", Member::name)
            .with("role", member -> label(member.role()))
            .with("host", member -> member.address().host())
            .with("port", member -> member.address().port())
            .with("zone", Member::zone)
            .with("incarnation", Member::incarnation)
            .with("limping", member -> catalog.fleet().limps(member)));
    add.accept(
        "catalog_members",
        new Contents<>(Contents.FEW, _ -> seats())
            .with("host", s -> s.seat().address().host())
            .with("port", s -> s.seat().address().port())
            .with("health", s -> label(s.seat().health()))
            .with("leader", s -> s.seat().address().equals(s.catalog().leader()))
            .with("voter", s -> !s.catalog().absences().isOut(s.seat().address())));
  }

  private Stream<Seated> seats() {
    CatalogStatus status = await(catalog::status);
    return status.members().stream().map(seat -> new Seated(status, seat));
  }

  /** Of PostgreSQL's statistics, only the estimate of rows exists here. */
  Contents<?> tableStatistics() {
    return new Contents<>(Contents.PER_RELATION, this::estimates)
        .named("schemaname", "relname", Estimate::table)
        .key("relid", Seek.Key.ID, r -> r.table().id())
        .with("n_live_tup", Estimate::rows);
  }

  /**
   * Rows are counted for the whole of a partitioned table, so each partition gets an equal share.
   */
  private Stream<Estimate> estimates(Seek seek) {
    Entries entries = seek.directory().entries();
    Map<Long, List<RelationInfo>> byStored =
        seek.relations()
            .filter(each -> each.item() != null && (each.kind() == 'r' || each.isStoredTable()))
            .filter(seek.directory()::isDisclosed)
            .collect(
                Collectors.groupingBy(
                    each -> PartitionTree.of(requireNonNull(each.item()), entries).table().id(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    ReadPoint point = headsOf(byStored.keySet().stream(), seek);
    return byStored.entrySet().stream()
        .flatMap(stored -> {
          TableHead head = point.tables().get(stored.getKey());
          if (head == null) {
            Item table = entries.byId(stored.getKey());
            return table != null && table.entry().definedAt() == 0
                ? stored.getValue().stream().map(each -> new Estimate(each, 0))
                : Stream.empty();
          }
          long leaves =
              entries
                  .dependents(head.id())
                  .filter(each -> each.partition() != null && each.partitioning() == null)
                  .count();
          return stored.getValue().stream()
              .map(each ->
                  new Estimate(
                      each,
                      each.isStoredTable()
                          ? head.rows()
                          : Math.ceilDiv(head.rows(), Math.max(1, leaves))));
        });
  }

  /** Lists again for as long as a table has left its name to another since it was listed. */
  private Stream<Routed> routes(Seek first) {
    try (RetryBudget budget = RetryBudget.resume()) {
      for (Seek seek = first; !budget.deadline().passed(); ) {
        List<RelationInfo> tables = storedTables(seek);
        ReadPoint point = headsOf(tables.stream().map(RelationInfo::id), seek);
        List<RelationInfo> gone =
            tables.stream().filter(table -> point.tables().get(table.id()) == null).toList();
        seek = gone.isEmpty() ? seek : seek.at(point);
        if (gone.stream().noneMatch(seek.directory()::isReplaced)) {
          return routed(tables, point);
        }
      }
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE, "the tables could not be listed in time");
  }

  private static List<RelationInfo> storedTables(Seek seek) {
    return seek.relations()
        .filter(RelationInfo::isStoredTable)
        .filter(seek.directory()::isDisclosed)
        .toList();
  }

  private ReadPoint headsOf(Stream<Long> tableIds, Seek seek) {
    long[] ids = tableIds.mapToLong(id -> id).toArray();
    return await(deadline ->
        seek.isNarrow() ? catalog.readPoint(ids, deadline) : catalog.allTables(deadline));
  }

  private static Stream<Routed> routed(List<RelationInfo> tables, ReadPoint point) {
    return tables.stream()
        .flatMap(table ->
            Stream.ofNullable(point.tables().get(table.id())).map(head -> new Routed(table, head)));
  }

  /** Tables are listed first, so that only one table's history is held at a time. */
  private Stream<Committed> commits(Seek seek) {
    return routes(seek)
        .filter(routed -> routed.head().version() > 0)
        .flatMap(routed ->
            dispatcher.history(routed.table().id()).stream()
                .map(version -> new Committed(routed.table(), version)));
  }

  private Stream<Blocked> lockWaits(Seek seek) {
    return byTable(seek, dispatcher.lockWaits(), EngineProtocol.LockWait::tableId, Blocked::new);
  }

  private Stream<Building> indexBuilds(Seek seek) {
    return byTable(
        seek, dispatcher.indexBuilds(), EngineProtocol.IndexBuild::tableId, Building::new);
  }

  /** Pairs what the engines have said with the tables that the session may see. */
  private static <T, R> Stream<R> byTable(
      Seek seek, List<T> reports, Function<T, Long> tableId, BiFunction<RelationInfo, T, R> row) {
    Map<Long, List<T>> byTable = reports.stream().collect(Collectors.groupingBy(tableId));
    return byTable.isEmpty()
        ? Stream.empty()
        : seek.relations()
            .filter(table -> byTable.containsKey(table.id()) && seek.directory().isDisclosed(table))
            .flatMap(table ->
                byTable.getOrDefault(table.id(), List.of()).stream()
                    .map(report -> row.apply(table, report)));
  }

  private Stream<Map.Entry<Engine, Long>> statementCounts() {
    Map<Engine, Long> counts = dispatcher.statementCounts();
    return Stream.of(Engine.values())
        .map(engine -> Map.entry(engine, counts.getOrDefault(engine, 0L)));
  }

  private static String label(Enum<?> value) {
    return Texts.lower(value.name()).replace('_', '-');
  }
}
