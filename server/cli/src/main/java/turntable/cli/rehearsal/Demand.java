package turntable.cli.rehearsal;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import turntable.catalog.api.Member.Role;
import turntable.catalog.protocol.Protocol;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.NodeDescription;

/** Watches whether clients wait for a node that is rehearsing. A cold node is better than none. */
final class Demand implements AutoCloseable {
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  /** Of each role, spread over the description and so over the zones. */
  private static final int NODES_ASKED = 7;

  private final boolean hasPeers;
  private volatile boolean urgent;
  private volatile boolean closed;

  Demand(ClusterDescription cluster, NodeDescription self) {
    hasPeers = isFilled(cluster, self.memberRole(), cluster::listens);
    urgent = isUrgent(cluster, self, cluster::listens);
    Thread.ofPlatform()
        .name("demand")
        .daemon()
        .start(() -> {
          while (!closed && !urgent) {
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
            urgent = isUrgent(cluster, self, cluster::listens);
          }
        });
  }

  /** Whether others did this node's work when it started. */
  boolean hasPeers() {
    return hasPeers;
  }

  boolean isUrgent() {
    return urgent;
  }

  /** A node is missed once the rest of a statement's path is there, and its own role is not. */
  static boolean isUrgent(
      ClusterDescription cluster, NodeDescription self, Predicate<NodeDescription> runs) {
    Predicate<Role> filled = role -> isFilled(cluster, role, runs);
    return switch (self.memberRole()) {
      // An empty seat leaves the catalog less slack, and a follower warms up as it follows.
      case CATALOG -> !runs.test(self) && (filled.test(Role.CATALOG) || filled.test(Role.PROXY));
      case PROXY ->
          !filled.test(Role.PROXY)
              && filled.test(Role.CATALOG)
              && (filled.test(Role.ENGINE_A) || filled.test(Role.ENGINE_B));
      case ENGINE_A, ENGINE_B, BLOB, CONTROLLER, RELAY, BATCH, SPARK_WORKER ->
          !filled.test(self.memberRole()) && filled.test(Role.CATALOG) && filled.test(Role.PROXY);
    };
  }

  private static boolean isFilled(
      ClusterDescription cluster, Role role, Predicate<NodeDescription> runs) {
    List<NodeDescription> nodes = cluster.withRole(role);
    int asked = Math.min(NODES_ASKED, nodes.size());
    AtomicInteger lacking =
        new AtomicInteger(role == Role.CATALOG ? Protocol.majorityOf(asked) : 1);
    AtomicInteger unanswered = new AtomicInteger(asked);
    CompletableFuture<Boolean> filled = new CompletableFuture<>();
    for (int i = 0; i < asked; i++) {
      NodeDescription node = nodes.get(i * nodes.size() / asked);
      // Side by side, since a machine that is down takes a second to say nothing.
      Thread.ofPlatform()
          .daemon()
          .start(() -> {
            if (runs.test(node) && lacking.decrementAndGet() == 0) {
              filled.complete(true);
            }
            if (unanswered.decrementAndGet() == 0) {
              filled.complete(false);
            }
          });
    }
    return asked > 0 && filled.join();
  }

  @Override
  public void close() {
    closed = true;
  }
}
