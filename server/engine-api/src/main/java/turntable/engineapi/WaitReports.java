package turntable.engineapi;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * How a node tells the deadlock detector, which is on the first engine node, who waits for whom.
 */
public final class WaitReports {
  public static final Method<Report, Verdicts> REPORT =
      Method.of("engine.reportWaits", Report.class, Verdicts.class);

  private static final Duration REPORT_WAIT = Duration.ofMillis(200);

  /**
   * One wait, by transaction: for those that hold a lock, and for those ahead in its queue. The
   * waiter's companion, unless zero, waits with it.
   *
   * @param id tells it from the waiter's earlier waits at the same source
   */
  public record Edge(long waiter, long companion, long[] holders, long[] ahead, long id) {}

  /**
   * The proxies' word that a wait is still wanted, and that these holders have not let go.
   *
   * @param receipt that of the last verdicts that came before the proxies were asked
   * @param byFailure those that are in its way only because of a failure
   */
  public record Confirmation(long waitId, long receipt, long[] holders, long[] byFailure) {}

  /**
   * Long waits, oldest first. It replaces the last report from the same source.
   *
   * @param listed waits that no engine knows of, for the detector's node to list as its own
   * @param receipt that of the last verdicts that came before the source looked at these waits
   * @param confirms whether its waits count only once confirmed. An earlier release confirms none.
   */
  public record Report(
      Source source,
      List<Edge> edges,
      List<EngineProtocol.LockWait> listed,
      long receipt,
      boolean confirms,
      List<Confirmation> confirmations) {}

  /** An engine reports for its whole node, with a zero. A proxy does so for each transaction. */
  public record Source(Address node, long transaction) {}

  public enum Verdict {
    WAIT,
    DEADLOCK,
    /** The cycle goes away if the waiter need not stand behind others in its queue. */
    PASS_QUEUE,
    /** A failure has made the cycle. Only a source that confirms is told so. */
    DEADLOCK_BY_FAILURE
  }

  /** {@code suspects} are the ids of the waits that seem to be in a cycle, to be confirmed. */
  public record Verdicts(List<Verdict> byEdge, long receipt, long[] suspects) {
    public static final Verdicts NONE = new Verdicts(List.of(), 0, new long[0]);
  }

  private final Transport transport;
  private final Source source;
  private volatile long receipt;

  public WaitReports(Transport transport, Source source) {
    this.transport = transport;
    this.source = source;
  }

  public static SqlException errorOf(Verdict verdict) {
    return verdict == Verdict.DEADLOCK
        ? new SqlException(SqlState.DEADLOCK_DETECTED, "deadlock detected")
        : new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "a node's failure has left transactions waiting for each other")
            .with('H', "Nothing was changed. Send it again.");
  }

  /** That of the last verdicts. */
  public long receipt() {
    return receipt;
  }

  /**
   * Gives a verdict for each edge, or none if the detector does not answer. Wait for them before
   * looking at the waits again.
   */
  public CompletableFuture<Verdicts> send(
      Fleet fleet,
      List<Edge> edges,
      List<EngineProtocol.LockWait> listed,
      List<Confirmation> confirmations) {
    Report report = new Report(source, edges, listed, receipt, true, confirmations);
    return fleet.members().stream()
        .filter(member ->
            member.role() == Member.Role.ENGINE_A || member.role() == Member.Role.ENGINE_B)
        .min(Comparator.comparing(Member::name))
        .map(detector ->
            transport
                .call(detector.address(), REPORT, report, Deadline.after(REPORT_WAIT))
                .thenApply(verdicts -> {
                  receipt = verdicts.receipt();
                  return verdicts;
                })
                .exceptionally(_ -> Verdicts.NONE))
        .orElseGet(() -> CompletableFuture.completedFuture(Verdicts.NONE));
  }
}
