package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import turntable.engineapi.WaitReports;
import turntable.system.simulation.InVirtualTime;

/** The deadlock detector hears late that a wait on another node has ended. */
@InVirtualTime
class StaleWaitsTest extends TappedCluster {
  private static final List<String> ENGINE_B = List.of("engine-b-1", "engine-b-2");

  @Test
  void waitsThatNeverStoodTogetherAreNoDeadlock() {
    one.must(
        "CREATE TABLE u (id int PRIMARY KEY)",
        "INSERT INTO u VALUES (1)",
        "ALTER TABLE u SET ENGINE b",
        "BEGIN",
        "SAVEPOINT s",
        "SELECT FROM u FOR UPDATE");
    two.must("BEGIN", "UPDATE t SET v = 2 WHERE id = 1");
    List<AtomicInteger> reports =
        ENGINE_B.stream()
            .map(node -> tap(node).count(WaitReports.Report.class::isInstance))
            .toList();
    List<Tap.Trap> ends =
        ENGINE_B.stream()
            .map(node ->
                tap(node)
                    .holdRequest(message ->
                        message instanceof WaitReports.Report report && report.edges().isEmpty()))
            .toList();
    CompletableFuture<String> earlier = two.start("SELECT id FROM u FOR UPDATE");
    while (reports.stream().allMatch(count -> count.get() < 3)) {
      one.awaitLockWaitOf(earlier);
    }
    one.must("ROLLBACK TO s");
    assertThat(earlier.join()).isEqualTo("1");

    CompletableFuture<String> later = one.start("UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v");
    two.must("SELECT pg_sleep(0.4)", "COMMIT");
    ends.forEach(Tap.Trap::open);
    assertThat(later.join()).isEqualTo("3");
  }
}
