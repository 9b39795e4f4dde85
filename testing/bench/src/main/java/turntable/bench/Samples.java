package turntable.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;
import turntable.bench.work.Operation;

/** Every statement's wait, kept until the end, when it is known which tables were flipping. */
final class Samples {
  /** Stands for the endless wait of a statement that was never served. */
  static final long NEVER_MICROS = TimeUnit.HOURS.toMicros(1);

  /**
   * {@code dueMicros} is on the wall clock, as the server's record of flips is. {@code lateMicros}
   * is the generator's own part of the wait.
   */
  record Sample(
      Operation.Kind kind,
      int table,
      int otherTable,
      long dueMicros,
      long waitMicros,
      long lateMicros,
      boolean onRawClient) {
    boolean isShort() {
      return kind == Operation.Kind.READ || kind == Operation.Kind.WRITE;
    }
  }

  private static final int FIELDS = 4;
  private static final int CHUNK = FIELDS << 16;

  // Packed, because millions of small objects would make this process's collector part of the
  // measurement.
  private final List<long[]> chunks = new ArrayList<>();
  private int used = CHUNK;

  synchronized void add(Sample sample) {
    if (used == CHUNK) {
      chunks.add(new long[CHUNK]);
      used = 0;
    }
    long[] chunk = chunks.getLast();
    chunk[used++] = (long) sample.table() << 32 | sample.otherTable();
    chunk[used++] = sample.dueMicros();
    chunk[used++] = sample.waitMicros() << 8 | sample.kind().ordinal();
    chunk[used++] = sample.lateMicros() << 1 | (sample.onRawClient() ? 1 : 0);
  }

  synchronized void forEach(Consumer<Sample> action) {
    Operation.Kind[] kinds = Operation.Kind.values();
    for (int c = 0; c < chunks.size(); c++) {
      long[] chunk = chunks.get(c);
      for (int i = 0; i < (c == chunks.size() - 1 ? used : CHUNK); i += FIELDS) {
        action.accept(
            new Sample(
                kinds[(int) (chunk[i + 2] & 0xff)],
                (int) (chunk[i] >> 32),
                (int) chunk[i],
                chunk[i + 1],
                chunk[i + 2] >> 8,
                chunk[i + 3] >> 1,
                (chunk[i + 3] & 1) == 1));
      }
    }
  }

  Report.Waits waits(Predicate<Sample> chosen) {
    return spread(chosen, Sample::waitMicros);
  }

  Report.Waits spread(Predicate<Sample> chosen, ToLongFunction<Sample> micros) {
    Histogram histogram = new Histogram(3);
    forEach(sample -> {
      if (chosen.test(sample)) {
        histogram.recordValue(micros.applyAsLong(sample));
      }
    });
    return new Report.Waits(
        histogram.getTotalCount(),
        millis(histogram.getValueAtPercentile(50)),
        millis(histogram.getValueAtPercentile(99)),
        millis(histogram.getValueAtPercentile(99.9)),
        millis(histogram.getMaxValue()));
  }

  private static double millis(long micros) {
    return micros >= NEVER_MICROS ? Double.POSITIVE_INFINITY : micros / 1_000.0;
  }
}
