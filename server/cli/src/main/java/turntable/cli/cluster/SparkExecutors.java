package turntable.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import turntable.catalog.api.Member.Role;
import turntable.engine.run.BatchStart;
import turntable.engineapi.BatchProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Network;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.net.Versions;

/** Lets a command wait for Spark's executors, which start only once its nodes serve. */
record SparkExecutors(ClusterDirectory directory, ClusterDescription cluster) {
  /** A node that is silent for longer is not just busy. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(15);

  private static final Duration POLL = Duration.ofMillis(200);

  /** Returns once a job can run, or no executor can come because a node is away. */
  void awaitAfter(Collection<NodeDescription> started) throws IOException {
    if (started.stream().noneMatch(SparkNodes::isOne)) {
      return;
    }
    NodeDescription batchNode = cluster.withRole(Role.BATCH).getFirst();
    List<NodeDescription> workers = cluster.withRole(Role.SPARK_WORKER);
    if (batchNode.listens()
        && (workers.isEmpty() || workers.stream().anyMatch(NodeDescription::listens))) {
      try (Network network = new Network(null, directory.credentials())) {
        await(
            network, batchNode.address(), workers.stream().map(NodeDescription::address).toList());
      }
    }
  }

  private static void await(Transport transport, Address batchNode, List<Address> workers) {
    Deadline patience = Deadline.after(LONGEST_SILENCE);
    for (Deadline end = Deadline.after(BatchStart.SLOWEST); !end.passed(); ) {
      try {
        if (patience.passed()
            || Transport.await(
                transport.call(batchNode, BatchProtocol.STAFFED, Method.NOTHING, patience))) {
          return;
        }
        if (workers.isEmpty() || Versions.anyAnswers(transport, workers)) {
          patience = Deadline.after(LONGEST_SILENCE);
        }
      } catch (RpcException _) {
        // It is busy, away, or of an earlier release.
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    // The operator's own cluster may just have no room.
    if (!workers.isEmpty()) {
      throw new LocalCluster.PartlyUp(
          "the nodes are up, but an executor of Spark did not start in time;"
              + " its log is under work/ in its worker's data directory");
    }
  }
}
