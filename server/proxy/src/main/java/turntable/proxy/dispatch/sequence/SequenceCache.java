package turntable.proxy.dispatch.sequence;

import java.util.HashMap;
import java.util.Map;
import turntable.engineapi.SequenceProtocol.Swap;
import turntable.sql.type.SequenceRef.Drawn;

/**
 * The values that one session has taken of sequences with a CACHE, and not yet used. Engines ask
 * for them on other threads.
 */
public final class SequenceCache {
  public record InHand(long origin, Drawn values) {}

  private final Map<Long, InHand> bySequence = new HashMap<>(0);

  public synchronized Drawn swap(Swap swap) {
    InHand held = bySequence.remove(swap.sequenceId());
    Drawn values =
        swap.wanted() > 0 && held != null && held.origin() == swap.origin()
            ? held.values()
            : swap.spare();
    Drawn left = values.after(swap.wanted());
    if (left.count() > 0) {
      bySequence.put(swap.sequenceId(), new InHand(swap.origin(), left));
    }
    return values.upTo(swap.wanted());
  }

  public synchronized void forget(long sequenceId) {
    bySequence.remove(sequenceId);
  }

  public synchronized void clear() {
    bySequence.clear();
  }

  public synchronized Map<Long, InHand> carry() {
    return Map.copyOf(bySequence);
  }

  public synchronized void resume(Map<Long, InHand> carried) {
    bySequence.putAll(carried);
  }
}
