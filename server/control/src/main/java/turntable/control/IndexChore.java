package turntable.control;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.catalog.api.TableHead;
import turntable.controlapi.RecordWriter;
import turntable.engineapi.EngineProtocol;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;

/**
 * Sees that every index gets built, whatever became of the session or the node that began it. After
 * it starts, and whenever a table's definition has changed, it has the table's writer look. One
 * thread runs it.
 */
final class IndexChore {
  static final Duration PAUSE = Duration.ofSeconds(1);

  private static final int TABLES_AT_ONCE = 4;

  /** A smaller table stores no index. */
  private static final long MIN_ROWS = 2048;

  private final Transport transport;
  private final Catalog catalog;
  private final EntryCache entries;
  private final RecordWriter writer;

  /** For each table that has or had an index, the definition that was last seen to. */
  private final Map<Long, Long> seen = new HashMap<>();

  /** The tables to be looked at, each with the node that has begun if there is one. */
  private final Map<Long, Optional<Member>> due = new HashMap<>();

  private long definitionsAt = -1;

  IndexChore(Transport transport, Catalog catalog, EntryCache entries, RecordWriter writer) {
    this.transport = transport;
    this.catalog = catalog;
    this.entries = entries;
    this.writer = writer;
  }

  void run() {
    long position = entries.refresh();
    long now = entries.definitionsAt();
    if (now != definitionsAt && noteChanges()) {
      definitionsAt = now;
    }
    Map<Long, TableHead> heads = entries.heads(List.copyOf(due.keySet()));
    heads.values().removeIf(head -> head.rows() <= MIN_ROWS);
    due.keySet().retainAll(heads.keySet());
    due.replaceAll((id, node) ->
        node.or(() ->
            Optional.ofNullable(
                catalog.fleet().writer(requireNonNull(heads.get(id)).route().engine(), id))));
    Map.copyOf(due).entrySet().stream()
        .filter(table -> table.getValue().isPresent())
        .gather(
            Gatherers.mapConcurrent(
                TABLES_AT_ONCE,
                table ->
                    Map.entry(
                        table.getKey(),
                        ask(table.getValue().orElseThrow(), table.getKey(), position))))
        .forEach(answer -> {
          switch (answer.getValue()) {
            case BUILT -> due.remove(answer.getKey());
            case FAILED -> due.put(answer.getKey(), Optional.empty());
            case BUILDING -> {}
          }
        });
  }

  private enum Answer {
    BUILT,
    BUILDING,
    FAILED
  }

  private Answer ask(Member node, long tableId, long position) {
    try {
      return Transport.await(
              transport.call(
                  node.address(),
                  EngineProtocol.BUILD_INDEXES,
                  new EngineProtocol.TableAt(tableId, position),
                  EntryCache.deadline()))
          ? Answer.BUILT
          : Answer.BUILDING;
    } catch (RpcException _) {
      return Answer.FAILED;
    }
  }

  /** False if it must be done again. */
  private boolean noteChanges() {
    Map<Long, Entry> objects = entries.objects();
    Map<Long, List<StoredObject.Index>> byTable =
        objects.values().stream()
            .filter(entry -> entry.kind() == Entry.Kind.INDEX && entry.definedAt() > definitionsAt)
            .map(entry -> (StoredObject.Index) StoredObject.fromBytes(entry.definition()))
            .filter(index -> index.kind() != StoredObject.IndexKind.PRIMARY_KEY)
            .collect(Collectors.groupingBy(StoredObject.Index::tableId));
    seen.keySet().retainAll(objects.keySet());
    byTable.keySet().forEach(id -> seen.putIfAbsent(id, 0L));
    boolean whole = true;
    for (Map.Entry<Long, Long> known : seen.entrySet()) {
      Entry table = requireNonNull(objects.get(known.getKey()));
      if (table.definedAt() != known.getValue()) {
        whole &= declare(table, byTable.getOrDefault(table.id(), List.of()));
        known.setValue(whole ? table.definedAt() : 0);
        due.putIfAbsent(table.id(), Optional.empty());
      }
    }
    return whole;
  }

  /**
   * Definitions of format version 1 list no indexes, and gain them here. Any later change to a
   * table lists them all. False if the table has changed meanwhile.
   */
  private boolean declare(Entry table, List<StoredObject.Index> indexes) {
    StoredObject.Rel stored = (StoredObject.Rel) StoredObject.fromBytes(table.definition());
    Definition.Table definition = (Definition.Table) stored.definition();
    List<Definition.Index> declared =
        definition.indexes().isEmpty() ? StoredObject.Index.declared(indexes.stream()) : List.of();
    return declared.isEmpty()
        || writer.commit(
            new EntryChange.Replace(
                new Entry(
                    table.name(),
                    table.id(),
                    table.kind(),
                    table.definedAt(),
                    stored.with(definition.withIndexes(declared)).toBytes()),
                table.definedAt()));
  }
}
