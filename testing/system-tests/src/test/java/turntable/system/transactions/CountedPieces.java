package turntable.system.transactions;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.system.EmbeddedCluster;

/** A cluster that counts the pieces which its writers have answered. */
final class CountedPieces implements AutoCloseable {
  private final EmbeddedCluster cluster;
  private final List<AtomicInteger> ran;

  CountedPieces(Path root) {
    Map<String, Tap> taps = new ConcurrentHashMap<>();
    cluster =
        new EmbeddedCluster(
            root, (name, network) -> taps.compute(name, (_, _) -> new Tap(network)));
    // With one node each, no piece has more than two writers.
    List.of("engine-a-2", "engine-b-2").forEach(cluster::stop);
    ran =
        taps.values().stream()
            .map(tap ->
                tap.countServed((message, reply) ->
                    message instanceof Request request
                        && request.work() instanceof Request.RunPiece
                        && !(reply instanceof Reply.Again)))
            .toList();
  }

  EmbeddedCluster cluster() {
    return cluster;
  }

  int count() {
    return ran.stream().mapToInt(AtomicInteger::get).sum();
  }

  @Override
  public void close() {
    cluster.close();
  }
}
