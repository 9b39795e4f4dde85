package turntable.cli.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Member;
import turntable.cli.cluster.BackupPlaces;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.NodeDescription;
import turntable.controlapi.ContinuousBackup;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/** Stops this machine's nodes, and lets a continuous backup take their last commits. */
public record Shutdown(LocalCluster cluster, Consumer<String> report) {
  /** The commits stay in the cluster, so a first copy of hours need not be waited for. */
  private static final Duration MAX_COPYING = Duration.ofMinutes(2);

  /** A cluster is often stopped because its catalog does not answer. */
  private static final Duration MAX_ASKING = Duration.ofSeconds(5);

  /** Throws, once the nodes are down, if the backup may lack a commit. */
  public void run() throws IOException {
    Optional<String> trouble = Optional.empty();
    try {
      if (cluster.runsAnyNode() && cluster.withCatalog(this::isBackedUp)) {
        cluster.stopProxies(report);
        trouble = cluster.withCatalog(this::copyLastCommits);
      }
    } finally {
      cluster.down(report);
    }
    if (trouble.isPresent()) {
      throw new IllegalStateException(
          "this machine's nodes are down, but the continuous backup may lack the last commits: %s. Keep the cluster's directory until it has run again"
              .formatted(trouble.get()));
    }
  }

  private boolean isBackedUp(Transport transport, CatalogClient catalog) {
    try {
      return ContinuousBackup.stored(catalog, Deadline.after(MAX_ASKING)).isPresent();
    } catch (RpcException _) {
      List<NodeDescription> controllers = cluster.description().withRole(Member.Role.CONTROLLER);
      return new BackupPlaces(cluster.directory()).hasNotedOrder()
          || controllers.stream().anyMatch(each -> ships(transport, each));
    }
  }

  private static boolean ships(Transport transport, NodeDescription controller) {
    try {
      Deadline deadline = Deadline.after(TimeLimits.SILENCE);
      return BackupWatch.progressOf(transport, controller.address(), deadline).orderedAt() != 0;
    } catch (RpcException _) {
      return false;
    }
  }

  private Optional<String> copyLastCommits(Transport transport, CatalogClient catalog) {
    try {
      Entry order =
          ContinuousBackup.stored(catalog, Deadline.after(TimeLimits.STATEMENT)).orElse(null);
      if (order != null) {
        var _ =
            new BackupWatch(transport, catalog, order.definedAt())
                .awaitLastCommits(MAX_COPYING, report);
      }
      return Optional.empty();
    } catch (BackupWatch.HeldUp | RpcException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }
}
