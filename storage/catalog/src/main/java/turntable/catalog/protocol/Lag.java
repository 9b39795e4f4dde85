package turntable.catalog.protocol;

import java.util.Arrays;

/**
 * How slow the last few of some recurring step were.
 *
 * @param usualMillis a quarter of them took at least this long, so one pause does not count
 * @param slowSteps how many of a longer run of them were slow
 */
public record Lag(int usualMillis, int worstMillis, int slowSteps) {
  public static final Lag NONE = new Lag(0, 0);

  /** Less than this is no reason to move work, however quick the others are. */
  public static final int NOTICEABLE_MILLIS = 50;

  private static final int SLOWER_BY = 4;

  public Lag(int usualMillis, int worstMillis) {
    this(usualMillis, worstMillis, 0);
  }

  /** Whether this is noticeable, and far more than what others see. */
  public boolean standsOutFrom(int othersMillis) {
    return usualMillis >= NOTICEABLE_MILLIS && usualMillis > SLOWER_BY * othersMillis;
  }

  /** Keeps the last steps' times. For any thread. */
  public static final class Meter {
    private final int[] millis = new int[16];
    private final int slowMillis;
    private int next;

    /** A bit for each of the last 64 steps. */
    private long slow;

    public Meter() {
      this(NOTICEABLE_MILLIS);
    }

    public Meter(int slowMillis) {
      this.slowMillis = slowMillis;
    }

    public synchronized void add(long nanos) {
      millis[next] = Math.clamp(nanos / 1_000_000, 0, 60_000);
      slow = slow << 1 | (millis[next] >= slowMillis ? 1 : 0);
      next = (next + 1) % millis.length;
    }

    public synchronized void reset() {
      Arrays.fill(millis, 0);
      slow = 0;
    }

    public synchronized Lag read() {
      int[] sorted = millis.clone();
      Arrays.sort(sorted);
      return new Lag(sorted[sorted.length * 3 / 4], sorted[sorted.length - 1], Long.bitCount(slow));
    }
  }
}
