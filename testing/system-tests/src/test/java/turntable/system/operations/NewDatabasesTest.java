package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.backup.Backup;
import turntable.cli.cluster.ClusterDirectory;
import turntable.system.EmbeddedCluster;
import turntable.system.ProcessCluster;
import turntable.system.Shell;
import turntable.system.ToleratesPauses;
import turntable.system.protocol.Psql;

/** What a new or restored database starts with. */
@ToleratesPauses
class NewDatabasesTest {
  @TempDir Path root;

  @Test
  void theContentsOfTemplate1AreNotSilentlyLeftOut() throws Exception {
    new ClusterDirectory(root).create(Layouts.smallest());
    try (EmbeddedCluster cluster = new EmbeddedCluster(root)) {
      Psql.run(cluster, "-d", "template1", "-c", "CREATE TABLE rates ()");
      assertThat(cluster.client("pg_dumpall").checked()).contains("CREATE TABLE public.rates");
      assertThat(
              cluster
                  .client("psql", "-v", "VERBOSITY=verbose", "-c", "CREATE DATABASE shop")
                  .output())
          .contains("0A000");
      Psql.run(cluster, "-c", "CREATE DATABASE shop TEMPLATE template0");
    }
  }

  @Test
  void aRestoreDropsTheTemporaryTablesOfAProxyThatItLacks() throws Exception {
    Path backup = root.resolve("backup");
    String password;
    try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("old"));
        Connection session = cluster.connect("proxy-2");
        Statement statement = session.createStatement()) {
      password = cluster.directory().firstPassword();
      statement.execute("CREATE TEMP TABLE scratch ()");
      Shell.run(
              Map.of(),
              ProcessCluster.command(
                  "backup", backup.toString(), "--dir", root.resolve("old").toString()))
          .checked();
    }
    new Backup(backup)
        .restoreAsNew(new ClusterDirectory(root.resolve("new")), Layouts.smallest(), password);
    try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("new"))) {
      assertThat(
              Psql.query(cluster, "SELECT count(*) FROM pg_namespace WHERE nspname ~ '^pg_temp_'"))
          .isEqualTo("0");
    }
  }
}
