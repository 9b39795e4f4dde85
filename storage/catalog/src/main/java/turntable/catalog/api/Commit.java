package turntable.catalog.api;

import java.util.List;

/**
 * Applied whole or not at all. Parts are checked against the definitions as they were before {@code
 * changes}.
 */
public record Commit(CommitId id, List<Part> parts, List<EntryChange> changes) {
  /** The size of the entries that it puts. */
  public long entryBytes() {
    long bytes = 0;
    for (EntryChange change : changes) {
      if (change instanceof EntryChange.Create create) {
        bytes += Room.bytesOf(create.entry());
      } else if (change instanceof EntryChange.Replace replace) {
        bytes += Room.bytesOf(replace.entry());
      }
    }
    return bytes;
  }
}
