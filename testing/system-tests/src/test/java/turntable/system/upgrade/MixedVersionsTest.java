package turntable.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalCluster;
import turntable.net.Versions;
import turntable.system.Shell;
import turntable.system.TextRows;

/**
 * Nodes are processes of this build and of a later one, whose messages and plans have more fields.
 */
class MixedVersionsTest {
  private static final int NOW = Versions.THIS_BUILD.newest();
  private static final String TOO_OLD =
      "the cluster is at version " + (NOW + 1) + ", and this build knows versions up to " + NOW;

  @TempDir Path root;
  private long rows;

  @Test
  void theOldBuildCanComeBackUntilTheUpgradeIsFinalized() throws Exception {
    Release old = Release.withNewCluster(root.resolve("cluster"), 3, 2);
    Release next =
        old.patchedWith(
            LaterBuild.compile(
                root.resolve("next"),
                new Versions(NOW, NOW + 1),
                "turntable.blob.BlobProtocol$Put",
                "turntable.catalog.api.ReadPoint",
                "turntable.catalog.protocol.Lag",
                "turntable.catalog.raft.Message$Append",
                "turntable.engineapi.Call",
                "turntable.engineapi.Reply$Rows",
                "turntable.engineapi.Slots",
                "turntable.sql.plan.Plan$Project"));
    Release afterNext =
        old.patchedWith(LaterBuild.compile(root.resolve("after"), new Versions(NOW + 1, NOW + 2)));
    try {
      old.takeOver();
      next.takeOver("catalog-1", "catalog-2", "proxy-2", "engine-b-1");
      work(old, "proxy-1", "proxy-2");
      assertRefused(next.run("upgrade", "finalize"), "catalog-3 knows " + Versions.THIS_BUILD);

      old.takeOver("catalog-1", "catalog-2");
      work(old, "proxy-1", "proxy-2");
      old.stop("controller-1");
      assertRefused(afterNext.run("node", "start", "controller-1"), "cannot run together");

      next.takeOver("catalog-1", "catalog-2", "catalog-3", "blob-1", "engine-a-1");
      work(old, "proxy-1", "proxy-2");
      old.stop("controller-1");
      assertRefused(afterNext.run("node", "start", "controller-1"), "finalize the upgrade");
      assertRefused(afterNext.run("restart", "catalog-1"), "finalize the upgrade");

      finalizeBehindTheBackOf("proxy-1", next);
      old.stop("catalog-3");
      assertRefused(old.run("node", "start", "proxy-1"), TOO_OLD);
      assertRefused(old.run("node", "start", "catalog-3"), TOO_OLD);
      assertRefused(old.run("upgrade", "status"), TOO_OLD);
      afterNext.takeOver();
      work(old, "proxy-1", "proxy-2");
    } finally {
      old.run("down").checked();
    }
  }

  private static void finalizeBehindTheBackOf(String proxy, Release next) throws Exception {
    LocalCluster cluster = new LocalCluster(new ClusterDirectory(next.cluster()));
    ProcessHandle process = cluster.process(cluster.description().node(proxy)).orElseThrow();
    try (Connection connection = next.connect(proxy)) {
      signal("STOP", process);
      try {
        next.run("upgrade", "finalize", "--without", proxy, "--without", "controller-1").checked();
      } finally {
        signal("CONT", process);
      }
      assertThatThrownBy(() -> TextRows.of(connection, "SELECT count(*) FROM t"))
          .isInstanceOf(SQLException.class);
    }
    process.onExit().get(1, TimeUnit.MINUTES);
  }

  private static void signal(String name, ProcessHandle process) {
    Shell.run(Map.of(), List.of("sh", "-c", "kill -s " + name + " " + process.pid())).checked();
  }

  private static void assertRefused(Shell.Result result, String why) {
    assertThat(result.output()).contains(why);
    assertThat(result.status()).isOne();
  }

  /** Writes through the log and through files, with each proxy and on each engine. */
  private void work(Release release, String... proxies) throws Exception {
    for (String proxy : proxies) {
      try (Connection connection = release.connect(proxy);
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE TABLE IF NOT EXISTS t (id bigint PRIMARY KEY, n int)");
        for (String engine : List.of("a", "b")) {
          statement.execute("ALTER TABLE t SET ENGINE " + engine);
          statement.execute(
              "INSERT INTO t SELECT n, 0 FROM generate_series(%d, %d) n"
                  .formatted(rows + 1, rows + 20_000));
          rows += 20_000;
          statement.execute(
              "BEGIN; UPDATE t SET n = n + 1 WHERE id = 1; UPDATE t SET n = -1 WHERE id = "
                  + rows
                  + "; COMMIT");
          assertThat(TextRows.of(connection, "SELECT count(*), sum(n), max(n) * 20000 FROM t"))
              .containsExactly(List.of(String.valueOf(rows), "0", String.valueOf(rows)));
        }
      }
    }
  }
}
