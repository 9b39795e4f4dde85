package turntable.bench;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Each second's waits as counts, which can be added up over generators as percentiles cannot. */
final class Histograms {
  /** Bucket b holds the waits of up to this to the power b microseconds. */
  private static final double GROWTH = 1.03;

  private record Row(long second, String kind) {}

  private Histograms() {}

  /**
   * Lines of {@code second,kind,bucket:count ...}. Statements near a flip count under "flip" too.
   */
  static List<String> of(Samples samples, Predicate<Samples.Sample> nearFlip) {
    Map<Row, Map<Integer, Integer>> rows =
        new TreeMap<>(Comparator.comparingLong(Row::second).thenComparing(Row::kind));
    samples.forEach(sample -> {
      int bucket =
          (int) Math.ceil(Math.log((double) Math.max(1, sample.waitMicros())) / Math.log(GROWTH));
      String own = sample.kind().name().toLowerCase(Locale.ROOT);
      for (String kind : nearFlip.test(sample) ? List.of(own, "flip") : List.of(own)) {
        rows.computeIfAbsent(new Row(sample.dueMicros() / 1_000_000, kind), _ -> new TreeMap<>())
            .merge(bucket, 1, Integer::sum);
      }
    });
    return rows.entrySet().stream()
        .map(row ->
            row.getKey().second()
                + ","
                + row.getKey().kind()
                + ","
                + row.getValue().entrySet().stream()
                    .map(count -> count.getKey() + ":" + count.getValue())
                    .collect(Collectors.joining(" ")))
        .toList();
  }
}
