package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.demo.FaultyEngineB;
import turntable.system.EmbeddedCluster;
import turntable.system.Installed;
import turntable.system.Postgres;
import turntable.system.ProcessCluster;
import turntable.system.Server;

/** Uses the console in headless Chromium. Pictures of its pages are left in target/. */
public class ConsoleTest {
  private static final int TABLES = Integer.getInteger("console.tables", 60);

  @TempDir private Path directory;

  @Test
  void anAdministratorDrivesAMigration() throws SQLException {
    FaultyEngineB engineB = new FaultyEngineB();
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory, engineB);
        Sql sql = new Sql(cluster.connect())) {
      sql.createPayments("payments");
      createOtherTables(sql);
      sql.run("CREATE USER clerk PASSWORD 'clerk-password'");
      sql.run("ALTER TABLE payments SET ENGINE b");
      engineB.plant("NULLS LAST", "NULLS FIRST", false);
      sql.run("SELECT id, qty, '<i>text</i>' FROM payments ORDER BY qty, id");
      browse(cluster, "migration", String.valueOf(TABLES));
    }
  }

  @Test
  void aBusyPageMisleadsNobody() {
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory)) {
      browse(cluster, "busy", "");
    }
  }

  @Test
  void aDoubleClickDismissesOneRowAndThePageSaysWhich() throws SQLException {
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory);
        Sql sql = new Sql(cluster.connect())) {
      sql.run("CREATE TABLE t (v float8)");
      for (String application : List.of("billing", "payouts")) {
        sql.run("SET application_name = " + application);
        sql.run("SELECT v FROM t WHERE random() < ALL (SELECT v FROM t)");
      }
      browse(cluster, "dismiss", "");
    }
  }

  @Test
  void aClusterThatHasLeftEngineAShowsNothingFalse() throws SQLException {
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory);
        Sql sql = new Sql(cluster.connect())) {
      sql.run("ALTER SYSTEM SET turntable.default_engine = b");
      cluster.stop("engine-a-1");
      cluster.stop("engine-a-2");
      browse(cluster, "after", "");
    }
  }

  @Test
  void aSubscriptionShowsAsItIs() throws SQLException {
    try (Postgres source = new Postgres("-c wal_level=logical");
        EmbeddedCluster cluster = new EmbeddedCluster(directory);
        Sql there = new Sql(source.connect());
        Sql here = new Sql(cluster.connect())) {
      there.run("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t");
      here.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
      here.run(
          "CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 user=postgres port=%s' PUBLICATION p WITH (copy_data = false)"
              .formatted(source.environment().get("PGPORT")));
      there.run("INSERT INTO t VALUES (1)");
      browse(cluster, "subscription", source.environment().get("PGPORT"));
    }
  }

  @Test
  void anIncidentIsPlainToSee() throws SQLException {
    try (ProcessCluster cluster = new ProcessCluster(directory)) {
      try (Sql sql = new Sql(cluster.connect())) {
        createOtherTables(sql);
      }
      browse(cluster, "incident", cluster.status().get("nodes").toString());
    }
  }

  private static void createOtherTables(Sql sql) throws SQLException {
    for (int i = 1; i < TABLES; i++) {
      sql.run("CREATE TABLE other_" + i + " (id int)");
    }
  }

  public static void browse(Server cluster, String story, String facts) {
    assertThat(
            cluster
                .client(
                    Installed.program("node"), "src/test/resources/console/" + story + ".js", facts)
                .checked())
        .isEqualTo("ok\n");
  }
}
