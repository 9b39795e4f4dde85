package turntable.bench.faults.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event.Heard;
import turntable.bench.faults.history.Event.Turn;

/** Compares what each listener heard with the turns that notified and committed. */
final class Deliveries {
  private final Map<Long, Turn> sent;
  private final Verdict verdict;

  /** All listeners hear stretches of one sequence, so they agree on what follows each id. */
  private final Map<Long, Long> successors = new HashMap<>();

  /** {@code taken} has the ids that were stored after the run. */
  Deliveries(List<Turn> turns, Set<Long> taken, Verdict verdict) {
    this.verdict = verdict;
    this.sent =
        turns.stream()
            .filter(turn -> turn.notifies() && taken.contains(turn.id()))
            .collect(Collectors.toMap(Turn::id, turn -> turn));
  }

  void check(Heard heard) {
    heard.unseen().forEach(id -> complain(heard, "could not read the row of " + id));
    Set<Long> ids = new HashSet<>();
    Map<Integer, Long> values = new HashMap<>();
    long reached = 0;
    Long previous = null;
    for (long id : heard.ids()) {
      Turn turn = sent.get(id);
      if (turn == null || !ids.add(id)) {
        complain(heard, "heard " + id + (turn == null ? ", which did not commit" : " twice"));
        continue;
      }
      if (wasAcknowledgedBefore(turn, reached)
          || !advances(values, turn)
          || (previous != null && successors.computeIfAbsent(previous, _ -> id) != id)) {
        complain(heard, "heard out of order, after " + previous + ": " + turn);
      }
      reached = Math.max(reached, turn.call().start());
      previous = id;
    }
    for (Turn turn : sent.values()) {
      if (turn.call().start() > heard.listen().end()
          && wasAcknowledgedBefore(turn, Math.max(reached, heard.gaveUp()))
          && !ids.contains(turn.id())) {
        complain(heard, "missed " + turn);
      }
    }
  }

  private static boolean wasAcknowledgedBefore(Turn turn, long time) {
    return turn.call().outcome() == Call.Outcome.DONE && turn.call().end() < time;
  }

  /** The turns that raise one counter commit in the order of its values. */
  private static boolean advances(Map<Integer, Long> values, Turn turn) {
    Long value = turn.seen().get(turn.raised());
    if (value == null) {
      return true;
    }
    Long last = values.put(turn.raised(), value);
    return last == null || last < value;
  }

  private void complain(Heard heard, String what) {
    verdict.add(Promise.NOTIFIED, "session " + heard.listen().session() + " " + what);
  }
}
