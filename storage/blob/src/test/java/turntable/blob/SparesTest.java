package turntable.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node bN is in the zone N mod 3. */
class SparesTest {
  private static final int FILES = 60;

  @TempDir Path root;

  private BlobCluster cluster(int founders) {
    BlobCluster cluster = new BlobCluster(root, founders);
    for (int i = 0; i < FILES; i++) {
      cluster.store.put("tables/" + i, new byte[] {(byte) i});
    }
    cluster.settle();
    return cluster;
  }

  private static void lose(BlobCluster cluster, String... names) {
    List.of(names).forEach(cluster::stop);
    new Spares(cluster.client, cluster.catalog).replace(List.of(names));
  }

  private static void assertAllFilesAreOn(BlobCluster cluster, String... names) {
    cluster.settle();
    assertThat(cluster.repair.nodes()).containsExactlyInAnyOrder(names);
    assertThat(names).allSatisfy(name -> assertThat(cluster.files(name)).hasSize(FILES));
  }

  private static void assertNobodyLeaves(BlobCluster cluster) {
    assertThat(cluster.placement().nodes()).noneMatch(Placement.Node::leaving);
  }

  @Test
  void theFourthNodeTakesOverFromOneOfItsZone() {
    try (BlobCluster cluster = cluster(4)) {
      lose(cluster, "b0");
      assertAllFilesAreOn(cluster, "b1", "b2", "b3");
    }
  }

  @Test
  void twoOfFiveThatDieTogetherLeaveNoFileWithOneCopy() {
    try (BlobCluster cluster = cluster(5)) {
      lose(cluster, "b0", "b1");
      for (int round = 0; round < 5; round++) {
        var _ = cluster.repair.repair();
      }
      Map<Path, Long> copies =
          Stream.of("b2", "b3", "b4")
              .flatMap(name -> cluster.files(name).stream())
              .collect(Collectors.groupingBy(Path::getFileName, Collectors.counting()));
      assertThat(copies.values()).hasSize(FILES).allMatch(count -> count >= 2);
    }
  }

  @Test
  void aNodeThatHoldsNothingIsTakenInIfItIsNeeded() {
    try (BlobCluster cluster = cluster(3)) {
      cluster.start("b3");
      cluster.start("b4");
      lose(cluster, "b1");
      assertAllFilesAreOn(cluster, "b0", "b2", "b4");
    }
  }

  @Test
  void theLastNodeOfAZoneStays() {
    try (BlobCluster cluster = cluster(4)) {
      lose(cluster, "b1");
      assertNobodyLeaves(cluster);
    }
  }

  @Test
  void aFullDiskIsNoSpare() {
    try (BlobCluster cluster = cluster(3)) {
      cluster.start("b4", Long.MAX_VALUE);
      lose(cluster, "b1");
      assertNobodyLeaves(cluster);
      assertThat(cluster.repair.nodes()).doesNotContain("b4");
    }
  }
}
