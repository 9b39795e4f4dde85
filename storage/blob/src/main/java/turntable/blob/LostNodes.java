package turntable.blob;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when a node that is down should be given up, so that the others make its copies again.
 * One thread uses it.
 */
public final class LostNodes {
  /** Longer than a machine takes to restart. */
  static final Duration PATIENCE = Duration.ofMinutes(15);

  /** When more than one in this many are down, the rest may have no room for their data. */
  private static final int NODES_PER_LOSS = 10;

  /** If there are also more than this many, a zone or the network has failed. */
  private static final int COINCIDENCE = 2;

  private final Map<String, Instant> downSince = new HashMap<>();
  private Instant lastLook = Instant.EPOCH;

  /** Whether they held so much that it is for {@link Spares} to say if they can be replaced. */
  public static boolean needSpares(List<String> down, int nodes) {
    return down.size() * NODES_PER_LOSS > nodes;
  }

  /** Those that have now been down too long. */
  public List<String> among(List<String> down, int nodes, Instant now) {
    // A controller that stood by has not seen whether they were up meanwhile.
    downSince.keySet().retainAll(lastLook.plus(PATIENCE).isAfter(now) ? down : List.of());
    lastLook = now;

    down.forEach(node -> downSince.putIfAbsent(node, now));
    return down.size() > COINCIDENCE && needSpares(down, nodes)
        ? List.of()
        : down.stream()
            .filter(node -> !requireNonNull(downSince.get(node)).plus(PATIENCE).isAfter(now))
            .toList();
  }
}
