package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * What transactions read from lists that only grow, and what they added. It looks for a cycle among
 * the committed ones, and knows nothing of how the cluster orders them.
 */
final class SerialHistory {
  enum End {
    COMMITTED,
    REFUSED,
    UNKNOWN
  }

  /** A list that has no row reads as empty. */
  record Read(int list, List<Integer> items) {}

  /** It adds its id to lists. */
  static final class Attempt {
    final int id;
    final List<Read> reads = new ArrayList<>();
    final Set<Integer> added = new TreeSet<>();
    End end = End.UNKNOWN;

    private Attempt(int id) {
      this.id = id;
    }
  }

  private final List<Attempt> attempts = new ArrayList<>();

  Attempt begin() {
    attempts.add(new Attempt(attempts.size()));
    return attempts.getLast();
  }

  /** What is wrong, given each list in the end. */
  List<String> judge(Map<Integer, List<Integer>> lists) {
    List<String> wrong = new ArrayList<>();
    Map<Integer, Set<Integer>> later = new TreeMap<>();
    BiConsumer<Integer, Integer> order =
        (first, second) -> {
          if (!first.equals(second)) {
            later.computeIfAbsent(first, _ -> new TreeSet<>()).add(second);
          }
        };
    for (List<Integer> items : lists.values()) {
      for (int i = 1; i < items.size(); i++) {
        order.accept(items.get(i - 1), items.get(i));
      }
    }
    for (Attempt attempt : attempts) {
      long found =
          lists.values().stream().flatMap(List::stream).filter(id -> id == attempt.id).count();
      boolean committed = attempt.end == End.COMMITTED || (attempt.end == End.UNKNOWN && found > 0);
      if (found != (committed ? attempt.added.size() : 0)) {
        wrong.add(attempt.id + " is " + attempt.end + " and has " + found + " of its writes");
      }
      for (Read read : committed ? attempt.reads : List.<Read>of()) {
        List<Integer> all = lists.get(read.list());
        int seen = read.items().size();
        if (seen > all.size() || !all.subList(0, seen).equals(read.items())) {
          wrong.add(attempt.id + " made " + read + " of " + all);
          continue;
        }
        if (seen > 0) {
          order.accept(all.get(seen - 1), attempt.id);
        }
        if (seen < all.size()) {
          order.accept(attempt.id, all.get(seen));
        }
      }
    }
    while (later.values().removeIf(next -> next.stream().noneMatch(later::containsKey))) {
      // Whatever stays leads into a cycle.
    }
    if (!later.isEmpty()) {
      wrong.add("no serial order: " + cycleIn(later));
    }
    return wrong;
  }

  private static List<Integer> cycleIn(Map<Integer, Set<Integer>> later) {
    List<Integer> path = new ArrayList<>();
    int at = later.keySet().iterator().next();
    while (!path.contains(at)) {
      path.add(at);
      at = later.get(at).stream().filter(later::containsKey).findFirst().orElseThrow();
    }
    return path.subList(path.indexOf(at), path.size());
  }
}
