package turntable.engineapi;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.catalog.api.Outcome;
import turntable.net.codec.Codec;

/**
 * All that writers must hear of a commit except its outcome, which comes from the proxy or in a
 * notice of the catalog's leader.
 *
 * @param tableIds with {@code seals}, of the commit's parts in their order
 * @param unbroken what the commit will show if it applies
 */
public record PendingFinish(
    long transaction, long[] tableIds, long[] seals, List<Tenures.Unbroken> unbroken) {
  public static final Codec<PendingFinish> CODEC = Codec.tagged(PendingFinish.class);

  public EngineProtocol.Finish after(Outcome.Committed committed) {
    Map<Long, EngineProtocol.Made> made = new HashMap<>();
    for (int i = 0; i < tableIds.length; i++) {
      made.put(tableIds[i], new EngineProtocol.Made(committed.versions()[i], seals[i]));
    }
    return new EngineProtocol.Finish(transaction, committed.position(), made, unbroken);
  }
}
