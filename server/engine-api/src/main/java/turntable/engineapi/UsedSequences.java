package turntable.engineapi;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import turntable.engineapi.SequenceProtocol.Drawing;

/**
 * The sequences that have been drawn from or set. A use is noted before it is sent to the catalog,
 * so an alteration that comes after it there always finds it here.
 */
public final class UsedSequences {
  private final Set<Long> used = new HashSet<>(0);
  private final List<Long> asked = new ArrayList<>(0);

  public synchronized void add(long sequenceId) {
    used.add(sequenceId);
  }

  synchronized void noteAsked(long sequenceId) {
    asked.add(sequenceId);
  }

  synchronized void noteAnswer(long sequenceId, boolean allowed) {
    asked.remove(Long.valueOf(sequenceId));
    if (allowed) {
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
