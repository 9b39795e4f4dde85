package turntable.bench.faults.check;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.Event.Commit;
import turntable.bench.faults.history.Event.End;
import turntable.bench.faults.history.Event.Fault;
import turntable.bench.faults.history.Event.Flip;
import turntable.bench.faults.history.Event.Operation;
import turntable.bench.faults.history.Event.Read;
import turntable.bench.faults.history.Event.Serial;
import turntable.bench.faults.history.Event.Trail;
import turntable.bench.faults.history.Event.Trouble;
import turntable.bench.faults.history.Event.Write;

/** Runs every check on a history. */
public final class Checker {
  public static final long LONGEST_WAIT_MICROS = 10_000_000;

  /**
   * Beside the promised ones: a deadlock, a server that shuts down, and the driver's three for a
   * lost connection.
   */
  private static final Set<String> ALLOWED_STATES =
      Set.of("", "40001", "08007", "40P01", "57P01", "08001", "08003", "08006");

  /**
   * The refusals that clients cause each other. A lost lock reads like the first, but for its
   * detail.
   */
  private static final Pattern AMONG_CLIENTS =
      Pattern.compile(
          "(?s)(concurrent update|concurrent schema change|another engine by force)(?!.*After a failure)");

  private Checker() {}

  public static Verdict check(List<Event> history) {
    Verdict verdict = new Verdict();
    all(history, Trouble.class)
        .forEach(trouble -> verdict.add(Promise.RECOVERS, trouble.description()));
    checkAnswers(history, verdict);
    all(history, Event.Orphan.class)
        .forEach(orphan -> verdict.add(Promise.REFERENCES, orphan.toString()));
    all(history, Event.Firings.class).stream()
        .filter(seen -> seen.effects() != seen.changes() || seen.writes() != seen.changes())
        .forEach(seen -> verdict.add(Promise.TRIGGERS, seen.toString()));
    all(history, Event.Mismatch.class)
        .forEach(mismatch -> verdict.add(Promise.SNAPSHOT, mismatch.description()));
    if (all(history, End.class).isEmpty()) {
      verdict.add(
          Promise.RECOVERS, "the final state was never read, so no write or read could be checked");
      return verdict;
    }
    List<Write> writes = all(history, Write.class);
    Trails trails = new Trails(all(history, Trail.class), writes, verdict);
    writes.forEach(trails::checkEffects);
    Order order = new Order();
    trails.orderWrites(order);
    all(history, Read.class).stream()
        .filter(read -> read.call().outcome() == Call.Outcome.DONE)
        .forEach(read -> trails.place(read, order, verdict));
    order.check(verdict);
    Moments.check(all(history, Event.PastRead.class), trails, verdict);
    Effects.check(all(history, Event.Change.class), all(history, Event.Inventory.class), verdict);
    Serials.check(all(history, Serial.class), verdict);
    Epochs.check(all(history, Commit.class), all(history, Flip.class), verdict);
    checkTurns(history, verdict);
    return verdict;
  }

  private static void checkTurns(List<Event> history, Verdict verdict) {
    List<Event.Turn> turns = all(history, Event.Turn.class);
    Set<Long> taken =
        all(history, Event.TurnsTaken.class).stream()
            .flatMap(stored -> stored.ids().stream())
            .collect(Collectors.toSet());
    Dependencies.check(turns, taken, verdict);
    all(history, Event.Heard.class).forEach(new Deliveries(turns, taken, verdict)::check);
  }

  static <T extends Event> List<T> all(List<Event> history, Class<T> type) {
    return history.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static void checkAnswers(List<Event> history, Verdict verdict) {
    List<Fault> muting = all(history, Fault.class).stream().filter(Fault::mutes).toList();
    List<Fault> restarts =
        all(history, Fault.class).stream().filter(fault -> fault.kind().equals("replace")).toList();
    List<Event.Turn> turns = all(history, Event.Turn.class);
    for (Operation operation : all(history, Operation.class)) {
      Call call = operation.call();
      if (showsFault(call)
          && restarts.stream().anyMatch(restart -> Summary.meets(restart, call))
          && !(operation instanceof Event.Turn turn && Dependencies.explainRefusal(turn, turns))) {
        verdict.add(Promise.UNSEEN, call.toString());
      }
      if (!ALLOWED_STATES.contains(call.state())) {
        verdict.add(Promise.SQLSTATE, call.toString());
      }
      if (call.slowestMicros() - frozenMicros(muting, call) > LONGEST_WAIT_MICROS) {
        verdict.add(Promise.PROMPT, call.toString());
      }
    }
  }

  private static boolean showsFault(Call call) {
    return switch (call.state()) {
      case "", "40P01" -> false;
      case "40001" -> !AMONG_CLIENTS.matcher(call.message()).find();
      default -> true;
    };
  }

  /** How long the call's own proxy stood still during it. */
  private static long frozenMicros(List<Fault> muting, Call call) {
    return muting.stream()
        .filter(fault -> fault.proxies().contains(call.proxy()))
        .mapToLong(
            fault -> Math.min(fault.end(), call.end()) - Math.max(fault.start(), call.start()))
        .filter(overlap -> overlap > 0)
        .sum();
  }
}
