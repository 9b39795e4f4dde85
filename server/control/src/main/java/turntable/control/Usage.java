package turntable.control;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
      add(more);
      dismissed.remove(more.shape());
      changes++;
    }
  }

  private void add(Calls more) {
    Map<Caller, Calls> callers = calls.computeIfAbsent(more.shape(), _ -> new HashMap<>());
    callers.merge(more.caller(), more, Calls::plus);
    while (callers.size() > Math.clamp(MAX_CALLERS / calls.size(), 1, MAX_CALLERS_PER_SHAPE)) {
      callers.remove(
          Collections.min(callers.values(), Comparator.comparingLong(Calls::lastMillis)).caller());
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

  synchronized Contents contents() {
    return new Contents(
        calls.values().stream().flatMap(callers -> callers.values().stream()).toList(),
        firstUses.entrySet().stream()
            .map(use -> new FirstUse(use.getKey(), use.getValue()))
            .toList(),
        List.copyOf(dismissed));
  }

  /** Adds saved contents beneath whatever has been reported since. */
  synchronized void restore(Contents saved) {
    saved.dismissed().stream().filter(shape -> !calls.containsKey(shape)).forEach(dismissed::add);
    saved.calls().forEach(this::add);
    saved.firstUses().forEach(use -> firstUses.merge(use.tableId(), use.atMillis(), Math::min));
  }
}
