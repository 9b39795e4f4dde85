package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.system.simulation.InVirtualTime;

/** What a large transaction may do to the others as it commits. */
@InVirtualTime
class LargeCommitsTest extends TappedCluster {
  @ParameterizedTest
  @ValueSource(ints = {2, 9})
  void itHoldsUpItsTablesInOneOrder(int tables) {
    assertSealedInTurn(tables);
  }

  private void assertSealedInTurn(int tables) {
    for (int i = 0; i < tables; i++) {
      one.must("CREATE TABLE u" + i + " (LIKE t INCLUDING ALL)");
    }
    one.must("BEGIN");
    for (int i = tables - 1; i >= 0; i--) {
      one.must("INSERT INTO u" + i + " SELECT g, 0 FROM generate_series(11, 1510) g");
    }
    Set<Long> sealed = ConcurrentHashMap.newKeySet();
    Tap.Trap first =
        tap("proxy-1")
            .holdRequest(message ->
                message instanceof Request request
                    && request.work() instanceof Request.Seal seal
                    && sealed.add(seal.target().head().id()));
    CompletableFuture<String> commit = one.start("COMMIT");
    first.awaitSprung();
    two.must("INSERT INTO u1 VALUES (1, 0)");
    int asked = sealed.size();
    first.open();
    commit.join();
    assertThat(asked).isEqualTo(1);
    assertThat(two.must("SELECT (SELECT count(*) FROM u0), count(*) FROM u1"))
        .isEqualTo("1500|1501");
  }

  @Test
  void longNumbersDoNotRideInTheLog() {
    one.must("CREATE TABLE n (id int PRIMARY KEY, n numeric)", "BEGIN");
    AtomicInteger largest = new AtomicInteger();
    for (String node : new String[] {"engine-a-1", "engine-a-2"}) {
      tap(node)
          .holdReply(reply -> {
            if (reply instanceof Reply.Written written && written.staged() != null) {
              largest.accumulateAndGet(written.staged().change().length, Math::max);
            }
            return false;
          });
    }
    one.must("INSERT INTO n SELECT g, repeat('7', 20000)::numeric FROM generate_series(1, 100) g");
    one.must("COMMIT");
    assertThat(largest.get()).isBetween(1, 256 << 10);
    assertThat(two.must("SELECT sum(length(n::text)) FROM n")).isEqualTo("2000000");
  }
}
