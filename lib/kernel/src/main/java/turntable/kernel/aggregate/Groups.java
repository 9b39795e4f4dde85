package turntable.kernel.aggregate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Selection;
import turntable.kernel.hash.KeyTable;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.spill.Partitions;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;

/**
 * Groups in memory. Once memory is short it takes no new group, and the rows of such groups go to
 * disk for a later pass.
 */
final class Groups {
  private final HashAggregate spec;
  private final Run run;
  private final int level;
  private final int[] keyColumns;
  private final KeyTable table;
  private final States[] states;
  private final Reservation memory;

  /** Each group's keys as they first appeared. */
  private final List<Batch> keys = new ArrayList<>();

  private long keyBytes;

  /** What was held when the table stopped taking groups, or -1. */
  private long bytesWhenFull = -1;

  private @Nullable Partitions overflow;

  Groups(HashAggregate spec, Run run, int level) {
    this.spec = spec;
    this.run = run;
    this.level = level;
    this.memory = new Reservation(run);
    keyColumns = Rows.sequence(0, spec.keyTypes().size());
    table = new KeyTable(spec.keyTypes(), true);
    states = new States[spec.calls().size()];
    Arrays.setAll(states, i -> spec.calls().get(i).newStates(run));
  }

  boolean canMerge() {
    return Arrays.stream(states).allMatch(States.Mergeable.class::isInstance);
  }

  void add(Rows all) {
    Rows rows = all;
    int[] groups = bytesWhenFull < 0 ? addKeys(all) : table.ids(all, false);
    if (bytesWhenFull >= 0) {
      setAside(Selection.whereFound(groups, false).of(all));
      Selection known = Selection.whereFound(groups, true);
      rows = known.of(all);
      groups = known.of(groups);
    }
    for (int i = 0; i < states.length && rows.size() > 0; i++) {
      spec.calls().get(i).add(states[i], rows, groups, table.size(), run);
    }
    account();
  }

  /** Takes over the groups of later input, and returns the rows that it had set aside. */
  RowStream merge(Groups later) {
    later.memory.release();
    if (keyColumns.length == 0 || !later.keys.isEmpty()) {
      int[] groups =
          addKeys(keyColumns.length == 0 ? Rows.ONE : Rows.of(Batches.concat(later.keys)));
      for (int i = 0; i < states.length; i++) {
        ((States.Mergeable) states[i])
            .merge((States.Mergeable) later.states[i], groups, table.size());
      }
      account();
    }
    return later.overflow == null
        ? RowStream.EMPTY
        : RowStream.concat(later.partitions(later.overflow));
  }

  /** The rows set aside so far, which may belong to groups that have since been merged in. */
  RowStream takeOverflow() {
    Partitions taken = overflow;
    overflow = null;
    return taken == null ? RowStream.EMPTY : RowStream.concat(partitions(taken));
  }

  int[] addKeys(Rows rows) {
    int before = table.size();
    int[] groups = table.ids(rows, true);
    if (table.size() > before) {
      keys.add(KeyTable.firstRows(rows.select(keyColumns), groups, before, table.size()).toBatch());
      keyBytes += Batches.bytes(keys.getLast());
    }
    return groups;
  }

  boolean isEmpty() {
    return table.size() == 0;
  }

  RowStream finish() {
    int count = table.size();
    if (count == 0) {
      return RowStream.EMPTY;
    }
    List<RowStream> columns = new ArrayList<>();
    columns.add(
        RowStream.of(
            keys.isEmpty() ? new Rows(new Vector[0], count) : Rows.of(Batches.concat(keys))));
    for (States each : states) {
      columns.add(each.results(count));
    }
    RowStream own = new SideBySide(columns).then(memory::release);
    return overflow == null
        ? own
        : withLaterPasses(own, partitions(overflow), spec, run, level + 1);
  }

  /** Static, and takes each stream off its list, so that finished groups can be collected. */
  private static RowStream withLaterPasses(
      RowStream own, List<RowStream> partitions, HashAggregate spec, Run run, int level) {
    Queue<RowStream> passes = new ArrayDeque<>(List.of(own));
    for (RowStream partition : partitions) {
      passes.add(
          RowStream.deferred(() -> {
            Groups groups = new Groups(spec, run, level);
            partition.forEach(groups::add);
            return groups.finish();
          }));
    }
    return RowStream.chain(passes::poll);
  }

  private List<RowStream> partitions(Partitions spilled) {
    return IntStream.range(0, Partitions.COUNT).mapToObj(spilled::drain).toList();
  }

  private void setAside(Rows rows) {
    if (rows.size() > 0) {
      if (overflow == null) {
        overflow = new Partitions(run, spec.keyTypes(), level);
      }
      overflow.add(rows);
    }
  }

  private void account() {
    long bytes = table.bytes() + keyBytes;
    for (States state : states) {
      bytes += state.bytes();
    }
    if (bytesWhenFull < 0 && !memory.tryHold(bytes)) {
      bytesWhenFull = bytes;
    }
  }
}
