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
   * Long waits, oldest first. It replaces the last report from the same source.
   *
   * @param listed waits that no engine knows of, for the detector's node to list as its own
   * @param receipt that of the last verdicts that came before the source looked at these waits
   */
  public record Report(
      Source source, List<Edge> edges, List<EngineProtocol.LockWait> listed, long receipt) {}

  /** An engine reports for its whole node, with a zero. A proxy does so for each transaction. */
  public record Source(Address node, long transaction) {}

  public enum Verdict {
    WAIT,
    DEADLOCK,
    /** The cycle goes away if the waiter need not stand behind others in its queue. */
    PASS_QUEUE
  }

  public record Verdicts(List<Verdict> byEdge, long receipt) {}

  private final Transport transport;
  private final Source source;
  private volatile long receipt;

  public WaitReports(Transport transport, Source source) {
    this.transport = transport;
    this.source = source;
  }

  /**
   * Gives a verdict for each edge, or none if the detector does not answer. Wait for them before
   * looking at the waits again.
   */
  public CompletableFuture<List<Verdict>> send(
      Fleet fleet, List<Edge> edges, List<EngineProtocol.LockWait> listed) {
    Report report = new Report(source, edges, listed, receipt);
    return fleet.members().stream()
        .filter(member ->
            member.role() == Member.Role.ENGINE_A || member.role() == Member.Role.ENGINE_B)
        .min(Comparator.comparing(Member::name))
        .map(detector ->
            transport
                .call(detector.address(), REPORT, report, Deadline.after(REPORT_WAIT))
                .thenApply(verdicts -> {
                  receipt = verdicts.receipt();
                  return verdicts.byEdge();
                })
                .exceptionally(_ -> List.of()))
        .orElseGet(() -> CompletableFuture.completedFuture(List.of()));
  }
}
