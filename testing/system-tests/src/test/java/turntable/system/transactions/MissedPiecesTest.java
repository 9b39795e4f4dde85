package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.simulation.InVirtualTime;

/** A writer that comes back from a pause has not seen the pieces that its stand-in committed. */
@InVirtualTime
class MissedPiecesTest extends TappedCluster {
  private static final String ADD = "UPDATE balances SET v = v + 1 WHERE k = 1";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PRIMARY KEY | UPDATE balances SET v = v + 100 WHERE k = 1
          UNIQUE      | UPDATE balances SET v = v + 100 WHERE k = 1
          UNIQUE      | UPDATE balances SET v = v + 100
          """)
  void itsNextWriteByKeyOverwritesNone(String key, String change) {
    one.must(
        "CREATE TABLE balances (k int %s, v int)".formatted(key),
        "INSERT INTO balances VALUES (1, 0)",
        "ALTER TABLE t SET ENGINE b",
        "UPDATE t SET v = 0");
    for (String node : List.of("engine-a-1", "engine-a-2")) {
      one.must(ADD, ADD, ADD, ADD);
      tap(node)
          .whileFrozen(() -> {
            CompletableFuture<String> first = two.start("BEGIN; " + change + "; COMMIT");
            keepBusyUntil(first);
            keepBusyUntil(two.start("BEGIN; " + change + "; COMMIT"));
          });
      one.must(ADD);
      two.must("SELECT pg_sleep(5)");
    }
    assertThat(two.must("SELECT v FROM balances")).isEqualTo("410");
  }

  /** A proxy that stays busy sends its next write with the version that it remembers. */
  private void keepBusyUntil(CompletableFuture<String> piece) {
    while (!piece.isDone()) {
      one.must("UPDATE t SET v = v + 1 WHERE id = 1", "SELECT pg_sleep(0.04)");
    }
    assertThat(piece.join()).doesNotContain("error");
  }
}
