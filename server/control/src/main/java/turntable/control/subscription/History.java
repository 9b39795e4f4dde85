package turntable.control.subscription;

import java.util.List;

/**
 * What tells the source from another server, and from an earlier state of itself.
 *
 * @param system its system identifier, or 0 if that has not been noted
 * @param lastCommit no later commit was sent before the stored position
 * @param committedAt the time of that commit in microseconds, or 0 if none is known there
 */
record History(long system, long lastCommit, long committedAt) {
  /** An earlier release moves the position on without the history, which then says less. */
  static History read(String text, long position) {
    if (text.isEmpty()) {
      return new History(0, position, 0);
    }
    List<Long> parts = List.of(text.split(" ")).stream().map(Long::valueOf).toList();
    return parts.get(3) == position
        ? new History(parts.get(0), parts.get(1), parts.get(2))
        : new History(parts.get(0), position, 0);
  }

  String text(long position) {
    return system + " " + lastCommit + " " + committedAt + " " + position;
  }

  History of(long identifier) {
    return new History(identifier, lastCommit, committedAt);
  }

  History endingWith(Output.Begin transaction) {
    return new History(system, transaction.commitPosition(), transaction.micros());
  }
}
