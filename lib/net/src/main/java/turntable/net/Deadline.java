package turntable.net;

import java.time.Duration;

/**
 * A moment on this process's monotonic clock. Deadlines bound waiting; they never decide safety.
 */
public record Deadline(long nanoTime) {
  public static Deadline after(Duration wait) {
    return new Deadline(System.nanoTime() + wait.toNanos());
  }

  public long remainingNanos() {
    return nanoTime - System.nanoTime();
  }

  public boolean passed() {
    return remainingNanos() <= 0;
  }

  /** This deadline, or {@code wait} from now if that comes first. */
  public Deadline atMost(Duration wait) {
    return remainingNanos() <= wait.toNanos() ? this : after(wait);
  }
}
