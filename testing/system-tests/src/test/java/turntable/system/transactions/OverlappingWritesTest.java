package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import turntable.engineapi.Reply;

/** A large write keeps nothing for each row that another has taken from under it. */
class OverlappingWritesTest extends TappedCluster {
  @Test
  void rowsThatAreGoneAreNeitherListedNorWritten() {
    one.must("INSERT INTO t SELECT g, 0 FROM generate_series(3, 30000) g");
    one.must("BEGIN", "DELETE FROM t WHERE id > 100");
    AtomicLong largestPart = new AtomicLong();
    for (String node : List.of("engine-a-1", "engine-a-2")) {
      tap(node)
          .holdReply(reply -> {
            if (reply instanceof Reply.Written written && written.staged() != null) {
              largestPart.accumulateAndGet(written.staged().bytes(), Math::max);
            }
            return false;
          });
    }
    two.must("BEGIN");
    CompletableFuture<String> update = two.start("UPDATE t SET v = v + 1");
    one.awaitLockWaitOf(update);
    one.must("COMMIT");
    assertThat(update.join()).isEqualTo("100 rows");
    assertThat(largestPart.get()).isBetween(1L, 30_000L);

    // After a flip only the part holds its locks.
    one.must("ALTER TABLE t SET ENGINE b", "INSERT INTO t VALUES (200, 7)");
    two.must("COMMIT");
    assertThat(one.must("SELECT count(*), sum(v) FROM t")).isEqualTo("101|107");
  }
}
