package turntable.system.kernel;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * A source that returns no row outside its restrictions, so a restriction that is too tight gives a
 * wrong answer. It splits as finely as it may, and spoils each batch that it has only lent.
 */
record StrictSource(List<Object[]> rows, List<SqlType> types) implements DataSource {
  private static final int BATCH_ROWS = 300;

  @Override
  public long estimatedRows() {
    return rows.size();
  }

  @Override
  public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
    List<Object[]> kept =
        rows.stream()
            .filter(row -> restrictions.stream().allMatch(it -> allows(it, row[it.field()])))
            .toList();
    List<Batch> batches = new ArrayList<>();
    for (int start = 0; start < kept.size(); start += BATCH_ROWS) {
      batches.add(
          coded(Batches.of(types, kept.subList(start, Math.min(kept.size(), start + BATCH_ROWS)))));
    }
    List<BatchStream> streams = new MemorySource(batches).scan(fields, restrictions, maxStreams);
    return streams.stream()
        .<BatchStream>map(stream -> new Spoiling(streams.size() == 1 ? stream : slow(stream)))
        .toList();
  }

  private static final class Spoiling implements BatchStream {
    private final BatchStream stream;
    private boolean lends;
    private Batch last;

    Spoiling(BatchStream stream) {
      this.stream = stream;
    }

    @Override
    public void lend() {
      lends = true;
    }

    @Override
    public Batch next() {
      if (lends && last != null) {
        Stream.of(last.columns())
            .map(Vectors::longs)
            .filter(Objects::nonNull)
            .forEach(values -> Arrays.fill(values, -77));
      }
      last = stream.next();
      return last;
    }
  }

  /** Gives text with few values as storage does, and with one value that no row has. */
  private static Batch coded(Batch batch) {
    Vector[] columns = batch.columns().clone();
    for (int i = 0; i < columns.length; i++) {
      if (columns[i] instanceof Vector.Boxed boxed) {
        List<Object> dictionary =
            Stream.concat(Stream.of("unused"), Arrays.stream(boxed.values(), 0, batch.size()))
                .distinct()
                .toList();
        byte[] codes = new byte[batch.size()];
        for (int row = 0; row < codes.length; row++) {
          codes[row] = (byte) dictionary.indexOf(boxed.get(row));
        }
        columns[i] =
            dictionary.size() <= Byte.MAX_VALUE
                ? Vector.Boxed.coded(codes, dictionary.toArray(), codes.length)
                : boxed;
      }
    }
    return new Batch(columns, batch.size());
  }

  /** Slow enough for the kernel to call its helpers. */
  private static BatchStream slow(BatchStream stream) {
    return () -> {
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
      return stream.next();
    };
  }

  private boolean allows(Restriction restriction, Object value) {
    Comparator<Object> order = Types.codec(types.get(restriction.field()))::compare;
    return value != null
        && switch (restriction) {
          case Restriction.OneOf listed ->
              Collections.binarySearch(listed.values(), value, order) >= 0;
          case Restriction.Range range ->
              (range.low() == null
                      || order.compare(value, range.low()) >= (range.lowIncluded() ? 0 : 1))
                  && (range.high() == null
                      || order.compare(range.high(), value) >= (range.highIncluded() ? 0 : 1));
        };
  }
}
