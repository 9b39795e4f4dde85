package turntable.catalog.api;

import java.util.List;

/**
 * Applied whole or not at all. Parts are checked against the definitions as they were before {@code
 * changes}.
 */
public record Commit(CommitId id, List<Part> parts, List<EntryChange> changes) {
  /** Whether it goes on while the members' disks are nearly full. A schema change may move rows. */
  public boolean mayUseReserve() {
    return parts.stream().allMatch(Part::cannotFillDisks)
        || (changes.stream().anyMatch(Commit::definesTable)
            && parts.stream().mapToLong(Part::rowDelta).sum() <= 0);
  }

  private static boolean definesTable(EntryChange change) {
    return (change instanceof EntryChange.Create create
            && create.entry().kind() == Entry.Kind.TABLE)
        || (change instanceof EntryChange.Replace replace
            && replace.entry().kind() == Entry.Kind.TABLE);
  }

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
