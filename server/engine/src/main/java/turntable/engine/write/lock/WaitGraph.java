package turntable.engine.write.lock;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.WaitReports.Edge;
import turntable.engineapi.WaitReports.Report;
import turntable.engineapi.WaitReports.Source;
import turntable.engineapi.WaitReports.Verdict;
import turntable.engineapi.WaitReports.Verdicts;
import turntable.net.Deadline;

/**
 * Who waits for whom, as the nodes have reported it. Reports are of different ages, so a cycle
 * counts only once all its waits are known to have stood at one moment.
 *
 * <p>Moments are counted here. A wait began before it was first heard of. It lasted until after the
 * receipt that its latest report carries.
 */
final class WaitGraph {
  /** Outlasts many reports, so that the waits of a dead node go but those of a busy one stay. */
  private static final Duration REPORT_LIFE = Duration.ofSeconds(1);

  /** One wait, for one of the transactions in its way. */
  private record Arrow(long waitId, long waiter, long awaited, boolean queued) {}

  private record Span(Arrow arrow, long from, long until) {
    boolean covers(long moment) {
      return from <= moment && moment <= until;
    }
  }

  private static final class Known {
    final Map<Arrow, Long> firstHeard = new HashMap<>();
    final Map<Long, List<Span>> byWaiter = new HashMap<>();
    final Deadline expiry = Deadline.after(REPORT_LIFE);
    List<EngineProtocol.LockWait> listed = List.of();
    long stoodAt;
    long receipt;
  }

  private final Map<Source, Known> bySource = new HashMap<>();
  private long now;

  /** The waits that proxies have reported. */
  synchronized List<EngineProtocol.LockWait> listed() {
    return bySource.values().stream()
        .filter(known -> !known.expiry.passed())
        .flatMap(known -> known.listed.stream())
        .toList();
  }

  synchronized Verdicts judge(Report report) {
    Known last = bySource.getOrDefault(report.source(), new Known());
    bySource.values().removeIf(each -> each.expiry.passed() || each.firstHeard.isEmpty());
    Known known = new Known();
    known.listed = report.listed();
    // Any other receipt may be from a former detector.
    known.stoodAt = report.receipt() == last.receipt ? last.receipt : last.stoodAt;
    bySource.put(report.source(), known);
    List<List<Span>> spans = new ArrayList<>();
    report.edges().forEach(edge -> spans.add(add(edge, known, last)));
    List<Verdict> verdicts = new ArrayList<>();
    for (Edge edge : report.edges()) {
      List<Span> own = spans.get(verdicts.size());
      verdicts.add(verdictOn(edge, own));
      if (verdicts.getLast() == Verdict.DEADLOCK) {
        known.byWaiter.values().forEach(each -> each.removeAll(own));
      }
    }
    known.receipt = ++now;
    return new Verdicts(verdicts, known.receipt);
  }

  private List<Span> add(Edge edge, Known known, Known last) {
    List<Span> spans = new ArrayList<>(1);
    for (boolean queued : List.of(false, true)) {
      for (long awaited : queued ? edge.ahead() : edge.holders()) {
        Arrow arrow = new Arrow(edge.id(), edge.waiter(), awaited, queued);
        long from = last.firstHeard.computeIfAbsent(arrow, _ -> ++now);
        known.firstHeard.put(arrow, from);
        spans.add(new Span(arrow, from, known.stoodAt));
      }
    }
    for (long waiter : new long[] {edge.waiter(), edge.companion()}) {
      if (waiter != 0) {
        known.byWaiter.computeIfAbsent(waiter, _ -> new ArrayList<>(1)).addAll(spans);
      }
    }
    return spans;
  }

  /** The newest wait of a cycle ends. Any wait may have closed one through a place in a queue. */
  private Verdict verdictOn(Edge edge, List<Span> own) {
    for (Span span : own) {
      if (span.arrow().queued()) {
        if (closesCycle(edge, span, _ -> true)) {
          return Verdict.PASS_QUEUE;
        }
      } else if (closesCycle(
          edge, span, other -> !other.arrow().queued() && other.from() <= span.from())) {
        return Verdict.DEADLOCK;
      }
    }
    return Verdict.WAIT;
  }

  private boolean closesCycle(Edge edge, Span span, Predicate<Span> counts) {
    return leadsBack(edge, span, counts)
        && bySource.values().stream()
            .mapToLong(known -> known.stoodAt)
            .filter(span::covers)
            .anyMatch(moment -> leadsBack(edge, span, counts.and(other -> other.covers(moment))));
  }

  private boolean leadsBack(Edge edge, Span first, Predicate<Span> counts) {
    Set<Long> seen = new HashSet<>();
    Deque<Span> frontier = new ArrayDeque<>(List.of(first));
    while (!frontier.isEmpty()) {
      long awaited = frontier.remove().arrow().awaited();
      if (seen.add(awaited)) {
        for (Known known : bySource.values()) {
          known.byWaiter.getOrDefault(awaited, List.of()).stream()
              .filter(counts)
              .forEach(frontier::add);
        }
      }
    }
    return seen.contains(edge.waiter()) || seen.contains(edge.companion());
  }
}
