package turntable.catalog.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Addition;
import turntable.catalog.api.Corrected;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Outcome.Reason;
import turntable.catalog.api.Part;
import turntable.catalog.api.Room;
import turntable.catalog.api.TableHead;

/** Every table's state, and the checks that a part must pass. */
final class TableSet {
  /** Additions do not conflict with one another, just as the links of a chain do not. */
  private static final long ADDING = -1;

  /** Flipping this many takes about as long as making a draft of them all. */
  private static final int FEW_TABLES = 100;

  private final Limits limits;
  private final RowTotals totals = new RowTotals();
  private IdMap<TableState> byId = new IdMap<>(table -> table.head().id());
  private final KeyWindow recentKeys;
  private final KeyBuckets buckets;
  private final LongConsumer changed;
  private long keysKept;
  private long tailBytes;
  private long checkpointBytes;
  private long changes;

  /** {@code changed} is told the id of each table that is changed, apart from by a flip. */
  TableSet(Limits limits, KeyBuckets buckets, LongConsumer changed) {
    this.buckets = buckets;
    this.changed = changed;
    this.limits = limits;
    recentKeys = new KeyWindow(limits.recentKeys());
    keysKept = limits.recentKeys();
  }

  void lengthenMemory() {
    keysKept *= Limits.LONGER_MEMORY;
  }

  @Nullable TableState get(long id) {
    return byId.get(id);
  }

  Stream<TableState> all() {
    return byId.copy();
  }

  boolean holds(EntryChange.RequireUnwritten read) {
    TableState table = get(read.tableId());
    long[] keys = read.keys();
    return table != null
        && (keys == null
            ? read.version() == table.head().version()
            : read.version() >= table.floor()
                && read.version() <= table.head().version()
                && !recentKeys.writtenAfter(read.tableId(), read.version(), 0, keys));
  }

  KeyWindow recentKeys() {
    return recentKeys;
  }

  RowTotals totals() {
    return totals;
  }

  long tailBytes() {
    return tailBytes;
  }

  int size() {
    return byId.size();
  }

  void put(TableState table) {
    TableState old = byId.put(table);
    changed.accept(table.head().id());
    changes++;
    count(old, -1);
    count(table, 1);
  }

  void updateIfPresent(long id, UnaryOperator<TableState> change) {
    TableState table = get(id);
    if (table != null) {
      put(change.apply(table));
    }
  }

  void remove(long id) {
    count(byId.remove(id), -1);
    changed.accept(id);
    changes++;
  }

  private void count(@Nullable TableState table, long sign) {
    if (table != null) {
      tailBytes += sign * table.tailBytes();
      checkpointBytes += sign * table.checkpoint().length;
    }
  }

  /** A flip that has been worked out, and has had no effect yet. */
  final class PreparedFlip {
    private final long[] tableIds;
    private final Function<IdMap<TableState>, Flipped> flipping;
    private final @Nullable Flipped draft;
    private final long draftedAt = changes;
    private boolean tookDraft;

    private PreparedFlip(long[] tableIds, Function<IdMap<TableState>, Flipped> flipping) {
      this.tableIds = tableIds;
      this.flipping = flipping;
      draft = tableIds.length <= FEW_TABLES ? null : flipping.apply(byId.draft());
    }

    /** Gives each table as it will be, if the flip is large enough to have been drafted. */
    void forEachDrafted(Consumer<TableState> action) {
      if (draft != null) {
        for (long id : tableIds) {
          TableState table = draft.tables().get(id);
          if (table != null) {
            action.accept(table);
          }
        }
      }
    }

    /** Gives the tables' versions. It is quick, unless a table has changed since the draft. */
    long[] takeEffect() {
      tookDraft = draft != null && changes == draftedAt;
      return adopt(tookDraft ? Objects.requireNonNull(draft) : flipping.apply(byId));
    }

    /** The ids of the tables that may now differ from what was drafted, or from before. */
    long[] undrafted() {
      return tookDraft ? new long[0] : tableIds;
    }
  }

  /** It only reads. */
  PreparedFlip prepareFlip(Command.Flip flip, boolean evenIfThere, long position, long timeMillis) {
    return new PreparedFlip(
        flip.tableIds(), tables -> flipIn(tables, flip, evenIfThere, position, timeMillis));
  }

  private record Flipped(IdMap<TableState> tables, long[] versions, long addedBytes) {}

  private static Flipped flipIn(
      IdMap<TableState> tables,
      Command.Flip flip,
      boolean evenIfThere,
      long position,
      long timeMillis) {
    long[] versions = new long[flip.tableIds().length];
    long addedBytes = 0;
    for (int i = 0; i < versions.length; i++) {
      TableState table = tables.get(flip.tableIds()[i]);
      if (table != null && (evenIfThere || table.head().route().engine() != flip.to())) {
        addedBytes -= table.tailBytes();
        table = table.flipped(flip.to(), flip.distrust(), position, timeMillis);
        addedBytes += table.tailBytes();
        tables.put(table);
      }
      versions[i] = table == null ? 0 : table.head().version();
    }
    return new Flipped(tables, versions, addedBytes);
  }

  private long[] adopt(Flipped flipped) {
    byId = flipped.tables();
    tailBytes += flipped.addedBytes();
    changes++;
    return flipped.versions();
  }

  /** Why the part may not commit to the table, or null if it may. */
  @Nullable Reason check(
      Part part, List<Addition> additions, TableState table, long horizon, @Nullable Room room) {
    TableHead head = table.head();
    long[] keys = part.keys();
    if (part.engine() != head.route().engine() || part.epoch() != head.route().epoch()) {
      return Reason.FENCE;
    }
    if (part.computedEpoch() < head.route().trustedSince()) {
      return Reason.DISTRUSTED;
    }
    if (part.definedAt() != head.definedAt()) {
      return Reason.SCHEMA;
    }
    if (!table.expects(part)) {
      return Reason.ORDER;
    }
    if (part.baseVersion() < table.floor() || part.baseVersion() > head.version()) {
      return Reason.FLOOR;
    }
    if (keys == null
        ? part.baseVersion() != head.version()
        : recentKeys.writtenAfter(head.id(), part.baseVersion(), part.chain(), keys)) {
      return Reason.ROWS;
    }
    for (Addition addition : additions) {
      if (addition.tableId() == head.id()
          && recentKeys.writtenAfter(
              head.id(), part.baseVersion(), ADDING, new long[] {addition.key()})) {
        return Reason.ROWS;
      }
      if (!totals.isInOrder(addition)) {
        return Reason.ORDER;
      }
    }
    if (part.oldestFilePosition() < horizon) {
      return Reason.FILES;
    }
    if (room != null && part.onlyEmpties()) {
      // It is the way out of full disks, and so of the full tails that they cause.
      return tailBytes >= limits.totalTailBytes() / 2 * 3 ? Reason.TAIL_FULL : null;
    }
    if (table.tailBytes() >= limits.tableTailBytes() || tailBytes >= limits.totalTailBytes()) {
      return Reason.TAIL_FULL;
    }
    return room != null && checkpointBytes > room.checkpointBytes() ? Reason.NO_ROOM : null;
  }

  /** Applies a part that has passed its checks, and returns the table's new version. */
  long commit(Part part, List<Addition> additions, long position, long timeMillis) {
    TableState before = Objects.requireNonNull(get(part.tableId()));
    TableState table =
        before.committed(
            additions.isEmpty() ? part : add(part, additions, before.head().version() + 1),
            position,
            timeMillis);
    put(table);
    long[] keys = part.keys();
    additions.forEach(addition -> buckets.note(addition.tableId(), addition.key(), position));
    if (keys != null && keys.length > 0) {
      for (long key : keys) {
        buckets.note(part.tableId(), key, position);
      }
      recentKeys.add(
          new KeyWindow.Written(part.tableId(), table.head().version(), part.chain(), keys));
    }
    while (recentKeys.keyCount() > keysKept) {
      KeyWindow.Written forgotten = recentKeys.forgetOldest();
      updateIfPresent(forgotten.tableId(), each -> each.withFloorAtLeast(forgotten.version()));
    }
    for (RowTotals.Row row = totals.forgetOneTooMany();
        row != null;
        row = totals.forgetOneTooMany()) {
      long version = row.version();
      updateIfPresent(row.id().tableId(), each -> each.withFloorAtLeast(version));
    }
    return table.head().version();
  }

  /** Returns the part as it is to be stored. */
  private Part add(Part part, List<Addition> additions, long version) {
    List<Corrected.Value> values = new ArrayList<>();
    for (Addition addition : additions) {
      if (addition.tableId() == part.tableId()) {
        recentKeys.add(
            new KeyWindow.Written(
                part.tableId(),
                version,
                addition.isBarrier() ? 0 : ADDING,
                new long[] {addition.key()}));
        if (!addition.isBarrier()) {
          values.addAll(totals.add(addition, part.baseVersion(), version));
        }
      }
    }
    return part.withChange(new Corrected(part.change(), values).toBytes());
  }
}
