package turntable.engine.write.lock;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.engine.run.Services;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;

/**
 * Finds cycles of waiting transactions, which may span nodes and engines. Every node reports its
 * long waits to the same node, the first in the fleet, and the wait that closes a cycle ends.
 */
final class Deadlocks {
  /** Outlasts many reports, so that the waits of a dead node go but those of a busy one stay. */
  private static final Duration REPORT_LIFE = Duration.ofMillis(500);

  private static final Duration REPORT_WAIT = Duration.ofMillis(200);

  /**
   * As in {@link Waiting.Blockers}, by transaction. The waiter's companion, unless zero, waits with
   * it.
   */
  record Edge(long waiter, long companion, long[] holders, long[] ahead) {
    static Edge of(long waiter, long companion, Waiting.Blockers blockers) {
      return new Edge(waiter, companion, ids(blockers.holders()), ids(blockers.ahead()));
    }

    private static long[] ids(List<Holder> holders) {
      return holders.stream().mapToLong(holder -> holder.transaction).toArray();
    }
  }

  /** All of a node's long waits, oldest first. It replaces the node's last report. */
  record Report(Address node, List<Edge> edges) {}

  enum Verdict {
    WAIT,
    DEADLOCK,

    /** The cycle goes away if the waiter need not stand behind others in its queue. */
    PASS_QUEUE
  }

  record Verdicts(List<Verdict> byEdge) {}

  private record Known(Map<Long, List<Edge>> byWaiter, Deadline expiry) {}

  private static final Method<Report, Verdicts> REPORT =
      Method.of("engine.reportWaits", Report.class, Verdicts.class);

  private final Services services;
  private final Address self;

  /** Guarded by the monitor. */
  private final Map<Address, Known> byNode = new HashMap<>();

  private volatile boolean reported;

  Deadlocks(Services services, Address self) {
    this.services = services;
    this.self = self;
    services.transport().serveBlocking(REPORT, this::judge);
  }

  /** Whether the detector knows of waits here, and so must hear when they are over. */
  boolean hasReported() {
    return reported;
  }

  /** A verdict for each edge, or none if the detector does not answer. */
  List<Verdict> report(List<Edge> edges) {
    Address detector = edges.isEmpty() && !reported ? null : detector();
    reported = !edges.isEmpty();
    return detector == null
        ? List.of()
        : services
            .transport()
            .call(detector, REPORT, new Report(self, edges), Deadline.after(REPORT_WAIT))
            .thenApply(Verdicts::byEdge)
            .exceptionally(_ -> List.of())
            .join();
  }

  private @Nullable Address detector() {
    return services.catalog().fleet().members().stream()
        .filter(member ->
            member.role() == Member.Role.ENGINE_A || member.role() == Member.Role.ENGINE_B)
        .min(Comparator.comparing(Member::name))
        .map(Member::address)
        .orElse(null);
  }

  private synchronized Verdicts judge(Report report) {
    byNode.values().removeIf(known -> known.expiry().passed() || known.byWaiter().isEmpty());
    Known known = new Known(new HashMap<>(), Deadline.after(REPORT_LIFE));
    byNode.put(report.node(), known);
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
        for (Known known : byNode.values()) {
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
