package turntable.bench.faults.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import turntable.bench.faults.history.Event.Commit;
import turntable.bench.faults.history.Event.Flip;
import turntable.bench.faults.history.Event.Route;

/** Checks each table's own account of its commits. */
final class Epochs {
  private Epochs() {}

  /** {@code commits} are in version order within each table. */
  static void check(List<Commit> commits, List<Flip> flips, Verdict verdict) {
    Map<String, Route> heads = new HashMap<>();
    Set<Route> routes = new HashSet<>();
    Map<String, Long> oldest = new HashMap<>();
    for (Commit commit : commits) {
      Route route = commit.route();
      Route before = heads.put(route.table(), route);
      routes.add(route);
      oldest.putIfAbsent(route.table(), route.version());
      if (before == null) {
        continue;
      }
      boolean entitled =
          commit.operation().equals("route")
              ? route.epoch() > before.epoch()
              : route.epoch() == before.epoch() && route.engine().equals(before.engine());
      if (!entitled || route.version() != before.version() + 1) {
        verdict.add(Promise.FENCED, commit + " follows " + before);
      }
    }
    for (Flip flip : flips) {
      // Version 0 is no commit, and versions past their retention are not listed.
      flip.routes().stream()
          .filter(route ->
              route.version() >= oldest.getOrDefault(route.table(), 1L) && !routes.contains(route))
          .forEach(route ->
              verdict.add(
                  Promise.FENCED,
                  "a client saw " + route + ", which is not in the table's history"));
    }
  }
}
