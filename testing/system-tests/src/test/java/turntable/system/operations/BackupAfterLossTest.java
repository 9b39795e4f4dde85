package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.EmbeddedCluster;
import turntable.system.ProcessCluster;
import turntable.system.Shell;
import turntable.system.protocol.Psql;

class BackupAfterLossTest {
  private static final String LOAD = "INSERT INTO t SELECT generate_series(1, 5000)";

  @TempDir Path root;

  private Shell.Result turntable(String command, String backup, String directory) {
    return Shell.run(
        Map.of(),
        ProcessCluster.command(
            command, root.resolve(backup).toString(), "--dir", root.resolve(directory).toString()));
  }

  @Test
  void aLostFileStopsBackupsOnlyUntilItsTableIsLoadedAgain() throws IOException {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("old"))) {
      Psql.query(cluster, "CREATE TABLE t (id int PRIMARY KEY); " + LOAD);
      // A late third copy would otherwise outlive the loss.
      Shell.run(Map.of(), ProcessCluster.command("check", "--dir", root.resolve("old").toString()))
          .checked();
      try (Stream<Path> files = Files.walk(root.resolve("old/data"), 4)) {
        for (Path file : files.filter(each -> each.toString().endsWith(".parquet")).toList()) {
          Files.delete(file);
        }
      }
      assertThat(turntable("backup", "first", "old").output()).contains("no blob node has it");
      Psql.query(cluster, "TRUNCATE t; " + LOAD);
      assertThat(turntable("backup", "second", "old").checked()).contains("Backed up");
    }
  }
}
