package turntable.catalog.state;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.LockHistory;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;

/**
 * What read points show of each table, for threads that take no lock. The thread that applies a
 * command stages the tables that it changed, and then publishes the command's position, which shows
 * them all at once. A reader takes the published position, and each table as it was there.
 */
final class PublishedTables {
  /** A reader that is overtaken by more changes than this starts again. */
  private static final int CHANGES_KEPT = 4_096;

  private record Moment(long position, long definitionsAt) {}

  /** A table from a position on. It has no head once it is dropped. */
  private static final class Shown {
    final long id;
    final long position;
    final @Nullable TableHead head;
    final LockHistory locks;
    final long lineageSince;
    volatile @Nullable Shown earlier;

    /** Only the newest has it, so that a tail is freed as soon as it is cut. */
    volatile @Nullable TableState state;

    Shown(long id, long position, @Nullable TableHead head, LockHistory locks, long lineageSince) {
      this.id = id;
      this.position = position;
      this.head = head;
      this.locks = locks;
      this.lineageSince = lineageSince;
    }
  }

  private static final Shown ABSENT = new Shown(0, 0, null, LockHistory.EMPTY, 0);

  private final KeyBuckets buckets;
  private final GrantedLeases leases;

  /** Oldest first. Only the applying thread uses it. */
  private final Queue<Shown> recent = new ArrayDeque<>();

  /**
   * Each table's newest, hashed by id, with at least half of the slots free. A read point's time is
   * cache misses, and a concurrent map would double them.
   */
  private volatile AtomicReferenceArray<@Nullable Shown> slots = new AtomicReferenceArray<>(2);

  private int used;

  private volatile Moment published = new Moment(0, 0);

  /** Tables can be read as they were at this position and later. */
  private volatile long keptFrom;

  PublishedTables(KeyBuckets buckets, GrantedLeases leases) {
    this.leases = leases;
    this.buckets = buckets;
  }

  /**
   * The position is the next to be published. If a table is staged twice for it, the last counts.
   */
  void stage(long position, long id, @Nullable TableState table, LockHistories locks) {
    if (2 * used >= slots.length()) {
      makeRoom();
    }
    Shown shown =
        new Shown(
            id,
            position,
            table == null ? null : table.head(),
            locks.of(id),
            locks.lineageSince(id));
    int slot = slotOf(id, slots);
    Shown earlier = slots.get(slot);
    shown.earlier = earlier;
    shown.state = table;
    slots.set(slot, shown);
    recent.add(shown);
    if (earlier == null) {
      used++;
    } else {
      earlier.state = null;
    }
  }

  /** Leaves out the tables that were dropped before any position that can still be read. */
  private void makeRoom() {
    List<Shown> kept = new ArrayList<>(used);
    for (int slot = 0; slot < slots.length(); slot++) {
      Shown shown = slots.get(slot);
      if (shown != null && (shown.head != null || shown.position > keptFrom)) {
        kept.add(shown);
      }
    }
    AtomicReferenceArray<@Nullable Shown> larger =
        new AtomicReferenceArray<>(HashCommon.nextPowerOfTwo(3 * (kept.size() + 1)));
    kept.forEach(shown -> larger.setPlain(slotOf(shown.id, larger), shown));
    used = kept.size();
    slots = larger;
  }

  /** The table's slot, or else the free one that it would get. */
  private static int slotOf(long id, AtomicReferenceArray<@Nullable Shown> in) {
    int mask = in.length() - 1;
    int slot = (int) HashCommon.mix(id) & mask;
    for (Shown shown = in.get(slot); shown != null && shown.id != id; shown = in.get(slot)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private Shown newest(long id) {
    AtomicReferenceArray<@Nullable Shown> in = slots;
    Shown shown = in.get(slotOf(id, in));
    // Another table may have taken a free slot meanwhile.
    return shown == null || shown.id != id ? ABSENT : shown;
  }

  void publish(long position, long definitionsAt) {
    published = new Moment(position, definitionsAt);
  }

  /** For when all that was staged has been published. */
  void forgetOldChanges() {
    while (recent.size() > CHANGES_KEPT) {
      Shown shown = recent.remove();
      // Said first, so that a reader who misses something also learns that it may have.
      keptFrom = shown.position;
      shown.earlier = null;
    }
  }

  /** It holds every command that had been applied when it was called. For any thread. */
  ReadPoint readPoint(long[] requested) {
    while (true) {
      Moment moment = published;
      long at = moment.position();
      ReadPoint point =
          ReadPoint.of(
              at,
              moment.definitionsAt(),
              requested,
              id -> shownAt(at, id).head,
              id -> shownAt(at, id).locks,
              id -> shownAt(at, id).lineageSince,
              question ->
                  ReadPoint.isAboutLeases(question)
                      ? leases.lineage(ReadPoint.tableOf(question))
                      : unchangedSince(question));
      if (keptFrom <= at) {
        return point;
      }
    }
  }

  private Shown shownAt(long position, long id) {
    Shown shown = newest(id);
    while (shown != null && shown.position > position) {
      shown = shown.earlier;
    }
    return shown == null ? ABSENT : shown;
  }

  /**
   * Answers a {@link ReadPoint#aboutKey question}. Under an older definition, keys were others.
   * Commands after the read point can only make the answer later, which is safe.
   */
  private long unchangedSince(long question) {
    TableState table = newest(ReadPoint.tableOf(question)).state;
    return table == null
        ? Long.MAX_VALUE
        : Math.max(
            table.floor(),
            table.versionCovering(
                Math.max(buckets.lastWritten(question), table.head().definedAt())));
  }
}
