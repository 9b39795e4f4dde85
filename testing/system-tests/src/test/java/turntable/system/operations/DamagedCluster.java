package turntable.system.operations;

import java.nio.file.Path;
import turntable.cli.backup.Backup;
import turntable.cli.cluster.ClusterDirectory;
import turntable.system.EmbeddedCluster;

/** What bb3bc28b stored, wrongly, for the scripts in src/test/stored/damaged. */
final class DamagedCluster {
  private DamagedCluster() {}

  static EmbeddedCluster restore(Path root) throws Exception {
    return restore("bb3bc28b.zip", root);
  }

  static EmbeddedCluster restore(String archive, Path root) throws Exception {
    return new EmbeddedCluster(unpack(archive, root));
  }

  /** Returns the directory of a cluster that has yet to start. */
  static Path unpack(String archive, Path root) throws Exception {
    Archives.unpack(Path.of("src/test/stored/damaged", archive), root);
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    new Backup(root.resolve("backup")).restoreAsNew(directory, Layouts.smallest(), "not a secret");
    return directory.root();
  }
}
