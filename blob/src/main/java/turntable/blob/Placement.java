package turntable.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.net.Address;

/** Which nodes hold which objects. Names hash to a fixed number of groups. */
record Placement(long version, List<Node> nodes, List<Group> groups) {
  /** Enough to spread over a hundred nodes, and few enough to compare in one message. */
  static final int GROUPS = 256;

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
    return new Placement(
        1,
        nodes,
        IntStream.range(0, GROUPS)
            .mapToObj(group -> new Group(choose(nodes, group), null, null))
            .toList());
  }

  static int groupOf(String name) {
    return Math.floorMod(BlobProtocol.checksum(name.getBytes(UTF_8)), GROUPS);
  }

  Group groupFor(String name) {
    return groups.get(groupOf(name));
  }

  List<String> names() {
    return nodes.stream().map(Node::name).toList();
  }

  Optional<Node> node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  /** The next version, with this node in place of any of its name. */
  Placement with(Node node) {
    return new Placement(
        version + 1,
        Stream.concat(
                nodes.stream().filter(other -> !other.name().equals(node.name())), Stream.of(node))
            .toList(),
        groups);
  }

  /**
   * The next version, in which the moves of the {@code complete} groups have ended and each group
   * at rest takes a step toward where it belongs. Empty if nothing would change.
   */
  Optional<Placement> advance(IntPredicate complete) {
    List<Group> next = new ArrayList<>();
    for (int i = 0; i < GROUPS; i++) {
      Group group = groups.get(i);
      next.add(
          group.isMoving() && !complete.test(i) ? group : step(group.members(), choose(nodes, i)));
    }
    Set<String> used =
        next.stream().flatMap(group -> group.holders().stream()).collect(Collectors.toSet());
    List<Node> kept =
        nodes.stream().filter(node -> !node.leaving() || used.contains(node.name())).toList();
    return next.equals(groups) && kept.equals(nodes)
        ? Optional.empty()
        : Optional.of(new Placement(version + 1, kept, next));
  }

  private Group step(List<String> members, List<String> wanted) {
    String joining =
        wanted.stream().filter(name -> !members.contains(name)).findFirst().orElse(null);
    // A node that is being removed goes first, since it may be dead and hold up every other step.
    String draining =
        members.size() < wanted.size()
            ? null
            : members.stream()
                .filter(name -> !wanted.contains(name))
                .max(Comparator.comparing(name -> node(name).orElseThrow().leaving()))
                .orElse(null);
    return new Group(
        Stream.concat(
                members.stream().filter(name -> !name.equals(draining)), Stream.ofNullable(joining))
            .toList(),
        joining,
        draining);
  }

  /**
   * Ranks the nodes by a hash, so that few groups move when one comes or goes, and takes new zones
   * first.
   */
  private static List<String> choose(List<Node> nodes, int group) {
    List<Node> ranked =
        nodes.stream()
            .filter(node -> !node.leaving())
            .sorted(
                Comparator.comparingLong((Node node) ->
                        HashCommon.murmurHash3(((long) group << 32) + node.name().hashCode()))
                    .thenComparing(Node::name))
            .toList();
    Set<String> zones = new HashSet<>();
    List<Node> spread = ranked.stream().filter(node -> zones.add(node.zone())).toList();
    return Stream.concat(spread.stream(), ranked.stream())
        .map(Node::name)
        .distinct()
        .limit(COPIES)
        .toList();
  }
}
