package turntable.table;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;

/**
 * Collects rows in any order, in bounded memory. A small change stays in memory; a large one
 * becomes files.
 */
public interface ChangeWriter extends AutoCloseable {
  /** A row that has the key of one with a lesser id. */
  record Duplicate(long id, List<Object> key) {}

  /**
   * Adds rows laid out as a snapshot's fields. A row outranks a delete of the same key. Once it has
   * met a duplicate it throws UNIQUE_VIOLATION, but takes the rows all the same.
   */
  void add(Batch rows, boolean deleted);

  /** Ends the change. Throws UNIQUE_VIOLATION if two live rows share a key. */
  Change finish();

  /** After finish, whether its indexes have shown that no two rows share a unique key's value. */
  boolean isSurelyDistinct();

  /** Ends the change, and leaves out each {@link Duplicate}. */
  Change finishWithoutDuplicates();

  /** The one with the least id, among those met so far. */
  @Nullable Duplicate firstDuplicate();

  @Override
  void close();
}
