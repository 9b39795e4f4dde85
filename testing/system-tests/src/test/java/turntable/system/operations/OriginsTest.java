package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.bench.faults.inject.Disks;
import turntable.cli.backup.Backup;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.Node;
import turntable.system.EmbeddedCluster;
import turntable.system.ProcessCluster;
import turntable.system.Shell;

class OriginsTest {
  @Test
  void aLoneMemberRefusesItsDiskFromBeforeARestore(@TempDir Path root) throws Exception {
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    ClusterDescription layout = Layouts.smallest();
    Path backup = root.resolve("backup");
    directory.create(layout);
    try (EmbeddedCluster _ = new EmbeddedCluster(directory.root())) {
      Shell.run(
              Map.of(),
              ProcessCluster.command(
                  "backup", backup.toString(), "--dir", directory.root().toString()))
          .checked();
    }
    Files.move(directory.dataRoot(), root.resolve("old"));
    new Backup(backup).restore(directory, layout, layout.nodes());

    Path disk = directory.dataDirectory(layout.node("catalog-1"));
    Disks.delete(disk);
    Files.move(root.resolve("old/catalog-1"), disk);
    assertRefused(directory);

    // As an earlier release would have left it.
    Files.delete(disk.resolve("origin"));
    assertRefused(directory);
  }

  private static void assertRefused(ClusterDirectory directory) throws Exception {
    try (Node member = new Node(directory, "catalog-1", transport -> transport)) {
      assertThatThrownBy(member::start).hasMessageContaining("another cluster");
    }
  }
}
