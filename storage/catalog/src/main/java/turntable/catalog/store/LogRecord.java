package turntable.catalog.store;

import org.jspecify.annotations.Nullable;
import turntable.net.Address;

/** One fact in the log's files. A later record overrides an earlier one. */
public sealed interface LogRecord {
  record Item(long index, int term, Operation operation) implements LogRecord {}

  record Vote(int term, @Nullable Address candidate) implements LogRecord {}

  /** The entries from this index on were never committed, and are withdrawn. */
  record Truncate(long index) implements LogRecord {}
}
