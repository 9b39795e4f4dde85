package turntable.kernel.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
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
  static final String STATES = "the values that aggregates keep for their groups";

  private static final long UNCOUNTED_BYTES = 1 << 20;
  private static final KeyTable NO_TABLE = new KeyTable(List.of(), true);

  private final HashAggregate spec;
  private final Run run;
  private final int level;
  private final int[] keyColumns;
  private final States[] states;
  private final Reservation memory;
  private KeyTable table;

  /** Each group's keys as they first appeared. */
  private final Deque<Batch> keys = new ArrayDeque<>(2);

  /** How many of the first groups have been handed over, and have left {@code keys}. */
  private int handedOver;

  private long keyBytes;
  private long countedBytes;
  private boolean full;

  /** Whether the groups in memory have earlier states on disk, which they must follow. */
  private boolean partlyOnDisk;

  private @Nullable Overflow overflow;

  Groups(HashAggregate spec, Run run, int level) {
    this.spec = spec;
    this.run = run;
    this.level = level;
    this.memory = new Reservation(run);
    keyColumns = Rows.sequence(0, spec.keyTypes().size());
    table = KeyTable.ofGroups(spec.keyTypes());
    states = new States[spec.calls().size()];
    startStates();
  }

  private void startStates() {
    for (int i = 0; i < states.length; i++) {
      states[i] = spec.calls().get(i).newStates(run);
    }
  }

  boolean canMerge() {
    for (States each : states) {
      if (!(each instanceof States.Mergeable)) {
        return false;
      }
    }
    return true;
  }

  boolean isEmpty() {
    return table.size() == 0 && overflow == null;
  }

  /** Rows whose groups are in memory. */
  private record Placed(Rows rows, int[] groups) {}

  void add(Rows rows) {
    Placed placed = place(rows, false);
    for (int i = 0; i < states.length && placed.rows.size() > 0; i++) {
      int call = i;
      spec.calls()
          .get(i)
          .add(
              () -> states[call],
              placed.rows,
              placed.groups,
              () -> table.size(),
              run,
              () -> makeRoomWithin(placed));
    }
    if (partlyOnDisk) {
      Overflow _ = moveToDisk();
    } else {
      account();
    }
  }

  /** Adds groups that {@link #moveToDisk} wrote: their keys, and then their states. */
  void addSaved(Rows saved) {
    Placed placed = place(saved, true);
    for (int i = 0; i < states.length && placed.rows.size() > 0; i++) {
      mergeable(i)
          .mergeSaved(placed.rows.column(keyColumns.length + i), placed.groups, table.size());
    }
    account();
  }

  /** Makes groups that have no rows. */
  void addEmpty(Rows keysOfGroups) {
    Placed _ = place(keysOfGroups, false);
  }

  /** Finds or makes each row's group, and sets aside the rows for which there is no room. */
  private Placed place(Rows rows, boolean saved) {
    int[] groups = tryAddKeys(rows);
    if (groups != null) {
      return new Placed(rows, groups);
    }
    groups = table.ids(rows, false);
    Selection known = Selection.whereFound(groups, true);
    if (known.count() < rows.size()) {
      overflow().add(Selection.whereFound(groups, false).of(rows).kept(), saved);
    }
    return new Placed(known.of(rows), known.of(groups));
  }

  /** The first batch is always taken, so that each pass finishes some groups. */
  private int @Nullable [] tryAddKeys(Rows rows) {
    int before = table.size();
    boolean statesMayDouble =
        before > rows.size() && before + rows.size() > States.capacity(before);
    long doubling = statesMayDouble ? stateBytes() : 0;
    full = full || (doubling > run.resources().leastOperatorBytes() && !hasRoom(doubling));
    int[] groups =
        full ? null : table.tryAddLent(rows, more -> before == 0 || hasRoom(doubling + more));
    if (groups == null) {
      full = true;
    } else if (table.size() > before) {
      keys.add(
          KeyTable.firstRows(rows.select(keyColumns), groups, before, table.size())
              .kept()
              .toBatch());
      keyBytes += Batches.bytes(keys.getLast());
    }
    return groups;
  }

  /**
   * Takes over the groups of later input. On false they do not all fit, and those that were not
   * taken are where they were.
   */
  boolean tryMerge(List<Groups> others) {
    if (overflow != null || others.stream().anyMatch(later -> later.overflow != null)) {
      return false;
    }
    others.forEach(Groups::dropTable);
    full = false;
    return others.stream().allMatch(this::tryTakeOver);
  }

  private boolean tryTakeOver(Groups later) {
    if (keyColumns.length == 0) {
      mergeStates(later, new int[1]);
    }
    for (; !later.keys.isEmpty(); later.keys.removeFirst()) {
      int[] groups = tryAddKeys(Rows.of(later.keys.getFirst()));
      if (groups == null) {
        return false;
      }
      mergeStates(later, groups);
    }
    later.clear();
    full = !hasRoom(0);
    count();
    return true;
  }

  private void mergeStates(Groups later, int[] groups) {
    for (int i = 0; i < states.length; i++) {
      mergeable(i).merge(later.mergeable(i), later.handedOver, groups, table.size());
    }
    later.handedOver += groups.length;
  }

  /**
   * No more rows will come. Groups that have overflowed will be merged on disk, so they make room
   * now.
   */
  void leave() {
    if (overflow != null) {
      Overflow _ = moveToDisk();
    }
  }

  /** Saves every group for a later pass. Any further rows follow them there. */
  Overflow moveToDisk() {
    for (Batch some : keys) {
      int start = handedOver;
      handedOver += some.size();
      Vector[] saved = new Vector[states.length];
      Arrays.setAll(saved, i -> mergeable(i).save(start, handedOver));
      overflow().add(Rows.of(some).beside(new Rows(saved, some.size())), true);
    }
    clear();
    return overflow();
  }

  RowStream finish() {
    RowStream own = table.size() == 0 ? RowStream.EMPTY : results(table.size());
    RowStream released = own.then(memory::release);
    return overflow == null
        ? released
        : RowStream.concat(List.of(released, Overflow.group(List.of(overflow))));
  }

  private RowStream results(int count) {
    List<RowStream> columns = new ArrayList<>();
    // The copy of the keys takes the table's place.
    table = NO_TABLE;
    Batch allKeys =
        switch (keys.size()) {
          case 0 -> new Batch(new Vector[0], count);
          case 1 -> keys.getFirst();
          default -> Batches.concat(new ArrayList<>(keys));
        };
    columns.add(RowStream.of(Rows.of(allKeys)));
    keys.clear();
    for (States each : states) {
      columns.add(each.results(count));
    }
    return new SideBySide(columns);
  }

  /** Makes room for a merge. No key is looked up here afterwards. */
  private void dropTable() {
    table = NO_TABLE;
    memory.shrinkTo(bytes());
  }

  private void clear() {
    table = KeyTable.ofGroups(spec.keyTypes());
    keys.clear();
    startStates();
    keyBytes = 0;
    countedBytes = 0;
    handedOver = 0;
    partlyOnDisk = false;
    full = true;
    memory.release();
  }

  private States.Mergeable mergeable(int call) {
    return (States.Mergeable) states[call];
  }

  private Overflow overflow() {
    if (overflow == null) {
      overflow = new Overflow(spec, run, level);
    }
    return overflow;
  }

  private void account() {
    if (hasRoom(0)) {
      count();
      return;
    }
    if (hasOutgrownCount()) {
      boolean _ = evictOrHold();
    } else if (!full) {
      count();
    }
    full = true;
  }

  /** The values of a single batch may be too many. Its groups then start afresh. */
  private void makeRoomWithin(Placed batch) {
    if (hasOutgrownCount() && !hasRoom(0) && evictOrHold()) {
      full = false;
      System.arraycopy(
          requireNonNull(tryAddKeys(batch.rows)), 0, batch.groups, 0, batch.rows.size());
      partlyOnDisk = true;
    }
  }

  /** States can grow by much, and without a new group, as the maximum of a text does. */
  private boolean hasOutgrownCount() {
    return bytes() > countedBytes + UNCOUNTED_BYTES;
  }

  /** Returns whether the groups went to disk. If they cannot, it waits for room or throws. */
  private boolean evictOrHold() {
    if (table.size() > 1 && level < Partitions.MAX_LEVEL && canMerge()) {
      Overflow _ = moveToDisk();
      return true;
    }
    if (table.size() > 1 && !canMerge()) {
      Arrays.stream(states).forEach(each -> each.spillValues(run));
    }
    countedBytes = bytes();
    memory.hold(countedBytes, STATES);
    return false;
  }

  private boolean hasRoom(long more) {
    return memory.tryHold(bytes() + more);
  }

  private void count() {
    countedBytes = bytes();
    memory.holdAnyway(countedBytes);
  }

  private long bytes() {
    return table.bytes() + keyBytes + stateBytes();
  }

  private long stateBytes() {
    long bytes = 0;
    for (States state : states) {
      bytes += state.bytes();
    }
    return bytes;
  }
}
