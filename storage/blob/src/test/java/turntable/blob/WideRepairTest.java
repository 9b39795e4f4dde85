package turntable.blob;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repair among more nodes than the first 256 groups serve. */
final class WideRepairTest {
  private static final int NODES = Integer.getInteger("blob.nodes", 21);
  private static final int OBJECTS = 40 * NODES;

  @TempDir Path root;

  private static String name(int number) {
    return "tables/%05d".formatted(number);
  }

  private static Map<String, Integer> files(BlobCluster cluster, List<String> nodes) {
    return nodes.stream()
        .collect(Collectors.toMap(node -> node, node -> cluster.files(node).size()));
  }

  @Test
  void aLostNodeIsRebuiltByManyAndNothingElseMoves() {
    try (BlobCluster cluster = new BlobCluster(root, NODES - 2)) {
      IntStream.range(0, OBJECTS)
          .parallel()
          .forEach(i -> cluster.store.put(name(i), name(i).getBytes(UTF_8)));
      cluster.add("b" + (NODES - 2));
      cluster.add("b" + (NODES - 1));
      cluster.settle();
      assertThat(cluster.placement().groups()).hasSizeGreaterThan(256);
      Map<String, Integer> before = files(cluster, cluster.repair.nodes());

      cluster.stop("b0");
      cluster.repair.remove("b0");
      long copied = 0;
      for (int round = 0; round < 20 && cluster.repair.nodes().contains("b0"); round++) {
        copied += cluster.repair.repair().copied();
      }
      cluster.settle();

      Map<String, Integer> after = files(cluster, cluster.repair.nodes());
      assertThat(after.values().stream().mapToInt(count -> count).sum())
          .isEqualTo(Placement.COPIES * OBJECTS);
      assertThat((double) copied).isBetween((double) before.get("b0"), 1.3 * before.get("b0"));
      assertThat(after.keySet().stream().filter(node -> after.get(node) > before.get(node)))
          .hasSizeGreaterThan(4);

      List<String> listed = new ArrayList<>();
      for (List<String> page = cluster.store.list("", 400);
          !page.isEmpty();
          page = cluster.store.list(page.getLast(), 400)) {
        listed.addAll(page);
      }
      assertThat(listed)
          .isEqualTo(IntStream.range(0, OBJECTS).mapToObj(WideRepairTest::name).toList());
      assertThat(listed)
          .allMatch(name -> new String(cluster.store.getWhole(name), UTF_8).equals(name));
    }
  }

  @Test
  void copyingIsNeverFasterThanItsLimit() {
    Throttle throttle = new Throttle(10 << 20);
    long start = System.nanoTime();
    IntStream.range(0, 24).parallel().forEach(_ -> throttle.run(() -> new byte[100 << 10]));
    // The last few may start together, and nobody waits for them to be paid for.
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(190));
  }

  @Test
  void aNodeIsGivenUpOnlyAfterALongAbsenceAndNotWithManyOthers() {
    LostNodes lost = new LostNodes();
    Instant later = Instant.EPOCH.plus(LostNodes.PATIENCE);
    assertThat(lost.among(List.of("a", "b"), 20, Instant.EPOCH)).isEmpty();
    assertThat(lost.among(List.of("a"), 20, later.minusSeconds(1))).isEmpty();
    assertThat(lost.among(List.of("a", "b", "c"), 20, later)).isEmpty();
    assertThat(lost.among(List.of("a", "b"), 20, later)).containsExactly("a");
  }

  @Test
  void soIsOneOfAFew() {
    LostNodes lost = new LostNodes();
    Instant later = Instant.EPOCH.plus(LostNodes.PATIENCE);
    lost.among(List.of("a"), 4, Instant.EPOCH);
    assertThat(lost.among(List.of("a"), 4, later.minusSeconds(1))).isEmpty();
    assertThat(lost.among(List.of("a"), 4, later)).containsExactly("a");
  }

  @Test
  void aControllerThatStoodByMeanwhileCountsAnew() {
    LostNodes lost = new LostNodes();
    lost.among(List.of("a"), 20, Instant.EPOCH);
    assertThat(lost.among(List.of("a"), 20, Instant.EPOCH.plus(LostNodes.PATIENCE))).isEmpty();
  }
}
