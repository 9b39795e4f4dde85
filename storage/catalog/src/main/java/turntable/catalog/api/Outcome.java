package turntable.catalog.api;

import turntable.net.codec.Since;

/** How a commit ended. */
public sealed interface Outcome {
  /** Durable on a majority. {@code versions} holds each part's new table version. */
  record Committed(long position, long[] versions) implements Outcome {}

  /** Not applied, and it never will be. {@code subject} is the table or entry at fault, or 0. */
  record Rejected(Reason reason, long subject) implements Outcome {}

  /** It may have applied, or may yet. The work must not be sent again under another id. */
  record Unknown() implements Outcome {}

  enum Reason {
    FENCE,
    DISTRUSTED,
    SCHEMA,
    ROWS,
    FLOOR,
    ORDER,
    FILES,
    NAME_TAKEN,
    NOT_EMPTY,
    TAIL_FULL,
    LOCKS,
    CANCELLED,
    /** Past the {@link Room}. The subject is the table or the entry that is too large, or 0. */
    NO_ROOM,
    /** What the transaction has read may have been written since. */
    @Since(5)
    READS,
    /** It would store rows, and the members' disks are nearly full. */
    @Since(7)
    DISK_FULL
  }
}
