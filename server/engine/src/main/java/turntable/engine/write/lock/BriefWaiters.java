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
  /** Whether those behind a waiter that has got the row may form a group with it. */
  static boolean opensGroup(Lock.Waiter admitted) {
    return admitted.holder().isBrief() && !admitted.holder().inGroup;
  }

  /**
   * Moves all brief waiters to the head. The others then follow one another, and only the first has
   * commits to wait for. No client that came before the opener is passed, or newcomers that get the
   * row out of turn would starve it.
   */
  static void gather(List<Lock.Waiter> queue, Lock.Waiter opener) {
    if (queue.stream().anyMatch(Lock.Waiter::inTurn)) {
      return;
    }
    int from = queue.size();
    while (from > 0 && mayPass(opener, queue.get(from - 1))) {
      from--;
    }
    List<Lock.Waiter> later = queue.subList(from, queue.size());
    Map<Boolean, List<Lock.Waiter>> brief =
        later.stream().collect(partitioningBy(waiter -> waiter.holder().isBrief()));
    later.clear();
    later.addAll(requireNonNull(brief.get(true)));
    later.addAll(requireNonNull(brief.get(false)));
  }

  private static boolean mayPass(Lock.Waiter opener, Lock.Waiter other) {
    return other.holder().isBrief() || !other.cameBefore(opener);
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
