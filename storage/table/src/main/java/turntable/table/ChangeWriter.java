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

  /** After finish, whether its indexes have shown that no two rows share a unique key's value. */
  boolean isSurelyDistinct();

  /** After UNIQUE_VIOLATION, the greater id of the two rows. */
  long duplicateId();

  /** After UNIQUE_VIOLATION, the key that they share. */
  Object[] duplicateKey();

  @Override
  void close();
}
