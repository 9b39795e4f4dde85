package turntable.blob;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.blob.Placement.Group;
import turntable.blob.Placement.Node;

/**
 * Chooses the next step of each group that is at rest. It starts from where the groups are, so
 * nothing moves without a reason: a missing or leaving member, a zone that is not used, or an
 * uneven share.
 */
final class Balancer {
  private final Map<String, Node> nodes;
  private final List<Node> staying;
  private final List<Group> groups;
  private final Map<String, Integer> shares = new HashMap<>();
  private final int copies;
  private final long zones;

  Balancer(List<Node> nodes, List<Group> groups) {
    this.nodes = nodes.stream().collect(Collectors.toMap(Node::name, node -> node));
    this.groups = new ArrayList<>(groups);
    staying =
        nodes.stream()
            .filter(node -> !node.leaving())
            .sorted(Comparator.comparing(Node::name))
            .toList();
    copies = Math.min(Placement.COPIES, staying.size());
    zones = Math.min(copies, staying.stream().map(Node::zone).distinct().count());
    groups.forEach(
        group -> group.members().forEach(member -> shares.merge(member, 1, Integer::sum)));
  }

  List<Group> step() {
    Map<String, Deque<Integer>> resting = new HashMap<>();
    for (int number = 0; number < groups.size(); number++) {
      if (!groups.get(number).isMoving() && !mend(number)) {
        for (String member : groups.get(number).members()) {
          resting.computeIfAbsent(member, _ -> new ArrayDeque<>()).add(number);
        }
      }
    }
    // The fullest node gives first, so that no node has to take back what it gave.
    Queue<String> givers =
        new PriorityQueue<>(
            Comparator.comparingInt(this::share)
                .reversed()
                .thenComparing(Comparator.naturalOrder()));
    givers.addAll(resting.keySet());
    int least = staying.stream().mapToInt(node -> share(node.name())).min().orElse(0);

    for (String giver = givers.poll();
        giver != null && share(giver) > least + 1;
        giver = givers.poll()) {
      if (give(giver, requireNonNull(resting.get(giver)), givers)) {
        givers.add(giver);
      }
    }
    return groups;
  }

  private boolean mend(int number) {
    List<String> members = groups.get(number).members();
    // A node that is being removed goes first, since it may be dead and hold up every other step.
    String out = members.stream().filter(member -> node(member).leaving()).findFirst().orElse(null);
    if (out == null && members.size() >= copies) {
      if (zonesOf(members).size() >= zones) {
        return false;
      }
      out =
          members.stream()
              .filter(member -> zonesOf(without(members, member)).contains(node(member).zone()))
              .max(Comparator.comparingInt(this::share))
              .orElseThrow();
    }
    move(number, out, best(number, without(members, out)));
    return true;
  }

  private boolean give(String giver, Deque<Integer> own, Queue<String> givers) {
    for (Integer number = own.poll(); number != null; number = own.poll()) {
      if (groups.get(number).isMoving()) {
        continue;
      }
      String taker = best(number, without(groups.get(number).members(), giver));
      if (taker != null && share(taker) + 1 < share(giver)) {
        // Its place in the queue would be wrong, and it can give in the next step.
        givers.remove(taker);
        move(number, giver, taker);
        return true;
      }
    }
    return false;
  }

  /**
   * A node in a new zone, then one with the least share. A hash settles ties, so that each node
   * shares groups with many others.
   */
  private @Nullable String best(int number, List<String> others) {
    Set<String> used = zonesOf(others);
    return staying.stream()
        .filter(node -> !others.contains(node.name()))
        .min(
            Comparator.comparing((Node node) -> used.contains(node.zone()))
                .thenComparingInt(node -> share(node.name()))
                .thenComparingLong(node ->
                    HashCommon.murmurHash3(
                        ((long) number << Integer.SIZE) + node.name().hashCode())))
        .map(Node::name)
        .orElse(null);
  }

  private void move(int number, @Nullable String out, @Nullable String in) {
    groups.set(
        number,
        new Group(
            Stream.concat(
                    without(groups.get(number).members(), out).stream(), Stream.ofNullable(in))
                .toList(),
            in,
            out));
    if (out != null) {
      shares.merge(out, -1, Integer::sum);
    }
    if (in != null) {
      shares.merge(in, 1, Integer::sum);
    }
  }

  private static List<String> without(List<String> members, @Nullable String name) {
    return members.stream().filter(member -> !member.equals(name)).toList();
  }

  private Set<String> zonesOf(List<String> names) {
    return names.stream().map(name -> node(name).zone()).collect(Collectors.toSet());
  }

  private Node node(String name) {
    return requireNonNull(nodes.get(name));
  }

  private int share(String name) {
    return shares.getOrDefault(name, 0);
  }
}
