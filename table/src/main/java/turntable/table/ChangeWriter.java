package turntable.table;

import turntable.kernel.vector.Batch;

/**
 * Collects rows in any order, in bounded memory. A small change stays in memory; a large one
 * becomes files.
 */
public interface ChangeWriter extends AutoCloseable {
  /** Adds rows laid out as a snapshot's fields. A row outranks a delete of the same key. */
  void add(Batch rows, boolean deleted);

  /** Ends the change. Throws UNIQUE_VIOLATION if two live rows share a key. */
  Change finish();

  @Override
  void close();
}
