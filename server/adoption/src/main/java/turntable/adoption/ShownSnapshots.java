package turntable.adoption;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.TableHead;
import turntable.controlapi.Adoption;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.Transport;
import turntable.table.AdoptedTables;
import turntable.table.TableHistory;

/** Tells which of their sources' snapshots adopted tables show now. Any thread may use it. */
final class ShownSnapshots {
  /** The catalog does nothing else while it answers for these. */
  private static final int TABLES_PER_READ_POINT = 250;

  record Known(long tableId, long version, long definedAt, long snapshotId, @Nullable Long state) {}

  private final Cluster cluster;
  private final Map<Long, Known> known = new ConcurrentHashMap<>();

  ShownSnapshots(Cluster cluster) {
    this.cluster = cluster;
  }

  /** By table id, for those that still exist. Zero stands for no snapshot. */
  Map<Long, Long> of(long[] tableIds) {
    Map<Long, Long> snapshots = new TreeMap<>();
    Arrays.stream(tableIds)
        .boxed()
        .gather(Gatherers.windowFixed(TABLES_PER_READ_POINT))
        .flatMap(this::heads)
        .gather(Gatherers.mapConcurrent(Adopter.TABLES_AT_ONCE, this::shownAt))
        .flatMap(Optional::stream)
        .forEach(table -> snapshots.put(table.tableId(), table.snapshotId()));
    // A partition has no head of its own.
    Entries entries = cluster.entries();
    for (long id : tableIds) {
      Item item = entries.byId(id);
      Adoption adoption = item == null || item.partition() == null ? null : Adoption.of(item.rel());
      Adoption.Taken taken = adoption == null ? null : adoption.taken();
      if (taken != null) {
        snapshots.put(id, taken.snapshotId());
      }
    }
    return snapshots;
  }

  /** What a table shows now, whoever has brought it there. Null if it has been dropped. */
  @Nullable Known now(long tableId) {
    return heads(List.of(tableId)).findFirst().flatMap(this::shownAt).orElse(null);
  }

  private Stream<TableHead> heads(List<Long> tableIds) {
    long[] ids = tableIds.stream().mapToLong(id -> id).toArray();
    // A read point is shared with other callers, so it may have their tables too.
    Map<Long, TableHead> heads =
        Transport.await(cluster.catalog.readPoint(ids, TableHistory.deadline())).tables();
    return tableIds.stream().flatMap(id -> Stream.ofNullable(heads.get(id)));
  }

  private Optional<Known> shownAt(TableHead head) {
    Known last = known.get(head.id());
    if (last != null && last.version() == head.version() && last.definedAt() == head.definedAt()) {
      return Optional.of(last);
    }
    return Optional.ofNullable(cluster.table(head.id())).map(this::note);
  }

  /** Spares the next question its own requests. */
  Known note(Cluster.Table table) {
    Adoption.Taken taken = table.adoption().taken();
    AdoptedTables.Shown shown = table.shown();
    long snapshotId =
        taken != null
            ? taken.snapshotId()
            : shown == null ? 0 : shown.table().origin().snapshotId();
    TableHead head = table.log().head();
    Known now =
        new Known(
            head.id(),
            head.version(),
            head.definedAt(),
            snapshotId,
            shown == null ? null : shown.table().origin().state());
    known.put(head.id(), now);
    return now;
  }

  void keepOnly(Entries entries) {
    known.keySet().removeIf(id -> entries.byId(id) == null);
  }
}
