package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.Nodes;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;

/**
 * Repeats some statements on a new engine node that is about to get their tables, and drops the
 * answers. It then has the busy tables, plans and code ready before any client waits for them.
 */
final class Coaching {
  /** A node that still lacks some tables by then is slow, and needs no more work. */
  private static final Duration LONGEST = Duration.ofSeconds(15);

  /** Over all proxies together. */
  private static final int AT_ONCE = 4;

  private static final int ONE_IN = 3;

  /**
   * @param until when each engine node's coaching ends
   * @param newcomers those of them that have only a part of their tables
   */
  private record Roll(long fleetVersion, Map<Member, Deadline> until, List<Member> newcomers) {}

  private final Catalog catalog;
  private final Dispatcher dispatcher;
  private final Semaphore places = new Semaphore(AT_ONCE);
  private volatile Roll roll = new Roll(-1, Map.of(), List.of());

  Coaching(Catalog catalog, Dispatcher dispatcher) {
    this.catalog = catalog;
    this.dispatcher = dispatcher;
  }

  /** Whether it could take up an offer now. */
  boolean isOpen() {
    return !rollOf(catalog.fleet()).newcomers().isEmpty() && places.availablePermits() > 0;
  }

  /** Offers a statement that has just taken {@code micros} on that engine. */
  void offer(
      Statement statement, Invocation invocation, ReadPoint point, Engine engine, long micros) {
    Fleet fleet = catalog.fleet();
    Member pupil = pupilFor(statement, engine, fleet);
    if (pupil != null
        && ThreadLocalRandom.current().nextInt(ONE_IN) == 0
        && Rehearsal.suits(statement, invocation, point, micros)
        && places.tryAcquire()) {
      Thread.startVirtualThread(() -> {
        long start = System.nanoTime();
        try {
          Nodes.readingOn(
              pupil, () -> Rehearsal.runOn(engine, dispatcher, statement, invocation, point));
        } catch (SqlException | RpcException | RerunException _) {
          // No client waits for it.
        } finally {
          int otherProxies = fleet.withRole(Member.Role.PROXY).size() - 1;
          LockSupport.parkNanos(
              Math.min(otherProxies * (System.nanoTime() - start), LONGEST.toNanos()));
          places.release();
        }
      });
    }
  }

  private @Nullable Member pupilFor(Statement statement, Engine engine, Fleet fleet) {
    Roll known = rollOf(fleet);
    if (known.newcomers().isEmpty() || statement.tableIds().length == 0) {
      return null;
    }
    long table = statement.tableIds()[0];
    Member coming = fleet.withWholeShares().writer(engine, table);
    Member present = fleet.writer(engine, table);
    return known.newcomers().stream()
        .filter(
            node -> coming != null && node.name().equals(coming.name()) && !node.equals(present))
        .filter(node -> !requireNonNull(known.until().get(node)).passed())
        .findAny()
        .orElse(null);
  }

  private Roll rollOf(Fleet fleet) {
    Roll last = roll;
    if (last.fleetVersion() == fleet.version()) {
      return last;
    }
    Map<Member, Deadline> until = new HashMap<>();
    fleet
        .engines()
        .forEach(node -> until.put(node, last.until().getOrDefault(node, Deadline.after(LONGEST))));
    Roll next =
        new Roll(
            fleet.version(),
            until,
            fleet.engines().stream()
                .filter(node -> fleet.shareOf(node) < Fleet.WHOLE_SHARE)
                .toList());
    roll = next;
    return next;
  }
}
