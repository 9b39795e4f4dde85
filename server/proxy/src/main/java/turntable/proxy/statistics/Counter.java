package turntable.proxy.statistics;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/** Adds up {@link Timings}. Safe for several threads. */
final class Counter {
  private static final int MICROS = 0;
  private static final int ROWS = 1;
  private static final int MOST = 2;
  private static final int FIRST_BUCKET = 3;

  private final AtomicLongArray cells = new AtomicLongArray(FIRST_BUCKET + Timings.BUCKETS);

  void add(long micros, long rows) {
    cells.addAndGet(MICROS, micros);
    cells.addAndGet(ROWS, rows);
    if (micros > cells.get(MOST)) {
      cells.accumulateAndGet(MOST, micros, Math::max);
    }
    cells.incrementAndGet(FIRST_BUCKET + Timings.bucketOf(micros));
  }

  Timings read() {
    Map<Integer, Long> buckets = new HashMap<>();
    for (int bucket = 0; bucket < Timings.BUCKETS; bucket++) {
      long count = cells.get(FIRST_BUCKET + bucket);
      if (count > 0) {
        buckets.put(bucket, count);
      }
    }
    return new Timings(cells.get(MICROS), cells.get(ROWS), cells.get(MOST), buckets);
  }
}
