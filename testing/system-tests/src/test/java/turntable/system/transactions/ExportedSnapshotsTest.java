package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;

/** What the workers of a parallel dump rely on. */
class ExportedSnapshotsTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ";

  @Test
  void anImporterSeesTheExportersRowsWhileThatIsOpen() throws SQLException {
    try (Client leader = new Client(EmbeddedCluster.shared().connect(), "exported");
        Client worker = new Client(EmbeddedCluster.shared().connect(), "importing")) {
      leader.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)", BEGIN);
      String name = leader.must("SELECT pg_export_snapshot()");
      worker.must(
          "DELETE FROM exported.t WHERE id = 1",
          "ALTER TABLE exported.t SET ENGINE b",
          "INSERT INTO exported.t VALUES (10)");

      worker.must(BEGIN, adopt(name), "LOCK exported.t IN ACCESS SHARE MODE NOWAIT");
      assertThat(worker.must("SELECT sum(id) FROM exported.t")).isEqualTo("3");
      assertThat(leader.must("SELECT sum(id) FROM t")).isEqualTo("3");
      assertThat(worker.run("DELETE FROM exported.t")).isEqualTo("error 0A000");

      worker.must("ROLLBACK", BEGIN, "SELECT 1");
      assertThat(worker.run(adopt(name))).isEqualTo("error 25001");
      worker.must("ROLLBACK", BEGIN);
      String earlier = "%016X".formatted(Long.parseLong(name, 0, 16, 16) - 1) + name.substring(16);
      assertThat(worker.run(adopt(earlier))).isEqualTo("error 22023");

      leader.must("COMMIT", BEGIN, "SELECT 1");
      worker.must("ROLLBACK", BEGIN);
      assertThat(worker.run(adopt(name))).isEqualTo("error 22023");
      worker.must("ROLLBACK");
      leader.must("ROLLBACK");
    }
  }

  @Test
  void anErrorEndsTheSnapshotUnlessASavepointCatchesIt() throws SQLException {
    try (Postgres oracle = new Postgres()) {
      for (Server server : List.of(oracle, EmbeddedCluster.shared())) {
        try (Client leader = new Client(server.connect(), "failing");
            Client worker = new Client(server.connect(), "too_late")) {
          leader.must(BEGIN);
          String name = leader.must("SELECT pg_export_snapshot()");
          leader.must("SAVEPOINT s");
          assertThat(leader.run("SELECT 1 / 0")).isEqualTo("error 22012");
          worker.must(BEGIN, adopt(name), "ROLLBACK", BEGIN);
          leader.must("ROLLBACK TO s", "RELEASE s");
          assertThat(leader.run("SELECT 1 / 0")).isEqualTo("error 22012");
          assertThat(worker.run(adopt(name))).isEqualTo("error 55000");
        }
      }
    }
  }

  private static String adopt(String name) {
    return "SET TRANSACTION SNAPSHOT '" + name + "'";
  }
}
