package turntable.catalog.api;

/**
 * How much the catalog may hold. It is set through the log, so what was committed before it, or
 * under another, replays as it was. Past it, only what frees room commits.
 *
 * @param entryWeight for all entries together, by {@link #weightOf}
 * @param checkpointBytes for all tables' lists of files together
 */
public record Room(long entryWeight, long checkpointBytes) {
  /** No definition grows past this. */
  public static final int ENTRY_BYTES = 8 << 20;

  /** For one commit's definitions. Each member holds several copies while it passes. */
  public static final int COMMIT_BYTES = 48 << 20;

  /** About what a node takes to find an entry by its id, its name and what it depends on. */
  private static final int ENTRY_OVERHEAD = 400;

  /** The least heaps, in MB, of the catalog's members, and of the nodes that copy every entry. */
  public static Room forHeaps(long memberMb, long mirrorMb) {
    return new Room(Math.min(memberMb * 2 / 5, mirrorMb / 2) << 20, (memberMb / 8) << 20);
  }

  public static long bytesOf(Entry entry) {
    return (long) entry.definition().length + entry.name().name().length();
  }

  /** The bytes count twice, since a node that catches up may hold both the old and the new. */
  public static long weightOf(Entry entry) {
    return ENTRY_OVERHEAD + 2 * bytesOf(entry);
  }

  /** The cluster's own records have this much besides, so that it still works when it is full. */
  public long recordBytes() {
    return entryWeight / 8;
  }
}
