package turntable.table;

import java.util.List;

/**
 * What one commit, or one staged statement, does to a table. A row replaces whatever had its key.
 */
public sealed interface Change {
  /** Rows that ride in the log entry, applied in order. */
  record Rows(List<Row> rows) implements Change {}

  /** One sorted run that is already in the blob store, as the table format describes it. */
  record Files(byte[] run, long oldestFilePosition, long rows) implements Change {}

  record Truncate() implements Change {}

  record Several(List<Change> changes) implements Change {}
}
