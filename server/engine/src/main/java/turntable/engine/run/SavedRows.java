package turntable.engine.run;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.type.SqlType;

/** The rows of a SAVED slot. They are computed when first read, and kept if they fit. */
final class SavedRows implements DataSource {
  private static final int MAX_BYTES = 16 << 20;

  /** Until they are computed. Few, so that the planner seeks the target's rows by them. */
  private static final long GUESSED_ROWS = 100;

  private final Supplier<BatchStream> query;
  private final List<SqlType> types;
  private @Nullable List<Batch> kept;
  private boolean tooLarge;

  SavedRows(Supplier<BatchStream> query, List<SqlType> types) {
    this.query = query;
    this.types = types;
  }

  @Override
  public long estimatedRows() {
    return GUESSED_ROWS;
  }

  @Override
  public synchronized List<BatchStream> scan(
      int[] fields, List<Restriction> restrictions, int maxStreams) {
    if (kept != null) {
      return new MemorySource(kept).scan(fields, restrictions, maxStreams);
    }
    BatchStream rest = query.get();
    Deque<Batch> first = new ArrayDeque<>();
    try {
      for (long bytes = 0; !tooLarge; tooLarge = bytes > MAX_BYTES) {
        Batch batch = rest.next();
        if (batch == null) {
          kept = List.copyOf(first);
          rest.close();
          return scan(fields, restrictions, maxStreams);
        }
        first.add(batch);
        bytes += Batches.bytes(batch);
      }
    } catch (RuntimeException failure) {
      rest.close();
      throw failure;
    }
    return List.of(
        new BatchStream() {
          @Override
          public @Nullable Batch next() {
            Batch batch = first.isEmpty() ? rest.next() : first.remove();
            return batch == null ? null : Batches.select(batch, fields);
          }

          @Override
          public void close() {
            rest.close();
          }
        });
  }

  synchronized byte @Nullable [] export() {
    return kept == null
        ? null
        : Values.encodeRows(Batches.rows(Batches.stream(kept)).iterator(), Integer.MAX_VALUE);
  }

  synchronized void restore(byte[] exported) {
    int[] fields = IntStream.range(0, types.size()).toArray();
    kept =
        MemorySource.ofRows(types, Values.decodeRows(exported)).scan(fields, List.of(), 1).stream()
            .flatMap(stream -> Batches.drain(stream).stream())
            .toList();
  }
}
