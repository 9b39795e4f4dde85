package turntable.proxy.statistics;

import java.util.HashMap;
import java.util.Map;

/**
 * The runs of one statement in one place.
 *
 * @param buckets how many took each length of time, by {@link #bucketOf}. Empty ones are left out.
 */
public record Timings(long micros, long rows, long mostMicros, Map<Integer, Long> buckets) {
  static final Timings NONE = new Timings(0, 0, 0, Map.of());

  /** Four to each doubling, up to two hours. */
  static final int BUCKETS = 128;

  static int bucketOf(long micros) {
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(micros) - 3);
    return (int) Math.min(BUCKETS - 1, 4L * shift + (micros >> shift));
  }

  private static long endOf(int bucket) {
    int shift = Math.max(0, bucket / 4 - 1);
    return bucket == BUCKETS - 1 ? Long.MAX_VALUE : (bucket - 4L * shift + 1) << shift;
  }

  public long calls() {
    return buckets.values().stream().mapToLong(count -> count).sum();
  }

  /** A time that this fraction of the runs kept within. It is at most a quarter too long. */
  public long microsAt(double fraction) {
    double left = calls() * fraction;
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      left -= buckets.getOrDefault(bucket, 0L);
      if (left <= 0) {
        return Math.min(mostMicros, endOf(bucket));
      }
    }
    return mostMicros;
  }

  public Timings plus(Timings other) {
    Map<Integer, Long> sum = new HashMap<>(buckets);
    other.buckets.forEach((bucket, count) -> sum.merge(bucket, count, Long::sum));
    return new Timings(
        micros + other.micros, rows + other.rows, Math.max(mostMicros, other.mostMicros), sum);
  }
}
