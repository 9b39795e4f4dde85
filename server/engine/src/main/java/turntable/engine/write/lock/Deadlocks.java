package turntable.engine.write.lock;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.engine.run.Job;
import turntable.engine.run.Services;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Finds cycles of waiting transactions, which may span nodes and engines. Every node reports its
 * long waits to the same node, the first in the fleet, and the wait that closes a cycle fails.
 */
public final class Deadlocks {
  static final int CHECKS_PER_REPORT = 4;

  /** Outlasts a few reports, so that the waits of a dead node go but those of a busy one stay. */
  private static final Duration REPORT_LIFE = Duration.ofMillis(500);

  private static final Duration REPORT_WAIT = Duration.ofMillis(200);
  private static final long NOBODY = 0;

  /** A request of the transaction {@code waiter} waits for the transaction {@code blocker}. */
  record Report(long request, long waiter, long blocker) {}

  private record Edge(long blocker, Deadline expiry) {}

  private static final Method<Report, Boolean> CLOSES_CYCLE =
      Method.of("engine.closesCycle", Report.class, Boolean.class);

  private final Services services;

  /** By waiter and then request. Guarded by the monitor. */
  private final Map<Long, Map<Long, Edge>> waits = new HashMap<>();

  Deadlocks(Services services) {
    this.services = services;
    services
        .transport()
        .serve(CLOSES_CYCLE, report -> CompletableFuture.completedFuture(closesCycle(report)));
  }

  void report(Job job, long blocker) {
    Report report = new Report(job.id(), job.owner(), blocker);
    Address detector = detector();
    if (detector != null
        && services
            .transport()
            .call(detector, CLOSES_CYCLE, report, Deadline.after(REPORT_WAIT))
            .exceptionally(_ -> false)
            .join()) {
      throw new SqlException(SqlState.DEADLOCK_DETECTED, "deadlock detected");
    }
  }

  void withdraw(Job job) {
    Address detector = detector();
    if (detector != null) {
      services.transport().send(detector, CLOSES_CYCLE, new Report(job.id(), job.owner(), NOBODY));
    }
  }

  private @Nullable Address detector() {
    return services.catalog().fleet().members().stream()
        .filter(member ->
            member.role() == Member.Role.ENGINE_A || member.role() == Member.Role.ENGINE_B)
        .min(Comparator.comparing(Member::name))
        .map(Member::address)
        .orElse(null);
  }

  private synchronized boolean closesCycle(Report report) {
    boolean cycle =
        report.blocker() != report.waiter() && reaches(report.blocker(), report.waiter());
    Map<Long, Edge> edges = waits.computeIfAbsent(report.waiter(), _ -> new HashMap<>());
    if (cycle || report.blocker() == NOBODY) {
      edges.remove(report.request());
    } else {
      edges.put(report.request(), new Edge(report.blocker(), Deadline.after(REPORT_LIFE)));
    }
    return cycle;
  }

  private boolean reaches(long from, long to) {
    Set<Long> seen = new HashSet<>(Set.of(from));
    Deque<Long> frontier = new ArrayDeque<>(seen);
    while (!frontier.isEmpty()) {
      for (Edge edge : waits.getOrDefault(frontier.remove(), Map.of()).values()) {
        if (!edge.expiry().passed() && seen.add(edge.blocker())) {
          frontier.add(edge.blocker());
        }
      }
    }
    return seen.contains(to);
  }

  public synchronized void dropExpired() {
    waits.values().forEach(edges -> edges.values().removeIf(edge -> edge.expiry().passed()));
    waits.values().removeIf(Map::isEmpty);
  }
}
