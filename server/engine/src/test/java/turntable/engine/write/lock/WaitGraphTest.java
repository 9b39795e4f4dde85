package turntable.engine.write.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.engineapi.WaitReports.Verdict.DEADLOCK;
import static turntable.engineapi.WaitReports.Verdict.DEADLOCK_BY_FAILURE;
import static turntable.engineapi.WaitReports.Verdict.PASS_QUEUE;
import static turntable.engineapi.WaitReports.Verdict.WAIT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.engineapi.WaitReports;
import turntable.engineapi.WaitReports.Confirmation;
import turntable.engineapi.WaitReports.Edge;
import turntable.engineapi.WaitReports.Verdict;
import turntable.net.Address;

class WaitGraphTest {
  private final WaitGraph graph = new WaitGraph();
  private final long[] receipts = new long[2];

  private final long[][] suspects = new long[2][];

  /** As a source does that confirms nothing. */
  private Verdict report(int node, Edge edge) {
    return report(node, edge, false, List.of());
  }

  private Verdict report(int node, Edge edge, boolean confirms, List<Confirmation> words) {
    WaitReports.Source source = new WaitReports.Source(new Address("localhost", node + 1), 0);
    WaitReports.Verdicts verdicts =
        graph.judge(
            new WaitReports.Report(
                source, List.of(edge), List.of(), receipts[node], confirms, words));
    suspects[node] = verdicts.suspects();
    receipts[node] = verdicts.receipt();
    return verdicts.byEdge().getFirst();
  }

  private static Edge waits(long id, long waiter, long... holders) {
    return new Edge(waiter, 0, holders, new long[0], id);
  }

  @Test
  void onlyTheWaitThatClosedACycleEndsWhileOtherHoldersComeAndGo() {
    for (int look = 0; look < 3; look++) {
      assertThat(report(0, waits(1, 1, 2, 10 + look))).isEqualTo(WAIT);
      assertThat(report(1, waits(1, 2, 1))).isEqualTo(look == 2 ? DEADLOCK : WAIT);
    }
    assertThat(report(0, waits(1, 1, 2))).isEqualTo(WAIT);
  }

  private Verdict confirm(int node, Edge edge, long receipt, boolean byFailure) {
    long[] none = {};
    return report(
        node,
        edge,
        true,
        List.of(
            new Confirmation(
                edge.id(),
                receipt,
                byFailure ? none : edge.holders(),
                byFailure ? edge.holders() : none)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCycleEndsOnlyOnceAllOfItIsConfirmedSinceItClosed(boolean byFailure) {
    Edge older = waits(7, 1, 2);
    Edge newer = waits(8, 2, 1);
    report(0, older, true, List.of());
    long beforeCycle = receipts[0];
    report(1, newer, true, List.of());
    for (int look = 0; look < 5; look++) {
      assertThat(confirm(0, older, beforeCycle, false)).isEqualTo(WAIT);
      assertThat(confirm(1, newer, receipts[1], false)).isEqualTo(WAIT);
      assertThat(suspects).isDeepEqualTo(new long[][] {{7}, {8}});
    }
    assertThat(confirm(0, older, receipts[0], byFailure)).isEqualTo(WAIT);
    assertThat(report(1, newer, true, List.of()))
        .isEqualTo(byFailure ? DEADLOCK_BY_FAILURE : DEADLOCK);
  }

  /** A row that is reserved has a holder with no transaction. */
  @Test
  void aWaitForAReservedRowIsNoCycle() {
    for (int look = 0; look < 5; look++) {
      assertThat(report(0, waits(1, 1, 0))).isEqualTo(WAIT);
    }
  }

  @Test
  void twoThatTakeTurnsToWaitAreNoCycle() {
    for (int id = 1; id < 9; id++) {
      assertThat(List.of(report(0, waits(id, 1, 2)), report(1, waits(id, 2, 1))))
          .containsOnly(WAIT);
    }
  }

  @Test
  void aQueueIsPassedOnlyOnceTheOtherNodeConfirmsItsWait() {
    Edge queued = new Edge(2, 0, new long[0], new long[] {1}, 1);
    report(0, waits(1, 1, 2));
    for (int look = 0; look < 9; look++) {
      assertThat(report(1, queued)).isEqualTo(WAIT);
    }
    report(0, waits(1, 1, 2));
    report(0, waits(1, 1, 2));
    assertThat(report(1, queued)).isEqualTo(PASS_QUEUE);
  }
}
