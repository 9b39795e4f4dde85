package turntable.proxy.rows;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.Result;
import turntable.proxy.dispatch.Result.Chunk;

/** Encoded rows, pulled a chunk at a time. */
@FunctionalInterface
public interface RowSource extends AutoCloseable {
  /** Null at the end. */
  @Nullable Chunk next();

  /** The same, for a reader that needs only so many rows. It may get more. */
  default @Nullable Chunk next(long wanted) {
    return next();
  }

  @Override
  default void close() {}

  /** Reads to the end, and returns the number of rows. */
  default long count() {
    long count = 0;
    for (Chunk chunk = next(); chunk != null; chunk = next()) {
      count += chunk.rows();
    }
    return count;
  }

  static RowSource of(List<Chunk> chunks) {
    Queue<Chunk> left = new ArrayDeque<>(chunks);
    return left::poll;
  }

  static RowSource of(Result result) {
    return of(result::next, result::close);
  }

  static RowSource of(Supplier<@Nullable Chunk> chunks, Runnable onClose) {
    return new RowSource() {
      @Override
      public @Nullable Chunk next() {
        return chunks.get();
      }

      @Override
      public void close() {
        onClose.run();
      }
    };
  }
}
