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
import turntable.engine.run.Services;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.WaitReports;
import turntable.engineapi.WaitReports.Edge;
import turntable.engineapi.WaitReports.Report;
import turntable.engineapi.WaitReports.Source;
import turntable.engineapi.WaitReports.Verdict;
import turntable.engineapi.WaitReports.Verdicts;
import turntable.net.Address;
import turntable.net.Deadline;

/**
 * Finds cycles of waiting transactions, which may span nodes and engines. Every node reports its
 * long waits to the same node, the first in the fleet, and the wait that closes a cycle ends.
 */
final class Deadlocks {
  /** Outlasts many reports, so that the waits of a dead node go but those of a busy one stay. */
  private static final Duration REPORT_LIFE = Duration.ofMillis(500);

  private record Known(
      Map<Long, List<Edge>> byWaiter, List<EngineProtocol.LockWait> listed, Deadline expiry) {}

  private final Services services;
  private final Address self;

  /** Guarded by the monitor. */
  private final Map<Source, Known> bySource = new HashMap<>();

  private volatile boolean reported;

  Deadlocks(Services services, Address self) {
    this.services = services;
    this.self = self;
    services.transport().serveBlocking(WaitReports.REPORT, this::judge);
  }

  /** Whether the detector knows of waits here, and so must hear when they are over. */
  boolean hasReported() {
    return reported;
  }

  /** A verdict for each edge, or none if the detector does not answer. */
  List<Verdict> report(List<Edge> edges) {
    boolean news = reported || !edges.isEmpty();
    reported = !edges.isEmpty();
    return news
        ? WaitReports.send(
                services.transport(),
                services.catalog().fleet(),
                new Report(new Source(self, 0), edges, List.of()))
            .join()
        : List.of();
  }

  static Edge edge(long waiter, long companion, Waiting.Blockers blockers) {
    return new Edge(waiter, companion, ids(blockers.holders()), ids(blockers.ahead()));
  }

  private static long[] ids(List<Holder> holders) {
    return holders.stream().mapToLong(holder -> holder.transaction).toArray();
  }

  /** The waits that proxies have reported here. */
  synchronized List<EngineProtocol.LockWait> listed() {
    return bySource.values().stream()
        .filter(known -> !known.expiry().passed())
        .flatMap(known -> known.listed().stream())
        .toList();
  }

  private synchronized Verdicts judge(Report report) {
    bySource.values().removeIf(known -> known.expiry().passed() || known.byWaiter().isEmpty());
    Known known = new Known(new HashMap<>(), report.listed(), Deadline.after(REPORT_LIFE));
    bySource.put(report.source(), known);
    List<Verdict> verdicts = new ArrayList<>(report.edges().size());
    for (Edge edge : report.edges()) {
      Verdict verdict = reaches(edge.holders(), edge, false) ? Verdict.DEADLOCK : Verdict.WAIT;
      if (verdict != Verdict.DEADLOCK) {
        known.byWaiter().computeIfAbsent(edge.waiter(), _ -> new ArrayList<>(1)).add(edge);
        if (edge.companion() != 0) {
          known.byWaiter().computeIfAbsent(edge.companion(), _ -> new ArrayList<>(1)).add(edge);
        }
      }
      verdicts.add(verdict);
    }
    // Any wait may have closed a cycle through another's place in a queue.
    for (int i = 0; i < verdicts.size(); i++) {
      Edge edge = report.edges().get(i);
      if (verdicts.get(i) == Verdict.WAIT && reaches(edge.ahead(), edge, true)) {
        verdicts.set(i, Verdict.PASS_QUEUE);
      }
    }
    return new Verdicts(verdicts);
  }

  private boolean reaches(long[] from, Edge to, boolean throughQueues) {
    Set<Long> seen = new HashSet<>();
    Deque<long[]> frontier = new ArrayDeque<>(List.of(from));
    while (!frontier.isEmpty()) {
      for (long transaction : frontier.remove()) {
        if (!seen.add(transaction)) {
          continue;
        }
        for (Known known : bySource.values()) {
          for (Edge edge : known.byWaiter().getOrDefault(transaction, List.of())) {
            frontier.add(edge.holders());
            if (throughQueues) {
              frontier.add(edge.ahead());
            }
          }
        }
      }
    }
    return seen.contains(to.waiter()) || seen.contains(to.companion());
  }
}
