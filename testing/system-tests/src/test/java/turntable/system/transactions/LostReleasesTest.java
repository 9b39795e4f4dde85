package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.engineapi.EngineProtocol;
import turntable.system.simulation.InVirtualTime;

/** A lock that was given up comes free though the network loses the word of it. */
@InVirtualTime
class LostReleasesTest extends TappedCluster {
  @Test
  void anAdvisoryLockBesideOneThatIsKept() {
    one.must("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_lock(2)");
    Tap.Trap word = tap("proxy-1").holdRequest(EngineProtocol.Release.class::isInstance);
    word.lose();
    one.must("SELECT pg_advisory_unlock(1)");
    word.awaitSprung();
    two.must("SET lock_timeout = '20s'", "SELECT pg_advisory_xact_lock(1)");
    assertThat(two.must("SELECT pg_try_advisory_xact_lock(2)")).isEqualTo("f");
  }

  @Test
  void aRowThatIsLockedAgainStaysLocked() {
    one.must("BEGIN", "SAVEPOINT s", "UPDATE t SET v = 1");
    Tap.Trap word = tap("proxy-1").holdRequest(EngineProtocol.Release.class::isInstance);
    word.lose();
    one.must("ROLLBACK TO s", "UPDATE t SET v = 2 WHERE id = 2");
    word.awaitSprung();
    two.must("SET lock_timeout = '20s'", "UPDATE t SET v = 3 WHERE id = 1");
    assertThat(two.run("SELECT v FROM t WHERE id = 2 FOR UPDATE NOWAIT")).isEqualTo("error 55P03");
    one.must("COMMIT");
    assertThat(two.must("SELECT sum(v) FROM t")).isEqualTo("5");
  }

  @Test
  void aRowWhoseFormerWriterPassesTheWordOn() {
    one.must("BEGIN", "SAVEPOINT s", "UPDATE t SET v = 1 WHERE id = 1");
    two.must("ALTER TABLE t SET ENGINE b", "UPDATE t SET v = 2 WHERE id = 2");
    List<Tap.Trap> words =
        Stream.of("engine-a-1", "engine-a-2")
            .map(node -> tap(node).holdRequest(EngineProtocol.Forwarded.class::isInstance))
            .toList();
    words.forEach(Tap.Trap::lose);
    one.must("ROLLBACK TO s");
    two.must("SET lock_timeout = '20s'", "UPDATE t SET v = 3 WHERE id = 1");
    assertThat(words).anyMatch(word -> word.sprung().isDone());
  }
}
