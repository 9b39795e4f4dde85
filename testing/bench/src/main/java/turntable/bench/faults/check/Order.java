package turntable.bench.faults.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event.Operation;
import turntable.bench.faults.history.Event.Write;

/**
 * Tests that every operation can be given one instant, between its start and its end, so that all
 * come in the order that their answers require. Taken in that order, each gets the earliest instant
 * that it can have.
 */
final class Order {
  private static final class Step {
    final Operation operation;
    final List<Step> later = new ArrayList<>();
    int unplacedEarlier;

    /** Of this step and all that must come before it, the one that started last. */
    Operation lastToStart;

    Step(Operation operation) {
      this.operation = operation;
      this.lastToStart = operation;
    }
  }

  private final IdentityHashMap<Operation, Step> steps = new IdentityHashMap<>();

  void require(@Nullable Operation earlier, @Nullable Operation later) {
    if (earlier != null && later != null && !earlier.equals(later)) {
      Step next = steps.computeIfAbsent(later, Step::new);
      steps.computeIfAbsent(earlier, Step::new).later.add(next);
      next.unplacedEarlier++;
    }
  }

  void check(Verdict verdict) {
    Deque<Step> ready =
        new ArrayDeque<>(
            steps.values().stream().filter(step -> step.unplacedEarlier == 0).toList());
    for (Step step = ready.poll(); step != null; step = ready.poll()) {
      Call call = step.operation.call();
      // A write whose outcome is unknown may commit after its client gave up.
      if (call.outcome() == Call.Outcome.DONE && step.lastToStart.call().start() > call.end()) {
        verdict.add(
            promiseBroken(step),
            brief(step.operation) + " had ended, yet its place is after " + step.lastToStart);
        step.lastToStart = step.operation;
      }
      for (Step next : step.later) {
        if (step.lastToStart.call().start() > next.lastToStart.call().start()) {
          next.lastToStart = step.lastToStart;
        }
        if (--next.unplacedEarlier == 0) {
          ready.add(next);
        }
      }
    }
    reportCycle(verdict);
  }

  private static Promise promiseBroken(Step step) {
    return step.operation.call().session() == step.lastToStart.call().session()
        ? Promise.SESSION
        : Promise.VISIBLE;
  }

  /**
   * Every step left unplaced has an unplaced one before it, so walking backward must come round.
   */
  private void reportCycle(Verdict verdict) {
    Map<Step, Step> earlier = new HashMap<>();
    steps.values().stream()
        .filter(step -> step.unplacedEarlier > 0)
        .forEach(step ->
            step.later.forEach(next ->
                earlier.merge(
                    next,
                    step,
                    (one, other) ->
                        one.operation.call().start() > other.operation.call().start()
                            ? one
                            : other)));
    Set<Step> walked = new LinkedHashSet<>();
    Step step = earlier.keySet().stream().findAny().orElse(null);
    while (step != null && walked.add(step)) {
      step = earlier.get(step);
    }
    if (step != null) {
      List<Step> path = List.copyOf(walked);
      verdict.add(
          Promise.SNAPSHOT,
          "each of these must follow the next, and the last the first: "
              + path.subList(path.indexOf(step), path.size()).stream()
                  .map(each -> brief(each.operation))
                  .toList());
    }
  }

  private static String brief(Operation operation) {
    Call call = operation.call();
    return "%s%s of session %d from %d to %d"
        .formatted(
            call.kind(),
            operation instanceof Write write ? " " + write.id() : "",
            call.session(),
            call.start(),
            call.end());
  }
}
