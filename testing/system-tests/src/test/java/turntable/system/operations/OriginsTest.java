package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.bench.faults.inject.Disks;
import turntable.cli.backup.Backup;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.Node;
import turntable.net.Deadline;
import turntable.system.EmbeddedCluster;
import turntable.system.ProcessCluster;
import turntable.system.Shell;
import turntable.system.protocol.Psql;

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

  @Test
  void anOldCatalogDiskIsNoticedAfterEveryNodeHasStopped(@TempDir Path root) throws Exception {
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    directory.create(Layouts.smallest());
    Path disk = directory.dataRoot().resolve("catalog-1");
    new EmbeddedCluster(directory.root()).close();
    Disks.copy(disk, root.resolve("old"));
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory.root())) {
      Psql.run(cluster, "-c", "CREATE TABLE kept AS SELECT 7 AS id");
    }
    Files.move(disk, root.resolve("right"));
    Files.move(root.resolve("old"), disk);
    try (Node member = new Node(directory, "catalog-1", transport -> transport)) {
      FutureTask<Boolean> serves =
          new FutureTask<>(() -> {
            member.start();
            return true;
          });
      Thread.startVirtualThread(serves);
      assertThatThrownBy(() -> serves.get(4, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
    }
    Disks.delete(disk);
    Files.move(root.resolve("right"), disk);
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory.root())) {
      assertThat(Psql.query(cluster, "TABLE kept")).isEqualTo("7");
    }
  }

  @Test
  void aBlobNodeRefusesTheDiskOfAnotherCluster(@TempDir Path root) throws Exception {
    ClusterDirectory other = new ClusterDirectory(root.resolve("other"));
    other.create(Layouts.smallest());
    new EmbeddedCluster(other.root()).close();
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    directory.create(Layouts.smallest());
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory.root())) {
      cluster.stop("blob-1");
      Disks.delete(directory.dataRoot().resolve("blob-1"));
      Files.move(other.dataRoot().resolve("blob-1"), directory.dataRoot().resolve("blob-1"));
      try (Node node = new Node(directory, "blob-1", transport -> transport)) {
        assertThatThrownBy(node::start).hasMessageContaining("another cluster");
      }
    }
  }

  /** A cluster without tables cannot tell whose the files are. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBlobDiskThatNamesNoClusterKeepsItsFiles(boolean hasTables, @TempDir Path root)
      throws Exception {
    String load = "CREATE TABLE t AS SELECT generate_series(1, 50000) AS id";
    ClusterDirectory other = new ClusterDirectory(root.resolve("other"));
    other.create(Layouts.smallest());
    try (EmbeddedCluster cluster = new EmbeddedCluster(other.root())) {
      Psql.run(cluster, "-c", load);
    }
    Path foreign = other.dataRoot().resolve("blob-1");
    // As an earlier release would have left it.
    Files.delete(foreign.resolve("seen"));
    List<String> theirs = tableFiles(foreign);
    try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"))) {
      Psql.run(cluster, "-c", hasTables ? load : "");
      cluster.stop("blob-1");
      Path disk = root.resolve("cluster/data/blob-1");
      Disks.delete(disk);
      Files.move(foreign, disk);
      cluster.start("blob-1");
      assertThat(disk.resolve("aside")).exists();
      assertThat(tableFiles(disk.resolve("aside"))).isNotEmpty().isEqualTo(theirs);
      assertThat(tableFiles(disk.resolve("objects")).contains(theirs.getFirst()))
          .isEqualTo(!hasTables);
    }
  }

  @Test
  void aClustersOwnBlobDiskFromAnEarlierReleaseIsTakenAsItIs(@TempDir Path root) throws Exception {
    new ClusterDirectory(root).create(Layouts.smallest());
    for (String statement :
        List.of("CREATE TABLE t AS SELECT generate_series(1, 50000)", "TABLE t")) {
      forgetOrigin(root);
      try (EmbeddedCluster cluster = new EmbeddedCluster(root)) {
        Psql.run(cluster, "-c", statement);
      }
    }
    assertThat(root.resolve("data/blob-1/aside")).doesNotExist();
  }

  /** The restored cluster's log has outgrown the disk, and names files that the disk has. */
  @Test
  void aBlobDiskFromBeforeAnEarlierReleasesRestoreKeepsItsNewerFiles(@TempDir Path root)
      throws Exception {
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    ClusterDescription layout = Layouts.smallest();
    Path backup = root.resolve("backup");
    directory.create(layout);
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory.root())) {
      Psql.run(cluster, "-c", "CREATE TABLE t AS SELECT generate_series(1, 50000) id");
      Shell.run(
              Map.of(),
              ProcessCluster.command(
                  "backup", backup.toString(), "--dir", directory.root().toString()))
          .checked();
      Psql.run(cluster, "-c", "INSERT INTO t SELECT generate_series(1, 50000)");
    }
    Path old = Files.move(directory.dataRoot(), root.resolve("old")).resolve("blob-1");
    new Backup(backup).restore(directory, layout, layout.nodes());
    Path disk = directory.dataRoot().resolve("blob-1");
    List<String> restored = tableFiles(disk);
    List<String> newer = tableFiles(old).stream().filter(file -> !restored.contains(file)).toList();
    forgetOrigin(directory.root());
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory.root())) {
      Psql.run(
          cluster,
          "-c",
          "DO 'BEGIN FOR i IN 1..200 LOOP INSERT INTO t VALUES (i); COMMIT; END LOOP; END'");
    }
    Disks.delete(disk);
    Files.move(old, disk);
    forgetOrigin(directory.root());
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory.root())) {
      assertThat(Psql.query(cluster, "SELECT count(*) FROM t")).isEqualTo("50200");
      for (Deadline patience = Deadline.after(Duration.ofMinutes(1));
          Files.exists(disk.resolve("unproven"));
          Thread.sleep(50)) {
        assertThat(patience.passed()).isFalse();
      }
    }
    assertThat(disk.resolve("aside")).exists();
    assertThat(tableFiles(disk.resolve("aside"))).isNotEmpty().isEqualTo(newer);
  }

  /** Leaves a cluster as an earlier release would have. */
  private static void forgetOrigin(Path root) throws IOException {
    for (String name :
        List.of(
            "origin.json",
            "data/catalog-1/origin",
            "data/blob-1/seen",
            "data/proxy-1/seen",
            "data/controller-1/seen")) {
      Files.deleteIfExists(root.resolve(name));
    }
  }

  private static List<String> tableFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith("tables+"))
          .sorted()
          .toList();
    }
  }

  @Test
  void aDiskThatNamesNoClusterIsRefilledOnceTheClusterHasItsName(@TempDir Path root)
      throws Exception {
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    try (EmbeddedCluster earlier = new EmbeddedCluster(directory.root())) {
      Psql.run(earlier, "-c", "CREATE TABLE earlier ()");
    }
    Files.move(directory.dataRoot(), root.resolve("old"));
    directory.foundCatalog(directory.description(), directory.description().nodes());
    // As an earlier release would have left both.
    Files.delete(directory.root().resolve("origin.json"));
    for (String member : List.of("catalog-1", "catalog-2", "catalog-3")) {
      Files.delete(directory.dataRoot().resolve(member, "origin"));
      Files.delete(root.resolve("old", member, "origin"));
    }
    Path disk = directory.dataRoot().resolve("catalog-3");
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory.root())) {
      Psql.run(cluster, "-c", "CREATE TABLE kept ()");
      cluster.stop("catalog-3");
      Disks.delete(disk);
      Disks.copy(root.resolve("old/catalog-3"), disk);
      cluster.start("catalog-3");
      assertThat(disk.resolve("aside-identity")).exists();
      assertThat(disk.resolve("origin"))
          .hasSameBinaryContentAs(disk.resolveSibling("catalog-1/origin"));
    }
  }

  private static void assertRefused(ClusterDirectory directory) throws Exception {
    try (Node member = new Node(directory, "catalog-1", transport -> transport)) {
      assertThatThrownBy(member::start).hasMessageContaining("another cluster");
    }
  }
}
