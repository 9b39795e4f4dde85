package turntable.bench.faults.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event.Turn;

/** Looks for an order of the committed turns in which each would have read what it did. */
final class Dependencies {
  private record Value(int counter, long value) {}

  private static final class Node {
    final Turn turn;
    final Set<Node> earlier = new HashSet<>();
    final List<Node> later = new ArrayList<>();

    Node(Turn turn) {
      this.turn = turn;
    }
  }

  private Dependencies() {}

  /** {@code taken} has the ids that were stored after the run. */
  static void check(List<Turn> turns, Set<Long> taken, Verdict verdict) {
    turns.forEach(turn -> checkOutcome(turn, taken.contains(turn.id()), verdict));
    List<Node> nodes =
        turns.stream()
            .filter(turn -> taken.contains(turn.id()) || turn.call().outcome() == Call.Outcome.DONE)
            .map(Node::new)
            .toList();
    Map<Value, Node> writers = new HashMap<>();
    for (Node node : nodes) {
      Long from = node.turn.seen().get(node.turn.raised());
      Node rival = from == null ? null : writers.put(new Value(node.turn.raised(), from + 1), node);
      if (rival != null) {
        verdict.add(Promise.SERIAL, "both raised one value: " + rival.turn + ", " + node.turn);
      }
    }
    for (Node node : nodes) {
      node.turn
          .seen()
          .forEach((counter, value) -> {
            Node writer = writers.get(new Value(counter, value));
            if (writer == null && value != 0) {
              verdict.add(Promise.SERIAL, "saw a value that nobody committed: " + node.turn);
            }
            order(writer, node);
            order(node, writers.get(new Value(counter, value + 1)));
          });
    }
    List<Turn> cycle = cycleAmong(nodes);
    if (!cycle.isEmpty()) {
      verdict.add(Promise.SERIAL, "each must come after the next: " + cycle);
    }
  }

  /** Whether it is a writer that was refused for a value which another had raised by then. */
  static boolean explainRefusal(Turn refused, List<Turn> turns) {
    Call call = refused.call();
    return call.state().equals("40001")
        && call.message().contains("read/write dependencies")
        && !call.message().contains("After a failure")
        && refused.raised() != Turn.NONE
        && turns.stream().anyMatch(rival -> overtook(rival, refused));
  }

  private static boolean overtook(Turn rival, Turn reader) {
    Long from = rival.seen().get(rival.raised());
    return from != null
        && from.equals(reader.seen().get(rival.raised()))
        && rival.call().outcome() != Call.Outcome.NO_EFFECT
        && rival.call().start() < reader.call().end();
  }

  private static void checkOutcome(Turn turn, boolean stored, Verdict verdict) {
    boolean writes = turn.notifies() || turn.raised() != Turn.NONE;
    if (writes && !stored && turn.call().outcome() == Call.Outcome.DONE) {
      verdict.add(Promise.DURABLE, turn.toString());
    } else if (stored && turn.call().outcome() == Call.Outcome.NO_EFFECT) {
      verdict.add(Promise.NO_EFFECT, turn.toString());
    }
  }

  private static void order(@Nullable Node first, @Nullable Node second) {
    if (first != null && second != null && !first.equals(second) && second.earlier.add(first)) {
      first.later.add(second);
    }
  }

  /** Takes away those that wait for no other. Each that is left then waits for one that is left. */
  private static List<Turn> cycleAmong(List<Node> nodes) {
    Deque<Node> free = new ArrayDeque<>(nodes);
    free.removeIf(node -> !node.earlier.isEmpty());
    for (Node node = free.poll(); node != null; node = free.poll()) {
      for (Node next : node.later) {
        next.earlier.remove(node);
        if (next.earlier.isEmpty()) {
          free.add(next);
        }
      }
    }
    return nodes.stream()
        .filter(node -> !node.earlier.isEmpty())
        .findFirst()
        .map(Dependencies::cycleBefore)
        .orElse(List.of());
  }

  private static List<Turn> cycleBefore(Node start) {
    Set<Node> path = new LinkedHashSet<>();
    Node node = start;
    while (path.add(node)) {
      node = node.earlier.iterator().next();
    }
    Node first = node;
    return path.stream().dropWhile(each -> !each.equals(first)).map(each -> each.turn).toList();
  }
}
