package turntable.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Deadline;

/** Checks that the catalog would serve again once a member that is to stop has been started. */
public final class MemberStop {
  /** By then the leader has taken out a member whose process has just ended. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private static final Duration PAUSE = Duration.ofMillis(200);

  private MemberStop() {}

  /** Throws if it would not. {@code report} is told if nothing is served meanwhile. */
  public static void check(LocalCluster cluster, NodeDescription node, Consumer<String> report)
      throws IOException {
    if (node.memberRole() != Member.Role.CATALOG || cluster.process(node).isEmpty()) {
      return;
    }
    CatalogStatus status = cluster.catalogStatus();
    for (Deadline patience = Deadline.after(MAX_WAIT);
        !status.awaitedAfterRestartOf(node.address()).isEmpty();
        status = cluster.catalogStatus()) {
      if (patience.passed()) {
        String missing =
            namesOf(status.awaitedAfterRestartOf(node.address()), cluster.description());
        throw new IllegalStateException(
            "if "
                + node.name()
                + " stopped, the catalog would serve nobody, even after its start, until "
                + missing
                + " came back too; first start, repair or remove "
                + missing
                + ", or insist with --force");
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    if (status.dependsOn(node.address())) {
      report.accept("The cluster serves nobody until " + node.name() + " is started again.");
    }
  }

  private static String namesOf(List<Address> members, ClusterDescription cluster) {
    return members.stream()
        .map(member ->
            cluster.nodes().stream()
                .filter(node -> node.address().equals(member))
                .map(NodeDescription::name)
                .findFirst()
                .orElse(member.toString()))
        .collect(Collectors.joining(" and "));
  }
}
