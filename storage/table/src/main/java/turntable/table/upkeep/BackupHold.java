package turntable.table.upkeep;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import turntable.catalog.api.Catalog;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.table.TableHistory;

/**
 * Keeps clean-up from starting while a backup copies files. The backup raises a counter every few
 * seconds, and clean-up waits until it has been still for a while, so the hold outlives a change of
 * leader and ends by itself if the backup dies. If it fails, so does the backup, on a missing file.
 */
public final class BackupHold implements AutoCloseable {
  /** Counters from zero up belong to ids and sequences. */
  private static final long COUNTER = -1;

  private static final Duration BEAT = Duration.ofSeconds(5);
  private static final Duration QUIET = Duration.ofSeconds(60);

  /** A command that has just started needs seconds to connect on a busy machine. */
  private static final Duration FIRST_WAIT = Duration.ofSeconds(45);

  private final ScheduledExecutorService beats =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  /** The hold is in force when this returns. */
  public BackupHold(Catalog catalog) {
    Transport.await(catalog.reserve(COUNTER, 1, Deadline.after(FIRST_WAIT)));
    var _ =
        beats.scheduleWithFixedDelay(
            () -> {
              var _ = catalog.reserve(COUNTER, 1, TableHistory.deadline());
            },
            BEAT.toMillis(),
            BEAT.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    beats.shutdownNow();
  }

  /** Clean-up's side. One thread uses it. */
  public static final class Watch {
    private final Catalog catalog;
    private long beatsSeen;
    private Instant heldUntil = Instant.MIN;

    public Watch(Catalog catalog) {
      this.catalog = catalog;
    }

    public boolean isHeld(Instant now) {
      long beats = Transport.await(catalog.reserve(COUNTER, 0, TableHistory.deadline()));
      if (beats != beatsSeen) {
        beatsSeen = beats;
        heldUntil = now.plus(QUIET);
      }
      return now.isBefore(heldUntil);
    }
  }
}
