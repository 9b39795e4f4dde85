package turntable.engineapi;

import turntable.catalog.api.Outcome;
import turntable.catalog.api.Room;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** What a client is told of a commit for which the catalog has no {@link Room}, or no space. */
public final class CatalogFull {
  private CatalogFull() {}

  /** Whether the same commit would be rejected again at once. */
  public static boolean explains(Outcome.Reason reason) {
    return reason == Outcome.Reason.NO_ROOM || reason == Outcome.Reason.DISK_FULL;
  }

  public static SqlException error(Outcome.Reason reason) {
    if (reason == Outcome.Reason.DISK_FULL) {
      return new SqlException(SqlState.DISK_FULL, "the catalog's disks are nearly full")
          .with('H', "Free space on them. Reads, DELETE, TRUNCATE and DROP still work.");
    }
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED, "the catalog has no room for this change")
        .with(
            'D',
            "One definition may take %d MB, and those of one transaction %d MB. The nodes' heaps bound all definitions, and all tables' lists of files."
                .formatted(Room.ENTRY_BYTES >> 20, Room.COMMIT_BYTES >> 20))
        .with(
            'H',
            "Drop what is not needed, or raise memory_mb of the catalog's members, the proxies and the controllers.");
  }
}
