package turntable.catalog.store;

import java.util.List;
import turntable.catalog.api.Absences;
import turntable.net.Address;
import turntable.net.codec.Since;

/** What a log entry holds. */
public sealed interface Operation {
  /** Each batch is the bytes of one client's commands. */
  record Commands(long timeMillis, List<byte[]> batches) implements Operation {}

  /** The first entry of a leader of an earlier release. */
  record NewTerm() implements Operation {}

  /**
   * Proof for the member with this incarnation that the log has grown since it started. A leader's
   * first entry is one with its own, which names the term.
   */
  record Rejoin(long incarnation) implements Operation {}

  /** The group after one member was added or removed. */
  record ChangeMembers(List<Address> members) implements Operation {}

  /** Who is out of the voters from here on. */
  @Since(Absences.SINCE_VERSION)
  record SetAbsences(Absences absences) implements Operation {}

  /** Whether it could be a flip of thousands of tables, which takes milliseconds to apply. */
  default boolean isLarge() {
    return this instanceof Commands commands
        && commands.batches().stream().anyMatch(batch -> batch.length > 4 << 10);
  }

  /** About how much room it takes, in memory or on the wire. */
  default long weight() {
    long bytes = 64;
    if (this instanceof Commands commands) {
      for (byte[] batch : commands.batches()) {
        bytes += batch.length;
      }
    }
    return bytes;
  }
}
