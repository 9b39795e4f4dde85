package turntable.blob;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.Placement.Group;
import turntable.blob.Placement.Node;
import turntable.catalog.api.Catalog;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/**
 * Replaces lost nodes that held a large part of all copies. It does so only if the others, with any
 * that run and hold nothing, can keep three copies in as many zones as before. One thread uses it.
 */
public final class Spares {
  private static final Logger LOG = LoggerFactory.getLogger(Spares.class);

  private static final int SINCE_VERSION = 7;

  /** A node adds up the sizes of all its files. */
  private static final Duration WAIT = Duration.ofMinutes(1);

  /** The copies may fill half of what a node has free. */
  private static final int SLACK = 2;

  /** Between two tries that fail. */
  private static final Duration REST = Duration.ofMinutes(5);

  private final Catalog catalog;
  private final Nodes nodes;
  private final PlacementEntry entry;
  private Deadline nextTry = Deadline.after(Duration.ZERO);

  public Spares(Transport transport, Catalog catalog) {
    this.catalog = catalog;
    nodes = new Nodes(transport, catalog);
    entry = new PlacementEntry(catalog);
  }

  /** Repair then moves the copies, over its next rounds. */
  public void replace(List<String> lost) {
    if (lost.isEmpty() || catalog.version() < SINCE_VERSION || !nextTry.passed()) {
      return;
    }
    PlacementEntry.Found found = entry.require();
    Placement before = found.placement();
    List<Node> dead = staying(before).stream().filter(node -> lost.contains(node.name())).toList();
    if (dead.isEmpty()) {
      return;
    }
    Placement after = before;
    for (Node node : dead) {
      after = after.with(new Node(node.name(), node.zone(), node.address(), true));
    }
    List<Node> idle = idleNodes(before, dead);
    while (!isAsSafe(before, after)) {
      if (idle.isEmpty()) {
        nextTry = Deadline.after(REST);
        LOG.warn("No blob node can take the place of {}; start it again, or add one", lost);
        return;
      }
      after = after.with(idle.removeFirst());
    }
    if (entry.replace(found, new Placement(before.version() + 1, after.nodes(), after.groups()))) {
      LOG.warn(
          "Blob nodes {} have been down for too long, and their files go to {}",
          lost,
          staying(after).stream().map(Node::name).toList());
    }
  }

  /** Those in a dead node's zone come first. One at a listed address may be that node's disk. */
  private List<Node> idleNodes(Placement map, List<Node> dead) {
    Set<String> zones = dead.stream().map(Node::zone).collect(Collectors.toSet());
    return nodes.running().stream()
        .map(Node::of)
        .filter(node -> map.node(node.name()).isEmpty())
        .filter(node -> map.nodes().stream().noneMatch(in -> in.address().equals(node.address())))
        .sorted(Comparator.comparing(node -> !zones.contains(node.zone())))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** With fewer zones, both copies of an acknowledged file could be in one. */
  private boolean isAsSafe(Placement before, Placement after) {
    return staying(after).size() >= Placement.COPIES
        && zonesOf(after) >= zonesOf(before)
        && hasRoom(after);
  }

  private static long zonesOf(Placement map) {
    return staying(map).stream().map(Node::zone).distinct().limit(Placement.COPIES).count();
  }

  /** Names hash to groups, so all groups are taken to be of one size. */
  private boolean hasRoom(Placement map) {
    List<String> staying = staying(map).stream().map(Node::name).toList();
    Map<String, BlobProtocol.Space> spaces =
        nodes.ask(map, staying, BlobProtocol.SPACE, Method.NOTHING, WAIT);
    if (spaces.size() < staying.size()) {
      return false;
    }
    List<Group> groups = map.groups().stream().map(Group::atRest).toList();
    long copies =
        groups.stream()
            .flatMap(group -> group.members().stream())
            .filter(staying::contains)
            .count();
    double groupBytes =
        spaces.values().stream().mapToDouble(BlobProtocol.Space::heldBytes).sum()
            / Math.max(1, copies);
    Map<String, Long> taken =
        new Balancer(map.nodes(), groups)
            .step().stream()
                .map(Group::joining)
                .filter(Objects::nonNull)
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
    return spaces.entrySet().stream()
        .allMatch(node ->
            SLACK * groupBytes * taken.getOrDefault(node.getKey(), 0L)
                <= node.getValue().freeBytes());
  }

  private static List<Node> staying(Placement map) {
    return map.nodes().stream().filter(node -> !node.leaving()).toList();
  }
}
