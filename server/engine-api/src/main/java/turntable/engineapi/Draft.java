package turntable.engineapi;

import java.util.Map;

/**
 * What a long write computed at its snapshot, without locks. The proxy takes it to whichever writer
 * now owns the table.
 */
public sealed interface Draft {
  /** The epoch that it was computed under. */
  long epoch();

  /**
   * By slot, the rows of the SAVED slots that were small enough to keep, as Values encodes them.
   */
  Map<Integer, byte[]> saved();

  /** The rows of the {@code changes} query, as Values encodes them. */
  record Proposals(long epoch, Map<Integer, byte[]> saved, byte[] rows) implements Draft {}

  /** A change to {@code rows} rows, in the table format. */
  record Bulk(long epoch, Map<Integer, byte[]> saved, byte[] change, long rows) implements Draft {}
}
