package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.engineapi.Request;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.WatchedTransport;
import turntable.system.simulation.InVirtualTime;

/** A move that is large and busy enough to be rehearsed. */
@InVirtualTime
class WarmMoveTest {
  private static final int TABLES = 1_000;
  private static final int RARE_FORMS = 8;
  private static final String NEWEST = " FROM turntable.migrations ORDER BY id DESC LIMIT 1";

  /** Of the reads that reached engine B outside a batch. */
  private final Queue<Request.Purpose> purposes = new ConcurrentLinkedQueue<>();

  private EmbeddedCluster cluster;
  private Sql sql;
  private int updates;

  @BeforeEach
  void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory, this::watch);
    sql = new Sql(cluster.connect());
    sql.run("SET turntable.result_cache = off");
    for (int first = 0; first < TABLES; first += 100) {
      StringBuilder script = new StringBuilder();
      for (int i = first; i < first + 100; i++) {
        script.append("CREATE TABLE t%d (k int PRIMARY KEY, n int);".formatted(i));
      }
      sql.run(script.toString());
    }
    sql.run("INSERT INTO t0 VALUES (1, 0)");
    serve(8);
    sql.run("CALL turntable.migrate('b', '*')");
  }

  @AfterEach
  void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  @Test
  void aPlanThatIsFirstUsedDuringTheWavesIsOnBBeforeItsTable() throws SQLException {
    while (Integer.parseInt(sql.run("SELECT moved" + NEWEST)) < TABLES / 2) {
      serve(1);
    }
    runRareForms();
    runRareForms();
    while (sql.run("SELECT state" + NEWEST).equals("running")) {
      serve(1);
    }
    assertThat(sql.run("SELECT state, moved" + NEWEST)).isEqualTo("done|" + TABLES);
    purposes.clear();
    runRareForms();

    assertThat(purposes).allMatch(purpose -> purpose == Request.Purpose.SAMPLE);
    assertThat(sql.run("SELECT n FROM t0")).isEqualTo(String.valueOf(updates));
  }

  @Test
  void aPauseEndsTheRehearsal() throws SQLException {
    serve(2);
    assertThat(purposes).contains(Request.Purpose.REHEARSAL);
    sql.run("CALL turntable.pause_migration()");
    serve(2);
    purposes.clear();
    serve(1);
    assertThat(purposes).doesNotContain(Request.Purpose.REHEARSAL);
  }

  private void runRareForms() throws SQLException {
    for (int form = 1; form <= RARE_FORMS; form++) {
      sql.run("SELECT k%s FROM t%d WHERE k = 1".formatted(", n".repeat(form), TABLES - 1));
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  private void serve(int seconds) throws SQLException {
    for (Deadline end = Deadline.after(Duration.ofSeconds(seconds)); !end.passed(); updates++) {
      sql.run("UPDATE t0 SET n = n + 1 WHERE k = 1");
      for (int i = 0; i < 15; i++) {
        sql.run("SELECT n FROM t0 WHERE k = 1");
      }
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    }
  }

  private Transport watch(String node, Transport network) {
    return !node.startsWith("engine-b")
        ? network
        : new WatchedTransport(
            network,
            work -> {
              if (work instanceof Request.Read read) {
                purposes.add(read.purpose());
              }
            });
  }
}
