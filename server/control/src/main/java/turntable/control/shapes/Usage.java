package turntable.control.shapes;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import turntable.controlapi.ControlProtocol.Use;
import turntable.controlapi.KnownShape;
import turntable.controlapi.Runs;

/** Who runs the shapes that have not passed, and since when each table has had traffic. */
final class Usage {
  /** An application may put a process id in its name. Past this, some share a row. */
  private static final int MAX_ROWS_PER_SHAPE = 32;

  /** With many shapes, each keeps fewer. */
  private static final int MAX_ROWS = 50_000;

  /** The usage as it is saved. */
  record Contents(List<Runs> runs, List<FirstUse> firstUses, List<Long> dismissed) {
    /** Up to format 3 a dismissal named a shape, and covered all its rows. */
    Contents dismissingRows() {
      Set<Long> ids = new HashSet<>(dismissed);
      ids.addAll(runs.stream().filter(row -> ids.contains(row.shape())).map(Runs::id).toList());
      return new Contents(runs, firstUses, List.copyOf(ids));
    }
  }

  record FirstUse(long tableId, long atMillis) {}

  /** By shape, and then by id. */
  private final Map<Long, Map<Long, Runs>> runs = new HashMap<>();

  /** The part of those that no archive has yet. */
  private final Map<Long, Map<Long, Runs>> unsaved = new HashMap<>();

  private final Map<Long, Long> firstUses = new HashMap<>();

  /** The ids of rows. A shape that has no row goes by its own key. */
  private final Set<Long> dismissed = new HashSet<>();

  private long changes;

  /** Returns the shapes for which more is listed than before. */
  synchronized Set<Long> observe(List<Use> uses, List<Runs> seen) {
    long nowMillis = System.currentTimeMillis();
    uses.forEach(use -> {
      for (long table : use.tableIds()) {
        firstUses.putIfAbsent(table, nowMillis);
      }
    });
    Set<Long> grown = new HashSet<>();
    for (Runs more : seen) {
      if (dismissed.remove(more.id())
          || !(isListed(more) || Crowding.sharedRowsFor(more).anyMatch(this::isListed))) {
        grown.add(more.shape());
      }
      add(runs, more, Runs::plus);
      add(unsaved, more, Runs::plus);
      changes++;
    }
    return grown;
  }

  private boolean isListed(Runs row) {
    long id = row.id();
    return runs.getOrDefault(row.shape(), Map.of()).containsKey(id) && !dismissed.contains(id);
  }

  private void add(Map<Long, Map<Long, Runs>> to, Runs more, BinaryOperator<Runs> merge) {
    Map<Long, Runs> rows = to.computeIfAbsent(more.shape(), _ -> new HashMap<>());
    rows.merge(more.id(), more, merge);
    while (rows.size() > Math.clamp(MAX_ROWS / to.size(), 2, MAX_ROWS_PER_SHAPE)) {
      Crowding crowding = Crowding.among(rows.values());
      rows.remove(crowding.row().id());
      if (!dismissed.contains(crowding.row().id())) {
        rows.merge(crowding.shared().id(), crowding.shared(), Runs::plus);
        dismissed.remove(crowding.shared().id());
      }
    }
  }

  synchronized boolean hasRow(long id) {
    return runs.values().stream().anyMatch(rows -> rows.containsKey(id));
  }

  synchronized void dismiss(long id) {
    dismissed.add(id);
    changes++;
  }

  synchronized Senders sendersOf(KnownShape shape) {
    List<Runs> listed = new ArrayList<>();
    List<Runs> retired = new ArrayList<>();
    runs.getOrDefault(shape.key(), Map.of())
        .forEach((id, row) -> (dismissed.contains(id) ? retired : listed).add(row));
    return new Senders(
        shape,
        listed,
        retired,
        listed.isEmpty() && (!retired.isEmpty() || dismissed.contains(shape.key())));
  }

  synchronized long firstUseOf(long table) {
    return firstUses.getOrDefault(table, 0L);
  }

  synchronized long changes() {
    return changes;
  }

  /** Forgets what no longer has a shape in the registry, and returns what the registry holds. */
  synchronized ShapeRegistry.Contents keepOnly(ShapeRegistry registry) {
    ShapeRegistry.Contents known = registry.contents();
    Set<Long> ids = known.keys();
    runs.keySet().retainAll(ids);
    unsaved.keySet().retainAll(ids);
    runs.values().forEach(rows -> ids.addAll(rows.keySet()));
    dismissed.retainAll(ids);
    firstUses.keySet().retainAll(known.tables());
    return known;
  }

  /** The part that concerns these shapes. */
  synchronized Contents takeForSaving(ShapeRegistry.Contents known) {
    Set<Long> shapes = known.keys();
    unsaved.keySet().removeAll(shapes);
    return new Contents(
        shapes.stream()
            .flatMap(shape -> runs.getOrDefault(shape, Map.of()).values().stream())
            .toList(),
        known.tables().stream()
            .filter(firstUses::containsKey)
            .map(table -> new FirstUse(table, firstUseOf(table)))
            .toList(),
        List.copyOf(dismissed));
  }

  /**
   * Goes on from all that is saved, and what has been reported since the last save. The rest of
   * what it knew is in there, or was overtaken while another controller worked.
   */
  synchronized void restore(List<Contents> archives) {
    runs.clear();
    dismissed.clear();
    Map<Long, Runs> newest = new HashMap<>();
    for (Contents saved : archives) {
      // Archives that lie side by side come of one ancestor.
      saved
          .runs()
          .forEach(row ->
              newest.merge(
                  row.id(), row, BinaryOperator.maxBy(Comparator.comparingLong(Runs::count))));
      saved.firstUses().forEach(use -> firstUses.merge(use.tableId(), use.atMillis(), Math::min));
    }
    unsaved.values().forEach(rows -> rows.forEach((id, row) -> newest.merge(id, row, Runs::plus)));
    // A dismissal covers only the runs that its controller knew of.
    for (Contents saved : archives) {
      Map<Long, Long> covered =
          saved.runs().stream().collect(Collectors.toMap(Runs::id, Runs::count));
      saved.dismissed().stream()
          .filter(id ->
              !newest.containsKey(id) || covered.getOrDefault(id, 0L) >= newest.get(id).count())
          .forEach(dismissed::add);
    }
    newest.values().forEach(row -> add(runs, row, Runs::plus));
  }
}
