package turntable.bench.faults.check;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event.Change;
import turntable.bench.faults.history.Event.Inventory;

/** Checks that what was made or dropped by name is there in the end as the answers said. */
final class Effects {
  /** {@code call} is the last that bears on a thing. */
  private record Expected(boolean exists, Call call) {}

  private Effects() {}

  /**
   * A thing is made once, and then dropped until that is not refused. Times do not show this order,
   * as an operation may begin long before it picks its thing.
   */
  private static int turnOf(Change change) {
    return !change.things().containsValue(false)
        ? 0
        : change.call().outcome() == Call.Outcome.NO_EFFECT ? 1 : 2;
  }

  static void check(List<Change> changes, List<Inventory> inventories, Verdict verdict) {
    Map<String, Expected> things = new LinkedHashMap<>();
    for (Change change :
        changes.stream().sorted(Comparator.comparingInt(Effects::turnOf)).toList()) {
      Call call = change.call();
      change
          .things()
          .forEach((thing, exists) ->
              things.put(
                  thing, new Expected(exists != (call.outcome() == Call.Outcome.NO_EFFECT), call)));
    }
    Set<String> found =
        Set.copyOf(inventories.stream().flatMap(all -> all.things().stream()).toList());
    things.forEach((thing, expected) -> {
      Call.Outcome outcome = expected.call().outcome();
      if (outcome != Call.Outcome.UNKNOWN && found.contains(thing) != expected.exists()) {
        verdict.add(
            outcome == Call.Outcome.DONE ? Promise.DURABLE : Promise.NO_EFFECT,
            thing
                + (expected.exists() ? " is missing after " : " exists after ")
                + expected.call());
      }
    });
  }
}
