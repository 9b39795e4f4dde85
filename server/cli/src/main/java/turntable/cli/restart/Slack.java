package turntable.cli.restart;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.Member;
import turntable.catalog.client.SoundMembers;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.NodeDescription;
import turntable.cli.cluster.NodeLauncher;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Transport;

/** Tells whether the cluster can spare a node for a moment. */
record Slack(ClusterDescription cluster, CatalogClient catalog, Consumer<String> report) {
  /** Long enough for a restart on another machine to bring its node back. */
  private static final Duration MAX_WAIT = Duration.ofMinutes(1);

  private static final Duration STATUS_WAIT = Duration.ofSeconds(5);
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration WORTH_TELLING = Duration.ofSeconds(2);

  /** A node that shares its machine starts with this part of its heap at most. */
  private static final int FIRST_PART_OF_HEAP = 3;

  @Nullable Address leader() {
    return status().leader();
  }

  private CatalogStatus status() {
    return Transport.await(catalog.status(Deadline.after(STATUS_WAIT)));
  }

  /** Throws if some of the node's peers stay away, and are needed. */
  void awaitFor(NodeDescription node) {
    Deadline patience = Deadline.after(MAX_WAIT);
    Deadline tell = Deadline.after(WORTH_TELLING);
    for (List<String> missed = missedPeers(node); !missed.isEmpty(); missed = missedPeers(node)) {
      String why =
          node.name()
              + " cannot stop until "
              + String.join(" and ", missed)
              + (missed.size() == 1 ? " is" : " are")
              + " up";
      if (patience.passed()) {
        throw new IllegalStateException(why);
      }
      if (tell.passed()) {
        report.accept(why + ".");
        tell = patience;
      }
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
  }

  private List<String> missedPeers(NodeDescription node) {
    if (node.memberRole() == Member.Role.CATALOG && peers(node).findAny().isPresent()) {
      int members = Math.max(status().members().size(), 1);
      List<Address> sound = SoundMembers.of(catalog);
      return sound.stream().filter(member -> !member.equals(node.address())).count() > members / 2
          ? List.of()
          : peers(node)
              .filter(peer -> !sound.contains(peer.address()))
              .map(NodeDescription::name)
              .toList();
    }
    List<String> present = catalog.fleet().members().stream().map(Member::name).toList();
    // A file's copies are in different zones.
    return node.memberRole() != Member.Role.BLOB
        ? List.of()
        : peers(node)
            .filter(peer -> peer.zone() == null || !peer.zone().equals(node.zone()))
            .map(NodeDescription::name)
            .filter(name -> !present.contains(name))
            .toList();
  }

  private Stream<NodeDescription> peers(NodeDescription node) {
    return cluster.withRole(node.memberRole()).stream().filter(peer -> !peer.equals(node));
  }

  /** Whether their machine has room for a second process of each of these nodes. */
  boolean hasMemoryToDouble(List<NodeDescription> nodes) {
    boolean alone =
        cluster.nodes().stream()
                .filter(node -> node.machine().equals(nodes.getFirst().machine()))
                .count()
            == 1;
    return NodeLauncher.availableMb() > neededMb(nodes, alone);
  }

  /** A proxy cannot stop first, so it makes do with a part of its heap even where it is alone. */
  static long neededMb(List<NodeDescription> nodes, boolean alone) {
    boolean whole = alone && nodes.getFirst().memberRole() != Member.Role.PROXY;
    return nodes.stream().mapToLong(NodeDescription::memoryMb).sum()
        / (whole ? 1 : FIRST_PART_OF_HEAP);
  }
}
