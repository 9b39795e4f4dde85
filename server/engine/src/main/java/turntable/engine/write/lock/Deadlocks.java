package turntable.engine.write.lock;

import java.util.List;
import turntable.engine.run.Services;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.WaitReports;
import turntable.engineapi.WaitReports.Edge;
import turntable.engineapi.WaitReports.Source;
import turntable.net.Address;

/**
 * Finds cycles of waiting transactions, which may span nodes and engines. Every node reports its
 * long waits to the same node, the first in the fleet, and the wait that closes a cycle ends.
 */
final class Deadlocks {

  private final Services services;
  private final WaitReports reports;
  private final WaitGraph graph = new WaitGraph();

  private volatile boolean reported;

  Deadlocks(Services services, Address self) {
    this.services = services;
    this.reports = new WaitReports(services.transport(), new Source(self, 0));
    services.transport().serveBlocking(WaitReports.REPORT, graph::judge);
  }

  /** Whether the detector knows of waits here, and so must hear when they are over. */
  boolean hasReported() {
    return reported;
  }

  /** A verdict for each edge, or none if the detector does not answer. */
  WaitReports.Verdicts report(List<Edge> edges, List<WaitReports.Confirmation> confirmations) {
    boolean news = reported || !edges.isEmpty();
    reported = !edges.isEmpty();
    return news
        ? reports.send(services.catalog().fleet(), edges, List.of(), confirmations).join()
        : WaitReports.Verdicts.NONE;
  }

  static Edge edge(long id, long waiter, long companion, Waiting.Blockers blockers) {
    return new Edge(
        Holder.partyOf(waiter), companion, ids(blockers.holders()), ids(blockers.ahead()), id);
  }

  private static long[] ids(List<Holder> holders) {
    return holders.stream().mapToLong(holder -> Holder.partyOf(holder.transaction)).toArray();
  }

  /** The waits that proxies have reported here. */
  List<EngineProtocol.LockWait> listed() {
    return graph.listed();
  }
}
