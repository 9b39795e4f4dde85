package turntable.kernel.vector;

import org.jspecify.annotations.Nullable;

/** Batches pulled by one thread at a time. */
public interface BatchStream extends AutoCloseable {
  /** The next batch, which is never empty, or null at the end. */
  @Nullable Batch next();

  /**
   * Says, before the first batch, that the reader is done with each when it asks for the next. The
   * stream may then write over it.
   */
  default void lend() {}

  @Override
  default void close() {}
}
