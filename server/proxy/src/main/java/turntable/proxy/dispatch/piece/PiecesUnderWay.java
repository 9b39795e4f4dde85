package turntable.proxy.dispatch.piece;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Counts a proxy's unanswered pieces by table, which tells whether the next will join a queue. */
public final class PiecesUnderWay {
  /** A third of one network thread's places. */
  private static final int MANY = 16;

  private final Map<Long, Integer> counts = new ConcurrentHashMap<>();

  /** Counts one while it is delivered. If it is behind many others, it first says so. */
  public <T> T during(long[] tableIds, Runnable ifBehindMany, Supplier<T> delivery) {
    int most = 0;
    for (long id : tableIds) {
      most = Math.max(most, counts.merge(id, 1, Integer::sum));
    }
    try {
      if (most > MANY) {
        ifBehindMany.run();
      }
      return delivery.get();
    } finally {
      for (long id : tableIds) {
        counts.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1);
      }
    }
  }
}
