package turntable.kernel;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;

/** A source's rows in the order of an index, a few at a time. */
public interface OrderedRows {
  /** One key of an order, by the number of its field. */
  record Key(int field, boolean descending, boolean nullsFirst) {}

  /**
   * What is asked for.
   *
   * @param keys the start of the order
   * @param whole false if other keys follow them
   * @param rows how many rows the reader hopes to stop after
   */
  record Wanted(List<Key> keys, boolean whole, int rows) {}

  /**
   * The next rows, which may be none, or null once there are no more. No later row sorts before any
   * of them. Among themselves they are sorted only as far as the index goes.
   */
  @Nullable Batch next();

  /** Whether the rows ended early, because another way of reading has become cheaper. */
  boolean gaveUp();
}
