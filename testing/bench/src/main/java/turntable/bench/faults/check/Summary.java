package turntable.bench.faults.check;

import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.Event.Commit;
import turntable.bench.faults.history.Event.Fault;
import turntable.bench.faults.history.Event.Operation;

/** What really took place in a history, which says how much a clean verdict is worth. */
public final class Summary {
  private final List<Event> history;
  private final List<Call> calls;

  public Summary(List<Event> history) {
    this.history = history;
    this.calls = Checker.all(history, Operation.class).stream().map(Operation::call).toList();
  }

  public String text() {
    StringBuilder text =
        new StringBuilder(
            "%-26s %9s %9s %9s%n".formatted("operation", "done", "no effect", "unknown"));
    calls.stream()
        .collect(
            Collectors.groupingBy(
                Call::kind,
                TreeMap::new,
                Collectors.groupingBy(Call::outcome, Collectors.counting())))
        .forEach((kind, outcomes) ->
            text.append(
                "%-26s %9d %9d %9d%n"
                    .formatted(
                        kind,
                        outcomes.getOrDefault(Call.Outcome.DONE, 0L),
                        outcomes.getOrDefault(Call.Outcome.NO_EFFECT, 0L),
                        outcomes.getOrDefault(Call.Outcome.UNKNOWN, 0L))));
    List<Commit> commits = Checker.all(history, Commit.class);
    text.append(
        "%d operations; %d table versions, of which %d are flips; errors %s%n"
            .formatted(
                calls.size(),
                commits.size(),
                commits.stream().filter(commit -> commit.operation().equals("route")).count(),
                calls.stream()
                    .filter(call -> !call.state().isEmpty())
                    .collect(
                        Collectors.groupingBy(Call::state, TreeMap::new, Collectors.counting()))));
    List<Fault> faults = Checker.all(history, Fault.class);
    text.append("%n%-42s %5s  %s%n".formatted(faults.size() + " faults", "times", "longest stall"));
    faults.stream()
        .collect(
            Collectors.groupingBy(
                fault -> fault.kind() + " " + fault.role(), TreeMap::new, Collectors.toList()))
        .forEach((name, alike) ->
            text.append(
                stallLine(
                    name,
                    String.valueOf(alike.size()),
                    call ->
                        alike.stream()
                            .anyMatch(fault ->
                                meets(fault, call) && !fault.proxies().contains(call.proxy())))));
    return text.append(
            stallLine(
                "outside these",
                "",
                call -> faults.stream().noneMatch(fault -> meets(fault, call))))
        .toString();
  }

  /**
   * A stall lasts from a client's first try, through any refusals. Batches are left out, as their
   * time is work.
   */
  private String stallLine(String name, String times, Predicate<Call> counted) {
    return "%-42s %5s  %s%n"
        .formatted(
            name,
            times,
            calls.stream()
                .filter(call -> !call.kind().contains("batch"))
                .filter(counted)
                .max(Comparator.comparingLong(call -> call.end() - call.since()))
                .map(call ->
                    "%5.2f s  (%s at %.1f s)"
                        .formatted(
                            (call.end() - call.since()) / 1e6, call.kind(), call.since() / 1e6))
                .orElse("-"));
  }

  static boolean meets(Fault fault, Call call) {
    return fault.start() <= call.end() && call.since() <= fault.end();
  }
}
