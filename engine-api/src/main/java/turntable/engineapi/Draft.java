package turntable.engineapi;

/**
 * What a long write computed at its snapshot, without locks. The proxy takes it to whichever writer
 * now owns the table.
 */
public sealed interface Draft {
  /** The epoch that it was computed under. */
  long epoch();

  /** The rows of the {@code changes} query, as Values encodes them. */
  record Proposals(long epoch, byte[] rows) implements Draft {}

  /** A change to {@code rows} rows, in the table format. */
  record Bulk(long epoch, byte[] change, long rows) implements Draft {}
}
