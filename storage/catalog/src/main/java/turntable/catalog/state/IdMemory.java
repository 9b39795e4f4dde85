package turntable.catalog.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;

/**
 * The outcomes of recent commit ids. An outcome is forgotten only once its id is too old to be
 * applied.
 */
final class IdMemory {
  record Remembered(long unique, long position, Outcome outcome) {}

  private int positions;
  private long oldestPosition = Long.MIN_VALUE;
  private final Long2ObjectOpenHashMap<Outcome> byUnique;
  private final RunQueue<Remembered> inOrder = new RunQueue<>();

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
    byUnique.put(remembered.unique(), remembered.outcome());
    inOrder.add(remembered);
    while (inOrder.first().position() < remembered.position() - positions) {
      byUnique.remove(inOrder.removeFirst().unique());
    }
  }

  List<List<Remembered>> runs() {
    return inOrder.runs();
  }
}
