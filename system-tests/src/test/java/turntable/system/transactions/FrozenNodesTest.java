package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.ProcessCluster;

/** Processes that are stopped and later carry on as if no time had passed. */
class FrozenNodesTest {
  private static final String SCHEMA = "frozen";

  @Test
  void workThatWakesUpLateTakesEffectOnce(@TempDir Path root) throws SQLException {
    try (ProcessCluster cluster =
            new ProcessCluster(root, "--engines-b", "1", "--catalogs", "1", "--blobs", "1");
        Client one = new Client(cluster.connect("proxy-1"), SCHEMA);
        Client two = new Client(cluster.connect("proxy-2"), SCHEMA)) {
      one.must("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0)");
      // One of the two is the writer. It gets the write, and runs it after the other has.
      for (String node : List.of("engine-a-1", "engine-a-2")) {
        whileFrozen(cluster, node, () -> one.must("UPDATE t SET v = v + 1", "SELECT v FROM t"));
      }
      assertThat(two.must("UPDATE t SET v = v + 10 RETURNING v")).isEqualTo("12");

      one.must("BEGIN", "SELECT v FROM t FOR UPDATE", "UPDATE t SET v = 0");
      whileFrozen(cluster, "proxy-1", () -> two.must("UPDATE t SET v = v + 100"));
      assertThat(one.run("COMMIT")).isEqualTo("error 40001");
      assertThat(one.must("SELECT v FROM t")).isEqualTo("112");
    }
  }

  private static void whileFrozen(ProcessCluster cluster, String node, Runnable work) {
    cluster.signal("STOP", node);
    try {
      work.run();
    } finally {
      cluster.signal("CONT", node);
    }
  }
}
