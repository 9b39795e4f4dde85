package turntable.proxy.dispatch.fleet;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.ReadPoint;
import turntable.net.Deadline;
import turntable.net.TimeLimits;

/** The newest log position that this proxy has read, from which it makes commit ids. */
public final class Positions {
  private record Seen(long position, Deadline stale) {}

  private final Catalog catalog;
  private final AtomicBoolean asking = new AtomicBoolean();
  private volatile Seen last = new Seen(0, Deadline.after(Duration.ZERO));

  public Positions(Catalog catalog) {
    this.catalog = catalog;
  }

  public void note(ReadPoint point) {
    Seen seen = last;
    // Writing less often keeps the field in every core's cache.
    if (seen.stale().remainingNanos() < TimeLimits.FRESH_POSITION.toNanos() * 99 / 100) {
      last =
          new Seen(
              Math.max(seen.position(), point.position()),
              Deadline.after(TimeLimits.FRESH_POSITION));
    }
  }

  /** A recent position, or zero if there is none. */
  public long fresh() {
    Seen seen = last;
    return seen.stale().passed() ? 0 : seen.position();
  }

  /** As {@link #fresh}, and sees to it that there is one next time too. It never waits. */
  public long keepFresh() {
    if (last.stale().remainingNanos() < TimeLimits.FRESH_POSITION.toNanos() * 9 / 10
        && asking.compareAndSet(false, true)) {
      var _ =
          catalog
              .readPoint(new long[0], Deadline.after(TimeLimits.FRESH_POSITION))
              .thenAccept(this::note)
              .whenComplete((_, _) -> asking.set(false));
    }
    return fresh();
  }
}
