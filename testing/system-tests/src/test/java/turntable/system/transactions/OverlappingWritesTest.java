package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import turntable.engineapi.BulkWrite;
import turntable.engineapi.Draft;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.system.simulation.InVirtualTime;

/** A large write meets a change to over 10,000 of its rows. */
@InVirtualTime
class OverlappingWritesTest extends TappedCluster {
  @Test
  void rowsThatAreGoneAreNeitherListedNorWritten() {
    assertThat(partBytes(30_000, 100)).isBetween(1L, 30_000L);
    one.must("INSERT INTO t VALUES (200, 7)");
    two.must("COMMIT");
    assertThat(one.must("SELECT count(*), sum(v) FROM t")).isEqualTo("101|107");
  }

  /** Writing all the other rows again would hold the table's writers back for long. */
  @Test
  void aSmallShareOfRowsThatAreGoneIsListed() {
    assertThat(partBytes(50_000, 39_000)).isGreaterThan(300_000L);
    CompletableFuture<String> insert = one.start("INSERT INTO t VALUES (50000, 7)");
    two.awaitLockWaitOf(insert);
    two.must("COMMIT");
    assertThat(insert.join()).isEqualTo("1 rows");
    assertThat(one.must("SELECT count(*), sum(v) FROM t")).isEqualTo("39001|39007");
  }

  @Test
  void flipsThatComeFasterThanItCatchesUpMakeItGoInChunks() {
    one.must("INSERT INTO t SELECT g, 0 FROM generate_series(3, 40000) g");
    AtomicBoolean inChunks = new AtomicBoolean();
    tap("proxy-2")
        .holdRequest(message -> {
          if (message instanceof Request request
              && request.work() instanceof BulkWrite write
              && write.input() instanceof Draft.Spooled) {
            inChunks.set(true);
          }
          return false;
        });
    one.must("BEGIN", "UPDATE t SET v = v + 1");
    CompletableFuture<String> update = two.start("UPDATE t SET v = v * 10");
    one.awaitLockWaitOf(update);
    one.must("COMMIT");
    int flips = 0;
    for (; flips < 200 && !update.isDone() && !inChunks.get(); flips++) {
      one.must("ALTER TABLE t SET ENGINE " + "ba".charAt(flips % 2));
      one.must("SELECT FROM t WHERE id = 0 FOR UPDATE", "SELECT pg_sleep(0.05)");
    }
    assertThat(update.join()).isEqualTo("40000 rows");
    assertThat(one.must("SELECT min(v), max(v) FROM t")).isEqualTo("10|10");
    assertThat(flips).isLessThan(200);
  }

  private long partBytes(int rows, int kept) {
    one.must("INSERT INTO t SELECT g, 0 FROM generate_series(3, " + rows + ") g");
    one.must("BEGIN", "DELETE FROM t WHERE id > " + kept);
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
    assertThat(update.join()).isEqualTo(kept + " rows");
    long bytes = largestPart.get();

    // After a flip only the part holds its locks.
    one.must("ALTER TABLE t SET ENGINE b");
    return bytes;
  }
}
