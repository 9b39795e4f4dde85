package turntable.control;

import static java.util.Comparator.comparingLong;
import static java.util.function.BinaryOperator.maxBy;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import turntable.controlapi.Caller;
import turntable.controlapi.ControlProtocol.Calls;
import turntable.controlapi.ControlProtocol.Use;

/** Who runs the shapes that have not passed, and since when each table has had traffic. */
final class Usage {
  /** An application may put a process id in its name. Past this, the longest silent one goes. */
  private static final int MAX_CALLERS_PER_SHAPE = 32;

  /** With many shapes, each keeps fewer. */
  private static final int MAX_CALLERS = 50_000;

  /** The usage as it is saved. */
  record Contents(List<Calls> calls, List<FirstUse> firstUses, List<Long> dismissed) {}

  record FirstUse(long tableId, long atMillis) {}

  private final Map<Long, Map<Caller, Calls>> calls = new HashMap<>();

  /** The part of those that no archive has yet. */
  private final Map<Long, Map<Caller, Calls>> unsaved = new HashMap<>();

  private final Map<Long, Long> firstUses = new HashMap<>();
  private final Set<Long> dismissed = new HashSet<>();
  private long changes;

  synchronized void observe(List<Use> uses, List<Calls> seen) {
    long nowMillis = System.currentTimeMillis();
    uses.forEach(use -> {
      for (long table : use.tableIds()) {
        firstUses.putIfAbsent(table, nowMillis);
      }
    });
    for (Calls more : seen) {
      add(calls, more, Calls::plus);
      add(unsaved, more, Calls::plus);
      dismissed.remove(more.shape());
      changes++;
    }
  }

  private static void add(
      Map<Long, Map<Caller, Calls>> calls, Calls more, BinaryOperator<Calls> merge) {
    Map<Caller, Calls> callers = calls.computeIfAbsent(more.shape(), _ -> new HashMap<>());
    callers.merge(more.caller(), more, merge);
    while (callers.size() > Math.clamp(MAX_CALLERS / calls.size(), 1, MAX_CALLERS_PER_SHAPE)) {
      callers.remove(Collections.min(callers.values(), comparingLong(Calls::lastMillis)).caller());
    }
  }

  synchronized void dismiss(long shape) {
    dismissed.add(shape);
    changes++;
  }

  synchronized boolean isDismissed(long shape) {
    return dismissed.contains(shape);
  }

  synchronized List<Calls> callsOf(long shape) {
    return List.copyOf(calls.getOrDefault(shape, Map.of()).values());
  }

  synchronized long firstUseOf(long table) {
    return firstUses.getOrDefault(table, 0L);
  }

  synchronized long changes() {
    return changes;
  }

  /** Forgets what no longer has a shape in the registry. */
  synchronized void keepOnly(ShapeRegistry.Contents known) {
    Set<Long> shapes = new HashSet<>();
    Set<Long> tables = new HashSet<>();
    for (ShapeRegistry.Known each : known.shapes()) {
      shapes.add(each.shape().key());
      each.uses().forEach(use -> Arrays.stream(use).forEach(tables::add));
    }
    calls.keySet().retainAll(shapes);
    dismissed.retainAll(shapes);
    firstUses.keySet().retainAll(tables);
  }

  private static List<Calls> all(Map<Long, Map<Caller, Calls>> calls) {
    return calls.values().stream().flatMap(callers -> callers.values().stream()).toList();
  }

  synchronized Contents takeForSaving() {
    unsaved.clear();
    return new Contents(
        all(calls),
        firstUses.entrySet().stream()
            .map(use -> new FirstUse(use.getKey(), use.getValue()))
            .toList(),
        List.copyOf(dismissed));
  }

  /**
   * Goes on from all that is saved, and what has been reported since the last save. The rest of
   * what it knew is in there, or was overtaken while another controller worked.
   */
  synchronized void restore(List<Contents> archives) {
    calls.clear();
    dismissed.clear();
    for (Contents saved : archives) {
      // Archives that lie side by side come of one ancestor.
      saved.calls().forEach(each -> add(calls, each, maxBy(comparingLong(Calls::count))));
      saved.firstUses().forEach(use -> firstUses.merge(use.tableId(), use.atMillis(), Math::min));
    }
    all(unsaved).forEach(each -> add(calls, each, Calls::plus));
    // A dismissal covers only the calls that its controller knew of.
    Map<Long, Long> known = counts(all(calls));
    for (Contents saved : archives) {
      Map<Long, Long> covered = counts(saved.calls());
      saved.dismissed().stream()
          .filter(shape -> covered.getOrDefault(shape, 0L) >= known.getOrDefault(shape, 0L))
          .forEach(dismissed::add);
    }
    dismissed.removeAll(unsaved.keySet());
  }

  private static Map<Long, Long> counts(List<Calls> calls) {
    return calls.stream().collect(Collectors.toMap(Calls::shape, Calls::count, Long::sum));
  }
}
