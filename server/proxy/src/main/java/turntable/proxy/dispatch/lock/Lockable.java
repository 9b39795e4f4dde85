package turntable.proxy.dispatch.lock;

import turntable.sql.schema.Relation;

/**
 * What a writer locks. Whatever is no table has no writer, so its lock is a key of another table.
 *
 * @param definedAt of the table's committed definition
 * @param id the table's own, or else the key
 * @param name for messages
 */
public record Lockable(Relation table, long definedAt, long id, String name) {
  /** No entry's id has this bit. */
  private static final long ALL_PARTITIONS = 1L << 61;

  /** The id of the lock that stands for all of a table's partitions. */
  public static long allPartitionsOf(long tableId) {
    return tableId | ALL_PARTITIONS;
  }

  /** The relation that a lock belongs to. */
  public static long relationOf(long lockId) {
    return lockId & ~ALL_PARTITIONS;
  }

  public Lockable(Relation table, long definedAt) {
    this(table, definedAt, table.id(), table.name());
  }

  public boolean isKey() {
    return id != table.id();
  }
}
