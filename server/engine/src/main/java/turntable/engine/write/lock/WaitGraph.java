package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.WaitReports.Confirmation;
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
 *
 * <p>A node may be wrong about its own waits, so none is ended for a cycle until the proxies have
 * confirmed all of it ({@link Confirmations}).
 */
final class WaitGraph {
  /** Outlasts many reports, so that the waits of a dead node go but those of a busy one stay. */
  private static final Duration REPORT_LIFE = Duration.ofSeconds(1);

  /** One wait, for one of the transactions in its way. */
  private record Arrow(long waitId, long waiter, long awaited, boolean queued) {}

  /** Until when its proxies are known to have stood by an arrow. */
  private record Confirmed(long until, boolean byFailure) {
    static final Confirmed NEVER = new Confirmed(0, false);
  }

  private record Span(Source source, Arrow arrow, long from, long until, Confirmed confirmed) {
    boolean covers(long moment) {
      return from <= moment && moment <= until;
    }
  }

  private static final class Known {
    final Map<Arrow, Span> spans = new HashMap<>();
    final Map<Long, List<Span>> byWaiter = new HashMap<>();
    final Deadline expiry = Deadline.after(REPORT_LIFE);
    final Set<Long> suspects = new HashSet<>(0);
    List<EngineProtocol.LockWait> listed = List.of();
    long stoodAt;
    long receipt;
  }

  private final Map<Source, Known> bySource = new HashMap<>();

  /** It starts at random, so that a former detector's receipts are not taken for this one's. */
  private long now = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE / 2);

  /** The waits that proxies have reported. */
  synchronized List<EngineProtocol.LockWait> listed() {
    return bySource.values().stream()
        .filter(known -> !known.expiry.passed())
        .flatMap(known -> known.listed.stream())
        .toList();
  }

  synchronized Verdicts judge(Report report) {
    Known last = bySource.getOrDefault(report.source(), new Known());
    bySource.values().removeIf(each -> each.expiry.passed() || each.spans.isEmpty());
    Known known = new Known();
    known.listed = report.listed();
    // Any other receipt may be from a former detector.
    known.stoodAt = report.receipt() == last.receipt ? last.receipt : last.stoodAt;
    known.suspects.addAll(last.suspects);
    bySource.put(report.source(), known);
    List<List<Span>> spans = new ArrayList<>();
    report.edges().forEach(edge -> spans.add(add(edge, report, known, last)));
    List<Verdict> verdicts = new ArrayList<>();
    for (Edge edge : report.edges()) {
      List<Span> own = spans.get(verdicts.size());
      Verdict verdict = verdictOn(edge, own);
      if (verdict == Verdict.DEADLOCK || verdict == Verdict.DEADLOCK_BY_FAILURE) {
        known.byWaiter.values().forEach(each -> each.removeAll(own));
      }
      verdicts.add(
          verdict == Verdict.DEADLOCK_BY_FAILURE && !report.confirms()
              ? Verdict.DEADLOCK
              : verdict);
    }
    known.receipt = ++now;
    long[] suspects = known.suspects.stream().mapToLong(Long::longValue).toArray();
    known.suspects.clear();
    return new Verdicts(verdicts, known.receipt, suspects);
  }

  private List<Span> add(Edge edge, Report report, Known known, Known last) {
    List<Span> spans = new ArrayList<>(1);
    for (boolean queued : List.of(false, true)) {
      for (long awaited : queued ? edge.ahead() : edge.holders()) {
        Arrow arrow = new Arrow(edge.id(), edge.waiter(), awaited, queued);
        Span before = known.spans.getOrDefault(arrow, last.spans.get(arrow));
        Confirmed confirmed =
            confirmed(
                arrow,
                report,
                known.stoodAt,
                before == null ? Confirmed.NEVER : before.confirmed());
        spans.add(
            new Span(
                report.source(),
                arrow,
                before == null ? ++now : before.from(),
                known.stoodAt,
                confirmed));
        known.spans.put(arrow, spans.getLast());
      }
    }
    for (long waiter : new long[] {edge.waiter(), edge.companion()}) {
      if (waiter != 0) {
        known.byWaiter.computeIfAbsent(waiter, _ -> new ArrayList<>(1)).addAll(spans);
      }
    }
    return spans;
  }

  private static Confirmed confirmed(Arrow arrow, Report report, long stoodAt, Confirmed before) {
    if (!report.confirms()) {
      return new Confirmed(stoodAt, false);
    }
    LongPredicate isAwaited = holder -> holder == arrow.awaited();
    for (Confirmation word : report.confirmations()) {
      if (word.waitId() == arrow.waitId() && word.receipt() <= stoodAt) {
        boolean kept = Arrays.stream(word.holders()).anyMatch(isAwaited);
        if (kept || Arrays.stream(word.byFailure()).anyMatch(isAwaited)) {
          return new Confirmed(word.receipt(), !kept);
        }
      }
    }
    return before;
  }

  /** The newest wait of a cycle ends. Any wait may have closed one through a place in a queue. */
  private Verdict verdictOn(Edge edge, List<Span> own) {
    boolean suspected = false;
    for (Span span : own) {
      if (span.arrow().queued()) {
        if (!suspected && closesCycleInQueue(edge, span)) {
          return Verdict.PASS_QUEUE;
        }
        continue;
      }
      Predicate<Span> earlier = other -> !other.arrow().queued() && other.from() <= span.from();
      if (leadsBack(edge, span, earlier)) {
        Predicate<Span> confirmed = earlier.and(other -> other.confirmed().until() >= span.from());
        if (leadsBack(edge, span, confirmed.and(other -> !other.confirmed().byFailure()))) {
          return Verdict.DEADLOCK;
        }
        if (leadsBack(edge, span, confirmed)) {
          return Verdict.DEADLOCK_BY_FAILURE;
        }
        suspected = true;
        reachedFrom(span, earlier)
            .forEach(other ->
                requireNonNull(bySource.get(other.source())).suspects.add(other.arrow().waitId()));
      }
    }
    return Verdict.WAIT;
  }

  private boolean closesCycleInQueue(Edge edge, Span span) {
    return leadsBack(edge, span, _ -> true)
        && bySource.values().stream()
            .mapToLong(known -> known.stoodAt)
            .anyMatch(moment -> leadsBack(edge, span, other -> other.covers(moment)));
  }

  private boolean leadsBack(Edge edge, Span first, Predicate<Span> counts) {
    return reachedFrom(first, counts).stream()
        .mapToLong(span -> span.arrow().awaited())
        .anyMatch(
            awaited -> awaited == edge.waiter() || (awaited != 0 && awaited == edge.companion()));
  }

  private List<Span> reachedFrom(Span first, Predicate<Span> counts) {
    Set<Long> seen = new HashSet<>();
    List<Span> reached = new ArrayList<>(counts.test(first) ? List.of(first) : List.of());
    for (int next = 0; next < reached.size(); next++) {
      long awaited = reached.get(next).arrow().awaited();
      if (seen.add(awaited)) {
        for (Known known : bySource.values()) {
          known.byWaiter.getOrDefault(awaited, List.of()).stream()
              .filter(counts)
              .forEach(reached::add);
        }
      }
    }
    return reached;
  }
}
