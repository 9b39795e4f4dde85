package turntable.kernel.vector;

import org.jspecify.annotations.Nullable;

/** Batches pulled by one thread at a time. */
public interface BatchStream extends AutoCloseable {
  /** The next batch, which is never empty, or null at the end. */
  @Nullable Batch next();

  @Override
  default void close() {}
}
