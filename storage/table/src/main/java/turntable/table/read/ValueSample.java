package turntable.table.read;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.table.Snapshot;

/** Estimates how many distinct values a field has, from a page in each part of its table. */
final class ValueSample {
  private static final int PARTS = 4;
  private static final int ROWS_PER_PART = 1024;

  private ValueSample() {}

  static double distinctValues(Snapshot table, int field) {
    Map<Object, Integer> counts = new HashMap<>();
    double sampled = 0;
    for (BatchStream part : table.scan(new int[] {field}, List.of(), PARTS)) {
      try (part) {
        Batch batch = part.next();
        for (int row = 0; batch != null && row < Math.min(batch.size(), ROWS_PER_PART); row++) {
          Object value = batch.columns()[0].get(row);
          if (value != null) {
            // Only hashes are kept, as values may be large.
            counts.merge(Arrays.deepHashCode(new Object[] {value}), 1, Integer::sum);
            sampled++;
          }
        }
      }
    }
    double rows = Math.max(sampled, (double) table.estimatedRows());
    double once = Collections.frequency(counts.values(), 1);
    // Haas and Stokes's estimator: the more values were met only once, the more are unseen.
    return sampled == 0 ? rows : sampled * counts.size() / (sampled - once + once * sampled / rows);
  }
}
