package turntable.controlapi;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Statements that one engine ran over some time.
 *
 * @param faults errors that are not the client's own doing
 * @param waits element i counts the statements that took from 2^(i-1) to 2^i microseconds
 */
public record EngineTraffic(long faults, long[] waits) {
  public static final int BUCKETS = 32;
  public static final EngineTraffic NONE = new EngineTraffic(0, new long[BUCKETS]);

  public static int bucketOf(long micros) {
    return Math.min(BUCKETS - 1, Long.SIZE - Long.numberOfLeadingZeros(micros));
  }

  public long statements() {
    return Arrays.stream(waits).sum();
  }

  public EngineTraffic plus(EngineTraffic other) {
    return new EngineTraffic(
        faults + other.faults,
        IntStream.range(0, BUCKETS).mapToLong(i -> waits[i] + other.waits[i]).toArray());
  }

  /**
   * The wait, in milliseconds, that this fraction of the statements kept within; interpolated
   * inside its bucket.
   */
  public double millisAt(double fraction) {
    double left = statements() * fraction;
    for (int i = 0; i < BUCKETS; i++) {
      if (waits[i] > 0 && left <= waits[i]) {
        return (1L << i) * (1 + left / waits[i]) / 2_000;
      }
      left -= waits[i];
    }
    return 0;
  }
}
