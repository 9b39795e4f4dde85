package turntable.proxy.dispatch;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import turntable.engineapi.EngineProtocol;
import turntable.net.Transport;

/**
 * The statements and transactions under way here. Engines hold locks and cursors only for these,
 * and clean-up stays behind them.
 */
final class OpenWork {
  private final Map<Long, Long> positions = new ConcurrentHashMap<>();
  private final Map<Long, Supplies> supplies = new ConcurrentHashMap<>();

  OpenWork(Transport transport) {
    transport.serve(
        EngineProtocol.STILL_OPEN,
        owners ->
            CompletableFuture.completedFuture(
                Arrays.stream(owners).filter(positions::containsKey).toArray()));
    transport.serveBlocking(
        EngineProtocol.SUPPLY,
        id -> requireNonNull(supplies.get(id.request()), "the request is over").next());
  }

  void open(long owner, long position) {
    positions.merge(owner, position, Math::min);
  }

  void close(long owner) {
    positions.remove(owner);
  }

  long oldestPosition() {
    return positions.values().stream().mapToLong(Long::longValue).min().orElse(Long.MAX_VALUE);
  }

  void startSupplying(long request, Supplies rows) {
    supplies.put(request, rows);
  }

  void stopSupplying(long request) {
    supplies.remove(request);
  }
}
