package turntable.proxy.dispatch.readset;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Call;
import turntable.engineapi.RowRegion;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.Environment;

/**
 * All that one transaction has learned from tables. Nothing leaves it at a rollback to a savepoint,
 * as the client still knows it.
 */
public final class ReadSet implements AutoCloseable {
  /** Past this, a table that is read further counts as read in every row. */
  private static final long MAX_BYTES = 4 << 20;

  private final SortedMap<Long, TableReads> reads = new TreeMap<>();

  /**
   * By the step of the savepoint before them, the keys that writes have looked up. Their locks keep
   * those as they were found, so they count only once that savepoint is gone back to.
   */
  private final NavigableMap<Integer, Map<Long, TableReads>> probes = new TreeMap<>();

  private final Charge memory = MemoryAccount.ofHeap().open("what the transaction has read");
  private final LongPredicate isOwn;
  private long bytes;
  private int lastSavepoint;
  private boolean sawNewerRows;
  private boolean onFoundRows;

  /** {@code isOwn} tells the tables that the transaction has made, which no other can write. */
  public ReadSet(LongPredicate isOwn) {
    this.isOwn = isOwn;
  }

  /** For every call to an engine. {@code pinned} is false if it reads past the snapshot. */
  public void note(
      BoundStatement bound,
      List<@Nullable Object> parameters,
      Environment environment,
      ReadPoint snapshot,
      boolean pinned) {
    Conditions none = new Conditions(parameters, Set.of());
    sawNewerRows |= !pinned;
    Scans.visit(
        bound,
        new Demands(none, List.of(), environment),
        onFoundRows,
        (tableId, region) -> add(reads, tableId, region, snapshot));
    noteProbes(bound, none, KeyProbes::ofAllKeys, probesSinceSavepoint(), snapshot);
  }

  /** Runs a lock that is given its rows, and so does not scan its table as its plan says. */
  public <T> T onFoundRows(Supplier<T> lock) {
    onFoundRows = true;
    try {
      return lock.get();
    } finally {
      onFoundRows = false;
    }
  }

  /** For a write that has changed so many rows. It has no lock on those that it passed over. */
  public void noteSkipped(
      BoundStatement bound, List<@Nullable Object> parameters, ReadPoint snapshot, long changed) {
    noteProbes(
        bound,
        new Conditions(parameters, Set.of()),
        keys -> keys.ofSkippedRows(changed),
        reads,
        snapshot);
  }

  private void noteProbes(
      BoundStatement bound,
      Conditions none,
      Function<KeyProbes, Stream<RowRegion>> which,
      Map<Long, TableReads> into,
      ReadPoint snapshot) {
    if (bound.program() instanceof Program.Write<Plan> write) {
      Relation target = bound.relations().get(write.target());
      which
          .apply(
              new KeyProbes(write, bound.sources(), (Definition.Table) target.definition(), none))
          .forEach(region -> add(into, target.id(), region, snapshot));
    }
  }

  private void add(Map<Long, TableReads> into, long tableId, RowRegion region, ReadPoint snapshot) {
    if (isOwn.test(tableId)) {
      return;
    }
    TableHead head = snapshot.tables().get(tableId);
    TableReads table = into.computeIfAbsent(tableId, _ -> new TableReads());
    bytes -= table.bytes();
    table.add(region, snapshot.position(), head == null ? Call.Table.AT_POSITION : head.version());
    long wanted = bytes + table.bytes();
    if (wanted > MAX_BYTES
        || (wanted > memory.bytes() && !memory.addOrSpill(wanted - memory.bytes()))) {
      table.widen();
    }
    bytes += table.bytes();
  }

  /** Names the step of the latest savepoint that may still be gone back to. */
  public void setLastSavepoint(int step) {
    lastSavepoint = step;
    move(probes.tailMap(step, false), probesSinceSavepoint());
  }

  public void noteRollbackTo(int step) {
    SortedMap<Integer, Map<Long, TableReads>> undone = probes.tailMap(step);
    // A writer looks keys up among the newest rows.
    sawNewerRows |= undone.values().stream().anyMatch(tables -> !tables.isEmpty());
    move(undone, reads);
  }

  private Map<Long, TableReads> probesSinceSavepoint() {
    return probes.computeIfAbsent(lastSavepoint, _ -> new TreeMap<>());
  }

  private void move(Map<Integer, Map<Long, TableReads>> from, Map<Long, TableReads> to) {
    for (Map<Long, TableReads> tables : from.values()) {
      tables.forEach((id, moved) -> {
        TableReads table = to.computeIfAbsent(id, _ -> new TableReads());
        bytes -= table.bytes() + moved.bytes();
        table.addAll(moved);
        bytes += table.bytes();
      });
    }
    from.clear();
  }

  /** If not, a transaction that changes nothing has its place at its snapshot, with no check. */
  public boolean sawNewerRows() {
    return sawNewerRows;
  }

  /** By table id. */
  public SortedMap<Long, TableReads> tables() {
    return reads;
  }

  @Override
  public void close() {
    memory.close();
  }
}
