package turntable.catalog.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.CatalogStatus.Seat;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/** Finds the members that a commit can count on. Another may still answer questions. */
public final class SoundMembers {
  private static final Duration CALL_WAIT = Duration.ofSeconds(5);

  /** A member's account of its log is no older than one. Two show a sync that is stuck. */
  private static final Duration PAUSE = TimeLimits.SILENCE.multipliedBy(3).dividedBy(5);

  private SoundMembers() {}

  /** Those that store a new entry in time, or none if it is not committed. It blocks. */
  public static List<Address> of(Catalog catalog) {
    try {
      // On an idle catalog, a hung disk or a cut link would not show.
      var _ = Transport.await(catalog.reserve(0, 1, Deadline.after(CALL_WAIT)));
    } catch (RpcException _) {
      return List.of();
    }
    pause();
    long end = seats(catalog).stream().mapToLong(Seat::lastLogIndex).max().orElse(0);
    pause();
    return seats(catalog).stream()
        .filter(seat -> seat.health() == CatalogStatus.Health.UP && seat.lastLogIndex() >= end)
        .map(Seat::address)
        .toList();
  }

  private static void pause() {
    for (Deadline end = Deadline.after(PAUSE); !end.passed(); ) {
      LockSupport.parkNanos(end.remainingNanos());
    }
  }

  private static List<Seat> seats(Catalog catalog) {
    return Transport.await(catalog.status(Deadline.after(CALL_WAIT))).members();
  }
}
