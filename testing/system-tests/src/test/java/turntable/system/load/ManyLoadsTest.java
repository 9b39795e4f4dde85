package turntable.system.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import turntable.system.ProcessCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** Loads whose values would fill a proxy's heap succeed or are refused, and the proxy lives. */
@ToleratesPauses
class ManyLoadsTest {
  @AutoClose private static ProcessCluster cluster;

  @BeforeAll
  static void start(@TempDir Path root) {
    cluster =
        new ProcessCluster(
            root,
            "--catalogs",
            "1",
            "--blobs",
            "1",
            "--proxies",
            "1",
            "--engines-a",
            "1",
            "--engines-b",
            "1",
            "--memory",
            "3000");
  }

  @Test
  void manyLoadsOfShortFields() throws Exception {
    load("codes", "text[]", "{" + "Y,".repeat(30) + "N}", 80, 250);
  }

  @Test
  void oneLoadOfPaddedFields() throws Exception {
    load("padded", "char(30000)", "x", 1, 270);
  }

  /** Their padded constants would not all fit. A long comment keeps a plan out of the cache. */
  @ParameterizedTest
  @CsvSource({"70000, true", "70000, false", "0, false"})
  void manyPreparedStatements(int comment, boolean run) throws SQLException {
    try (Client client = new Client(cluster.connect(), "prepared_" + comment + run)) {
      for (int i = 0; i < 250; i++) {
        client.must(
            "PREPARE p%d (bool) AS SELECT /*%s*/ octet_length(CASE WHEN $1 THEN '%d'::char(2000000) END)"
                .formatted(i, "x".repeat(comment), i));
        if (run) {
          client.must("EXECUTE p" + i + " (false)");
        }
      }
      assertThat(client.run("EXECUTE p0 (true)")).isEqualTo("2000000");
    }
  }

  private static void load(String schema, String type, String row, int clients, int hundreds)
      throws Exception {
    byte[] hundred = (row + "\n").repeat(100).getBytes(UTF_8);
    CountDownLatch sending = new CountDownLatch(clients);
    Callable<Long> load =
        () -> {
          try (Connection connection = cluster.connect()) {
            CopyIn copy;
            try {
              copy =
                  connection
                      .unwrap(PGConnection.class)
                      .getCopyAPI()
                      .copyIn("COPY " + schema + ".t FROM STDIN");
              for (int i = 0; i < hundreds; i++) {
                copy.writeToCopy(hundred, 0, hundred.length);
              }
            } finally {
              sending.countDown();
            }
            sending.await();
            return copy.endCopy();
          } catch (SQLException refused) {
            assertThat(refused.getSQLState()).as(refused.getMessage()).isEqualTo("40001");
            return 0L;
          }
        };
    try (Client client = new Client(cluster.connect(), schema);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      client.must("CREATE TABLE t (v " + type + ")");
      long loaded = 0;
      for (Future<Long> each : threads.invokeAll(Collections.nCopies(clients, load))) {
        loaded += each.get();
      }
      assertThat(loaded).isPositive();
      if (loaded < 100L * hundreds * clients) {
        // One that was refused succeeds alone.
        long again = load.call();
        assertThat(again).isPositive();
        loaded += again;
      }
      assertThat(client.run("SELECT count(*) FROM t")).isEqualTo(Long.toString(loaded));
    }
  }
}
