package turntable.control.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.List;
import java.util.UUID;

/**
 * What tells the source from another server, and from an earlier state of itself.
 *
 * @param system its system identifier, or 0 if that has not been noted
 * @param slot a hash of the slot's name, which the subscription forgets when it gives that up, or 0
 * @param lastCommit no later commit was sent before the stored position
 * @param committedAt the time of that commit in microseconds, or 0 if none is known there
 */
record History(long system, long slot, long lastCommit, long committedAt) {
  static final History NONE = new History(0, 0, 0, 0);

  /** An earlier release moves the position on without the history, which then says less. */
  static History read(String text, long position) {
    if (text.isEmpty()) {
      return new History(0, 0, position, 0);
    }
    List<Long> parts = List.of(text.split(" ")).stream().map(Long::valueOf).toList();
    long slot = parts.size() > 4 ? parts.get(4) : 0;
    return parts.get(3) == position
        ? new History(parts.get(0), slot, parts.get(1), parts.get(2))
        : new History(parts.get(0), slot, position, 0);
  }

  String text(long position) {
    return system + " " + lastCommit + " " + committedAt + " " + position + " " + slot;
  }

  History of(Source source) throws SQLException {
    byte[] name = requireNonNull(source.subscription().slot()).getBytes(UTF_8);
    return new History(
        source.system(),
        UUID.nameUUIDFromBytes(name).getMostSignificantBits(),
        lastCommit,
        committedAt);
  }

  History endingWith(Output.Begin transaction) {
    return new History(system, slot, transaction.commitPosition(), transaction.micros());
  }
}
