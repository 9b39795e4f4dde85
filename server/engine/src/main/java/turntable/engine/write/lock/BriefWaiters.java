package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import java.util.List;
import java.util.Map;

/**
 * Takes a row's <i>brief</i> waiters through it together. Those are lone writes and pieces, which
 * pass it on without waiting for a client. See journal/decisions/groups-at-a-row.md.
 */
final class BriefWaiters {
  /**
   * Whether those behind a waiter that has got the row may form a group with it. One that has
   * passed others, by its mode or its step, opens none: a stream of those would starve the clients.
   */
  static boolean opensGroup(Lock.Waiter admitted, boolean wasFirst) {
    return wasFirst
        && admitted.step() <= 1
        && admitted.holder().isBrief()
        && !admitted.holder().inGroup;
  }

  /**
   * Moves all brief waiters to the head. The others then follow one another, and only the first has
   * commits to wait for. Each is passed once, as no brief one is left ahead of it.
   */
  static void gather(List<Lock.Waiter> queue) {
    if (queue.stream().noneMatch(Lock.Waiter::inTurn)) {
      Map<Boolean, List<Lock.Waiter>> brief =
          queue.stream().collect(partitioningBy(waiter -> waiter.holder().isBrief()));
      queue.clear();
      queue.addAll(requireNonNull(brief.get(true)));
      queue.addAll(requireNonNull(brief.get(false)));
    }
  }

  /** Tells the brief waiters at the head of a queue that their turns are near. */
  static void call(List<Lock.Waiter> queue) {
    for (Lock.Waiter waiter : queue) {
      if (!waiter.holder().isBrief()) {
        return;
      }
      waiter.holder().joinGroup();
    }
  }

  /** The first place from this one on that does not part a group. */
  static int placeBehind(List<Lock.Waiter> queue, int wanted) {
    int place = wanted;
    while (place < queue.size() && queue.get(place).holder().inGroup) {
      place++;
    }
    return place;
  }

  private BriefWaiters() {}
}
