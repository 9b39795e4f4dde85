package turntable.cli.cluster;

import java.util.Comparator;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.catalog.api.Member;

/**
 * The ports on which a node may listen. A proxy or an engine node that starts beside the process
 * that it replaces cannot have that one's port, so it has spare ones. Each node has its own, or a
 * late request for one could reach another.
 */
public final class SparePorts {
  /** Bounds how many replaced processes of a node can still be finishing their work. */
  private static final int EACH = 4;

  /** A local cluster's first node has the fourth of the cluster's hundred ports. */
  private static final int LAST_AFTER_FIRST = 96;

  /** Ports left free for nodes that are added later. */
  private static final int GAP = 16;

  private SparePorts() {}

  /**
   * Whether a second process of the node can run beside the first. An engine node can do without,
   * so nobody has to forward further ports for it.
   */
  static boolean allowOverlap(NodeDescription node) {
    return node.memberRole() == Member.Role.PROXY
        || (Set.of(Member.Role.ENGINE_A, Member.Role.ENGINE_B).contains(node.memberRole())
            && !node.isForwarded());
  }

  /** The node as described, and then on each of its spare ports. */
  static List<NodeDescription> of(NodeDescription node, ClusterDescription cluster) {
    if (!allowOverlap(node)) {
      return List.of(node);
    }
    List<NodeDescription> here = onMachineOf(node, cluster);
    List<NodeDescription> sharers =
        here.stream()
            .filter(SparePorts::allowOverlap)
            .sorted(Comparator.comparing(NodeDescription::isForwarded))
            .toList();
    IntSummaryStatistics ports = here.stream().mapToInt(NodeDescription::port).summaryStatistics();
    int last =
        Math.min(
            65_535,
            Math.max(
                ports.getMin() + LAST_AFTER_FIRST, ports.getMax() + GAP + EACH * sharers.size()));
    Set<Integer> taken = new HashSet<>(cluster.portsWith(here));
    here.forEach(each -> taken.add(each.address().port()));
    int first = last + 1 - EACH * (sharers.indexOf(node) + 1);
    return Stream.concat(
            Stream.of(node),
            IntStream.range(first, first + EACH)
                .filter(port -> !taken.contains(port))
                .mapToObj(node::onPort))
        .toList();
  }

  /** Those of the hundred ports of this node's machine that no node will want. */
  public static List<Integer> leftOver(NodeDescription node, ClusterDescription cluster) {
    List<NodeDescription> here = onMachineOf(node, cluster);
    IntSummaryStatistics ports = here.stream().mapToInt(NodeDescription::port).summaryStatistics();
    // Nodes with different addresses may still share a machine.
    Set<Integer> taken = new HashSet<>(cluster.portsWith(cluster.nodes()));
    Stream.concat(
            cluster.nodes().stream(), here.stream().flatMap(each -> of(each, cluster).stream()))
        .forEach(each -> taken.add(each.address().port()));
    return IntStream.rangeClosed(
            ports.getMax() + GAP + 1, Math.min(65_535, ports.getMin() + LAST_AFTER_FIRST))
        .filter(port -> !taken.contains(port))
        .boxed()
        .toList();
  }

  private static List<NodeDescription> onMachineOf(
      NodeDescription node, ClusterDescription cluster) {
    return cluster.nodes().stream().filter(each -> each.machine().equals(node.machine())).toList();
  }
}
