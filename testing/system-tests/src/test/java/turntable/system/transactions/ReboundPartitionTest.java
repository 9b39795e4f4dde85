package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.sql.memory.Futures;
import turntable.system.simulation.InVirtualTime;

/** A reader waits for a table while one of its partitions goes, and is not refused for that. */
@InVirtualTime
class ReboundPartitionTest extends TappedCluster {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          p1            | ALTER TABLE p ATTACH PARTITION p1 FOR VALUES IN (1, 3) | 1
          p1            | SELECT 1                                               | 1
          p WHERE k = 1 | ALTER TABLE p ATTACH PARTITION p1 FOR VALUES IN (1)    | 1
          p WHERE k = 1 | DROP TABLE p1                                          | 0
          """)
  void itGoesOnAfterLaterChanges(String source, String afterDetach, String count) {
    String read = "SELECT count(*) FROM " + source;
    one.must(
        "CREATE TABLE p (k int) PARTITION BY LIST (k)",
        "CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)",
        "CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2)",
        "INSERT INTO p VALUES (1), (2)");
    // A new proxy takes no locks by itself, and would wait for the partition's.
    pause(new CompletableFuture<>(), 5);
    two.must(read, "BEGIN");
    one.must("BEGIN", "ALTER TABLE p DETACH PARTITION p1", afterDetach);
    CompletableFuture<String> waiting = two.start(read);
    pause(waiting, 1);
    one.must("COMMIT");
    assertThat(waiting.join()).isEqualTo(count);
    one.must("CREATE TABLE unrelated (n int)");
    assertThat(two.run(read)).isEqualTo(count);
    two.must("COMMIT");
  }

  private static void pause(CompletableFuture<String> unfinished, int seconds) {
    assertThat(Futures.awaitFor(unfinished, Duration.ofSeconds(seconds).toNanos())).isFalse();
  }
}
