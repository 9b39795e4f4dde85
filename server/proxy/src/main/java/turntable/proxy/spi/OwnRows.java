package turntable.proxy.spi;

/** What a session's open transaction has done to the sizes of tables. An environment's service. */
public interface OwnRows {
  /** How many rows take space in a table that has so many committed. Deleted ones still do. */
  long rowsWithSpace(long tableId, long committed);
}
