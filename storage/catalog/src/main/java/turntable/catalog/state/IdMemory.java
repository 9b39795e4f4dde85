package turntable.catalog.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;

/**
 * The outcomes of recent commit ids. An outcome is forgotten only once its id is too old to be
 * applied.
 */
final class IdMemory {
  record Remembered(long unique, long position, Outcome outcome) {}

  /** A commit of up to so many tables takes little more room than any other outcome. */
  private static final int FEW_VERSIONS = 8;

  /** Ten seconds of 4,000 commits a second, each to a hundred tables. */
  private static final long MAX_WIDE_BYTES = 32 << 20;

  private static final int OVERHEAD_BYTES = 80;
  private static final Outcome UNKNOWN = new Outcome.Unknown();

  private int positions;
  private long oldestPosition = Long.MIN_VALUE;
  private final Long2ObjectOpenHashMap<Outcome> byUnique;
  private final RunQueue<Remembered> inOrder = new RunQueue<>();

  /**
   * The newest commits of many tables. In {@code inOrder} they stand as unknown, which is enough to
   * keep their ids from being applied again.
   */
  private final RunQueue<Remembered> wide = new RunQueue<>(IdMemory::bytesIfWide);

  private long wideBytes;

  IdMemory(int positions) {
    this.positions = positions;
    // Growing a map of this size would stall commits for tens of milliseconds.
    byUnique = new Long2ObjectOpenHashMap<>(positions);
  }

  /**
   * The id's outcome, which is Unknown if it might have been forgotten, or null if it certainly has
   * none.
   */
  @Nullable Outcome find(CommitId id, long position) {
    Outcome known = byUnique.get(id.unique());
    boolean usable = id.position() >= oldestUsable(position) && id.position() < position;
    return known != null || usable ? known : new Outcome.Unknown();
  }

  long oldestUsable(long position) {
    return Math.max(oldestPosition, position - positions);
  }

  /** Ids from before {@code oldest} stay unusable, since their outcomes may be gone. */
  void lengthen(long oldest) {
    oldestPosition = oldest;
    positions *= Limits.LONGER_MEMORY;
    byUnique.ensureCapacity(positions);
  }

  void add(Remembered remembered) {
    long bytes = bytesIfWide(remembered);
    // A snapshot has a wide one twice.
    if (byUnique.put(remembered.unique(), remembered.outcome()) == null) {
      inOrder.add(
          bytes == 0
              ? remembered
              : new Remembered(remembered.unique(), remembered.position(), UNKNOWN));
    }
    if (bytes > 0) {
      wide.add(remembered);
      wideBytes += bytes;
    }
    while (wideBytes > MAX_WIDE_BYTES
        || (wideBytes > 0 && wide.first().position() < remembered.position() - positions)) {
      Remembered oldest = wide.removeFirst();
      wideBytes -= bytesIfWide(oldest);
      byUnique.replace(oldest.unique(), UNKNOWN);
    }
    while (inOrder.first().position() < remembered.position() - positions) {
      byUnique.remove(inOrder.removeFirst().unique());
    }
  }

  private static long bytesIfWide(Remembered remembered) {
    return remembered.outcome() instanceof Outcome.Committed made
            && made.versions().length > FEW_VERSIONS
        ? OVERHEAD_BYTES + (long) Long.BYTES * made.versions().length
        : 0;
  }

  List<List<Remembered>> runs() {
    return Stream.concat(inOrder.runs().stream(), wide.runs().stream()).toList();
  }
}
