package turntable.proxy.dispatch.sequence;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.SequenceProtocol.Transactions;
import turntable.engineapi.SequenceProtocol.Turn;
import turntable.engineapi.WaitReports;
import turntable.engineapi.WaitReports.Verdict;
import turntable.proxy.dispatch.fleet.Links;

/** Tells the deadlock detector of one transaction's wait for a sequence. */
final class SequenceWait {
  private static final long[] NO_ONE = {};

  private final Links links;
  private final WaitReports reports;

  /** When the wait was first reported, or zero between waits. */
  private volatile long since;

  SequenceWait(Links links, long transaction) {
    this.links = links;
    this.reports =
        new WaitReports(links.transport(), new WaitReports.Source(links.self(), transaction));
  }

  /** With {@code queued}, the others do not hold the sequence, but only asked for it first. */
  Turn behind(long sequenceId, long[] own, Transactions others, boolean queued) {
    if (!others.any()) {
      end();
      return Turn.FREE;
    }
    if (others.ids().length == 0) {
      return Turn.HELD_UP;
    }
    long now = System.nanoTime();
    long began = since == 0 ? now : since;
    since = began;
    List<Verdict> verdicts =
        report(
                Arrays.stream(own)
                    .mapToObj(waiter ->
                        new WaitReports.Edge(
                            waiter,
                            0,
                            queued ? NO_ONE : others.ids(),
                            queued ? others.ids() : NO_ONE,
                            began))
                    .toList(),
                List.of(
                    new EngineProtocol.LockWait(
                        sequenceId,
                        own[0],
                        others.ids()[0],
                        Duration.ofNanos(now - began).toMillis(),
                        0,
                        true)))
            .join()
            .byEdge();
    if (verdicts.contains(Verdict.DEADLOCK_BY_FAILURE)) {
      end();
      throw WaitReports.errorOf(Verdict.DEADLOCK_BY_FAILURE);
    }
    Turn turn =
        verdicts.contains(Verdict.DEADLOCK)
            ? Turn.DEADLOCK
            : verdicts.contains(Verdict.PASS_QUEUE) ? Turn.AHEAD : Turn.WAIT;
    if (turn != Turn.WAIT) {
      end();
      return turn;
    }
    return others.stalled() ? Turn.HELD_UP : Turn.WAIT;
  }

  boolean isUnderWay() {
    return since != 0;
  }

  /** It does not block. */
  void end() {
    if (since != 0) {
      since = 0;
      var _ = report(List.of(), List.of());
    }
  }

  /** The waiter itself reports, so its waits need no one else to confirm them. */
  private CompletableFuture<WaitReports.Verdicts> report(
      List<WaitReports.Edge> edges, List<EngineProtocol.LockWait> listed) {
    return reports.send(
        links.catalog().fleet(),
        edges,
        listed,
        edges.stream()
            .map(edge ->
                new WaitReports.Confirmation(edge.id(), reports.receipt(), edge.holders(), NO_ONE))
            .toList());
  }
}
