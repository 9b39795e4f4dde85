package turntable.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.net.Address;

/** Which nodes hold which objects. Names hash to groups, whose number is a power of two. */
record Placement(long version, List<Node> nodes, List<Group> groups) {
  static final int LEAST_GROUPS = 256;

  /** The placement then takes about 120 kB, which every proxy and engine holds. */
  static final int MOST_GROUPS = 4_096;

  /**
   * With this many, shares are even to a few percent, and about a hundred nodes help to rebuild
   * one.
   */
  private static final int GROUPS_PER_NODE = 40;

  static final int COPIES = 3;

  /** A node that is {@code leaving} stays listed until no group has it. */
  record Node(String name, String zone, Address address, boolean leaving) {
    static Node of(Member member) {
      return new Node(member.name(), member.zone(), member.address(), false);
    }
  }

  /**
   * Puts go to the members. A group changes one node at a time.
   *
   * @param joining a member that may still lack older objects
   * @param draining a former member that is still read, until the others hold all that it has
   */
  record Group(List<String> members, @Nullable String joining, @Nullable String draining) {
    boolean isMoving() {
      return joining != null || draining != null;
    }

    Group atRest() {
      return new Group(members, null, null);
    }

    boolean canStoreOn(Predicate<String> usable) {
      return members.stream().filter(usable).count() >= acknowledgements();
    }

    int acknowledgements() {
      return acknowledgementsAmong(members);
    }

    /**
     * Whether every put that the group acknowledged, before its move or since, reached one of these
     * nodes.
     */
    boolean isCoveredBy(Collection<String> heard) {
      return Stream.of(members, holders().stream().filter(node -> !node.equals(joining)).toList())
          .allMatch(takers ->
              takers.stream().filter(node -> !heard.contains(node)).count()
                  < acknowledgementsAmong(takers));
    }

    private static int acknowledgementsAmong(List<String> takers) {
      return Math.min(2, takers.size());
    }

    List<String> holders() {
      return draining == null
          ? members
          : Stream.concat(members.stream(), Stream.of(draining)).toList();
    }
  }

  static Placement first(List<Member> founders) {
    List<Node> nodes = founders.stream().map(Node::of).toList();
    List<Group> groups =
        split(Collections.nCopies(LEAST_GROUPS, new Group(List.of(), null, null)), nodes.size());
    for (int copy = 0; copy < COPIES; copy++) {
      groups = new Balancer(nodes, groups).step().stream().map(Group::atRest).toList();
    }
    return new Placement(1, nodes, groups);
  }

  /**
   * Doubles the groups until there are enough. Each half stays where the whole was, so no object
   * moves.
   */
  private static List<Group> split(List<Group> groups, int nodes) {
    return groups.size() >= MOST_GROUPS || groups.size() * COPIES >= nodes * GROUPS_PER_NODE
        ? groups
        : split(Collections.nCopies(2, groups).stream().flatMap(List::stream).toList(), nodes);
  }

  static int groupOf(String name, int groups) {
    return Math.floorMod(BlobProtocol.checksum(name.getBytes(UTF_8)), groups);
  }

  Group groupFor(String name) {
    return groups.get(groupOf(name, groups.size()));
  }

  /** Whether every acknowledged put reached one of these nodes. */
  boolean isCoveredBy(Collection<String> heard) {
    return groups.stream().allMatch(group -> group.isCoveredBy(heard));
  }

  List<String> names() {
    return nodes.stream().map(Node::name).toList();
  }

  Optional<Node> node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  /** The next version, with this node in place of any of its name. */
  Placement with(Node node) {
    List<Node> all =
        Stream.concat(
                nodes.stream().filter(other -> !other.name().equals(node.name())), Stream.of(node))
            .toList();
    return new Placement(version + 1, all, split(groups, all.size()));
  }

  /** The next version, with the zones that these nodes have now. Empty if none has changed. */
  Optional<Placement> withZonesOf(List<Member> members) {
    Map<String, String> zones = zonesWith(members);
    List<Node> next =
        nodes.stream()
            .map(node ->
                new Node(
                    node.name(),
                    zones.getOrDefault(node.name(), node.zone()),
                    node.address(),
                    node.leaving()))
            .toList();
    return next.equals(nodes)
        ? Optional.empty()
        : Optional.of(new Placement(version + 1, next, groups));
  }

  /**
   * How many groups are in fewer zones than they could be, by the zones that these nodes have. A
   * member that is joining does not count yet.
   */
  int narrowGroups(List<Member> members) {
    Map<String, String> zones = zonesWith(members);
    long possible =
        nodes.stream()
            .filter(node -> !node.leaving())
            .map(node -> zones.get(node.name()))
            .distinct()
            .limit(COPIES)
            .count();
    return (int)
        groups.stream()
            .filter(group ->
                group.holders().stream()
                        .filter(node -> !node.equals(group.joining()))
                        .map(zones::get)
                        .distinct()
                        .count()
                    < possible)
            .count();
  }

  private Map<String, String> zonesWith(List<Member> members) {
    Map<String, String> zones = new HashMap<>();
    nodes.forEach(node -> zones.put(node.name(), node.zone()));
    members.forEach(member -> zones.put(member.name(), member.zone()));
    return zones;
  }

  /**
   * The next version, in which the moves of the {@code complete} groups have ended and each group
   * at rest takes a step toward where it belongs. Empty if nothing would change.
   */
  Optional<Placement> advance(IntPredicate complete) {
    List<Group> next =
        new Balancer(
                nodes,
                IntStream.range(0, groups.size())
                    .mapToObj(i -> complete.test(i) ? groups.get(i).atRest() : groups.get(i))
                    .toList())
            .step();
    Set<String> used =
        next.stream().flatMap(group -> group.holders().stream()).collect(Collectors.toSet());
    List<Node> kept =
        nodes.stream().filter(node -> !node.leaving() || used.contains(node.name())).toList();
    return next.equals(groups) && kept.equals(nodes)
        ? Optional.empty()
        : Optional.of(new Placement(version + 1, kept, next));
  }
}
