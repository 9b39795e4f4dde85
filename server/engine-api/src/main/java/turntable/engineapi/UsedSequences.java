package turntable.engineapi;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.SequenceReply;
import turntable.engineapi.SequenceProtocol.Drawing;

/**
 * The sequences that have been drawn from or set. A use is noted before it is sent to the catalog,
 * so an alteration that comes after it there always finds it here.
 */
public final class UsedSequences {
  private final Set<Long> used = new HashSet<>(0);
  private final List<Long> asked = new ArrayList<>(0);

  /** By sequence, how often it had been altered when it was first used, or else by this user. */
  private final Map<Long, Long> alterations = new HashMap<>(0);

  private final Map<Long, Long> unconfirmed = new HashMap<>(0);
  private boolean passed;

  /** Notes a use at a time when the sequence had been altered this often. */
  public synchronized void add(long sequenceId, long altered) {
    used.add(sequenceId);
    passed |= alterations.computeIfAbsent(sequenceId, _ -> altered) < altered;
  }

  /** Notes this user's own alteration, which made the count this. */
  public synchronized void addAlteration(long sequenceId, long altered) {
    alterations.replace(sequenceId, altered - 1, altered);
    add(sequenceId, altered);
  }

  /** For a value that was drawn under a lease of this lineage, or with 0 for any other. */
  public synchronized void noteUnconfirmed(long sequenceId, long lineage) {
    if (lineage != 0) {
      unconfirmed.merge(sequenceId, lineage, Math::min);
    }
  }

  public synchronized Reply.LastValue lastValue(long sequenceId, long value, long turn) {
    return new Reply.LastValue(
        sequenceId,
        value,
        alterationsSeen(sequenceId),
        turn,
        unconfirmed.getOrDefault(sequenceId, 0L));
  }

  public synchronized long alterationsSeen(long sequenceId) {
    return alterations.getOrDefault(sequenceId, 0L);
  }

  /**
   * Whether it is known that another's alteration did not wait for this user, whose node was
   * silent.
   */
  public synchronized boolean wasPassed() {
    return passed;
  }

  /** What keeps a commit from going through if that has happened. */
  public synchronized List<EntryChange> requirements() {
    return alterations.entrySet().stream()
        .<EntryChange>map(each -> new EntryChange.RequireUnaltered(each.getKey(), each.getValue()))
        .toList();
  }

  synchronized void noteAsked(long sequenceId) {
    asked.add(sequenceId);
  }

  synchronized void noteAnswer(long sequenceId, @Nullable SequenceReply reply) {
    asked.remove(Long.valueOf(sequenceId));
    if (reply instanceof SequenceReply.Done done) {
      add(sequenceId, done.alterations());
    } else if (!(reply instanceof SequenceReply.Held || reply instanceof SequenceReply.Moved)) {
      used.add(sequenceId);
    }
  }

  public synchronized boolean contains(long sequenceId) {
    return used.contains(sequenceId);
  }

  public synchronized Drawing drawing(long sequenceId) {
    return used.contains(sequenceId)
        ? Drawing.DREW
        : asked.contains(sequenceId) ? Drawing.UNKNOWN : Drawing.DID_NOT_DRAW;
  }
}
