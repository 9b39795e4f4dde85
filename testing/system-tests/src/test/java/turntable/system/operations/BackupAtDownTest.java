package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.control.backup.Archive;
import turntable.control.backup.LocalFolder;
import turntable.control.backup.Recovery;
import turntable.system.ProcessCluster;
import turntable.system.Shell;

class BackupAtDownTest {
  @TempDir Path root;

  private ProcessCluster smallCluster() {
    return new ProcessCluster(
        root.resolve("cluster"),
        "--catalogs=1",
        "--blobs=1",
        "--engines-a=1",
        "--engines-b=0",
        "--proxies=1");
  }

  @Test
  void downRemembersTheBackupWhenNobodyCanBeAsked() throws Exception {
    try (ProcessCluster cluster = smallCluster()) {
      cluster.turntable("backup", root.resolve("backup").toString(), "--continuous").checked();
      cluster.signal("KILL", "controller-1", "catalog-1");
      Shell.Result down = cluster.turntable("down");
      assertThat(down.status()).as(down.output()).isOne();
      assertThat(down.output()).contains("may lack the last commits");

      cluster.turntable("up", "--detach").checked();
      cluster.turntable("backup", "--stop").checked();
      cluster.signal("KILL", "controller-1", "catalog-1");
      assertThat(cluster.turntable("down").status()).isZero();
    }
  }

  @Test
  void downSaysThatTheBackupLacksACommitAndTheNextOneCopiesIt() throws Exception {
    Path backup = root.resolve("backup");
    try (ProcessCluster cluster = smallCluster()) {
      cluster.turntable("backup", backup.toString(), "--continuous").checked();
      Files.move(backup, root.resolve("unmounted"));
      try (Connection connection = cluster.connect();
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE TABLE last (id int)");
      }
      Shell.Result down = cluster.turntable("down");
      assertThat(down.status()).as(down.output()).isOne();
      assertThat(down.output()).contains("may lack the last commits");
      assertThat(cluster.status().findValuesAsText("up")).containsOnly("false");

      cluster.turntable("up", "--detach").checked();
      Files.move(root.resolve("unmounted"), backup);
    }
    assertThat(new Recovery(new Archive(new LocalFolder(backup))).at(null).catalog().tables())
        .hasSize(1);
  }
}
