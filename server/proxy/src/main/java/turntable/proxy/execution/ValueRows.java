package turntable.proxy.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.rows.RowSource;
import turntable.sql.SqlException;
import turntable.sql.memory.ValueSizes;
import turntable.sql.memory.WorkMemory;

/** Rows as values, a lot at a time. {@code lots} gives null at the end. */
record ValueRows(Supplier<@Nullable List<@Nullable Object[]>> lots, Runnable onClose)
    implements AutoCloseable {
  static final ValueRows NONE = new ValueRows(() -> null, () -> {});

  /** For an invocation that asked for values. */
  static ValueRows of(Result result) {
    return new ValueRows(
        () -> {
          Result.Chunk chunk = result.next();
          return chunk == null ? null : Values.decodeRows(chunk.dataRows());
        },
        result::close);
  }

  static ValueRows of(BatchStream batches) {
    return new ValueRows(
        () -> {
          Batch batch = batches.next();
          return batch == null
              ? null
              : IntStream.range(0, batch.size()).mapToObj(row -> Batches.row(batch, row)).toList();
        },
        batches::close);
  }

  /** These rows, and then the failure, if there is one. */
  static ValueRows endingIn(List<@Nullable Object[]> rows, @Nullable SqlException failure) {
    int[] given = {0};
    return new ValueRows(
        () -> {
          int from = given[0];
          given[0] = Math.min(rows.size(), from + Batches.ROWS);
          if (from == rows.size() && failure != null) {
            throw failure;
          }
          return from == rows.size() ? null : rows.subList(from, given[0]);
        },
        () -> {});
  }

  /** The same rows, each lot of which is also shown to {@code watcher}, if there is one. */
  ValueRows shownTo(@Nullable Consumer<List<@Nullable Object[]>> watcher) {
    return new ValueRows(
        () -> {
          List<@Nullable Object[]> lot = lots.get();
          if (lot != null && watcher != null) {
            watcher.accept(lot);
          }
          return lot;
        },
        onClose);
  }

  ValueRows map(UnaryOperator<List<@Nullable Object[]>> change) {
    return new ValueRows(
        () -> {
          List<@Nullable Object[]> lot = lots.get();
          return lot == null ? null : change.apply(lot);
        },
        onClose);
  }

  ValueRows thenClosing(Runnable more) {
    return new ValueRows(
        lots,
        () -> {
          close();
          more.run();
        });
  }

  /**
   * Joins small lots until they have so many rows or bytes. An error follows the rows before it.
   */
  ValueRows gathered(int mostRows, long mostBytes) {
    AtomicReference<@Nullable SqlException> failure = new AtomicReference<>();
    return new ValueRows(
        () -> {
          List<@Nullable Object[]> rows = new ArrayList<>();
          long bytes = 0;
          try {
            for (List<@Nullable Object[]> lot;
                failure.get() == null
                    && rows.size() < mostRows
                    && bytes < mostBytes
                    && (lot = lots.get()) != null; ) {
              rows.addAll(lot);
              bytes += bytesOf(lot);
            }
          } catch (SqlException error) {
            failure.set(error);
          }
          SqlException due = rows.isEmpty() ? failure.get() : null;
          if (due != null) {
            throw due;
          }
          return rows.isEmpty() ? null : rows;
        },
        onClose);
  }

  private static long bytesOf(List<@Nullable Object[]> lot) {
    return lot.stream().mapToLong(row -> ValueSizes.of(Arrays.asList(row))).sum();
  }

  /** As a client gets them, or with no format as values. */
  RowSource encoded(@Nullable RowFormat format) {
    return RowSource.of(
        () -> {
          List<@Nullable Object[]> lot = lots.get();
          return lot == null ? null : encode(lot, format);
        },
        this::close);
  }

  static Result.Chunk encode(List<@Nullable Object[]> lot, @Nullable RowFormat format) {
    return format != null
        ? format.encode(lot)
        : new Result.Chunk(Values.encodeRows(lot.iterator(), Integer.MAX_VALUE), lot.size());
  }

  /** Reads to the end, and closes it. */
  List<@Nullable Object[]> all() {
    return atLeast(Long.MAX_VALUE);
  }

  /** Reads until it has so many rows, and closes it. */
  List<@Nullable Object[]> atLeast(long wanted) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    long bytes = 0;
    try {
      for (List<@Nullable Object[]> lot; rows.size() < wanted && (lot = lots.get()) != null; ) {
        rows.addAll(lot);
        bytes += bytesOf(lot);
        WorkMemory.expect(bytes);
      }
      return rows;
    } finally {
      close();
    }
  }

  @Override
  public void close() {
    onClose.run();
  }
}
