package turntable.control.subscription;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.time.Duration;

/**
 * What arrives from one session of the source. No time limit fits, as it may wait for hours on a
 * lock. So after a long silence, the source is asked whether that session is still at work.
 */
final class WatchedInput extends FilterInputStream {
  private static final Duration SUSPICIOUS = Duration.ofSeconds(20);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(5);

  interface Opener {
    Sql open() throws SQLException;
  }

  // Guarded by this. Only the time inside reads counts, since the last byte.
  private long waitedNanos;
  private long readingSince;
  private boolean reading;

  /** Cuts the connection once its link has died. */
  WatchedInput(InputStream in, Sql watched, Opener source) {
    super(in);
    Thread.startVirtualThread(() -> watch(watched, source));
  }

  private void watch(Sql watched, Opener source) {
    try {
      for (; !watched.connection().isClosed(); Thread.sleep(LOOK_EVERY)) {
        if (isSilentFor(SUSPICIOUS) && !mayBeAtWork(watched, source) && isSilentFor(SUSPICIOUS)) {
          watched.connection().abort(Runnable::run);
        }
      }
    } catch (SQLException | InterruptedException _) {
      // It was closed meanwhile.
    }
  }

  private boolean mayBeAtWork(Sql watched, Opener source) {
    try (Sql asked = source.open()) {
      asked.connection().setNetworkTimeout(Runnable::run, (int) SUSPICIOUS.toMillis());
      return !asked
          .texts(
              "SELECT 1 FROM pg_catalog.pg_stat_activity WHERE pid = ? AND (wait_event_type IN ('Client', 'Activity')) IS NOT TRUE",
              watched.driver().getBackendPID())
          .isEmpty();
    } catch (SQLException _) {
      return !isSilentFor(Pulse.LONGEST_SILENCE);
    }
  }

  private synchronized boolean isSilentFor(Duration time) {
    return waitedNanos + (reading ? System.nanoTime() - readingSince : 0) > time.toNanos();
  }

  @Override
  public int read(byte[] into, int from, int most) throws IOException {
    synchronized (this) {
      reading = true;
      readingSince = System.nanoTime();
    }
    int count = 0;
    try {
      count = in.read(into, from, most);
      return count;
    } finally {
      synchronized (this) {
        reading = false;
        waitedNanos = count > 0 ? 0 : waitedNanos + System.nanoTime() - readingSince;
      }
    }
  }
}
