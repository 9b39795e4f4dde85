package turntable.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.api.Catalog;
import turntable.net.Address;

/** Once a node is said to be refilled or removed, the next disk may go. */
@Timeout(60)
final class ReplacingNodesTest {
  private static final int FILES = 40;

  @TempDir Path root;

  private static void write(BlobCluster cluster) {
    for (int i = 0; i < FILES; i++) {
      cluster.store.put("tables/" + i, new byte[] {(byte) i});
    }
  }

  @Test
  void everyDiskIsReplacedInTurnWithNoRepairRunning() throws IOException {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster);
      for (String name : List.of("b0", "b1", "b2")) {
        cluster.wipe(name);
        cluster.start(name);
        cluster.refill(name).done().join();
        assertThat(cluster.files(name)).hasSize(FILES);
      }
    }
  }

  @Test
  void aNodeThatHasStoppedLeavesItsDiskAlone() throws IOException {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster);
      BlobNode stopped = cluster.node("b0");
      stopped.close();
      try (Refill late = stopped.refill("b0")) {
        CompletableFuture.anyOf(late.done(), late.stalled()).join();
      }
      assertThat(root.resolve("b0/filled")).doesNotExist();
    }
  }

  @Test
  void filesComeBackFromNodesThatAForcedRecoveryForgot() {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster);
      Placement old = cluster.placement();
      for (String name : List.of("b3", "b4", "b5")) {
        cluster.add(name);
        cluster.settle();
      }
      PlacementEntry entry = new PlacementEntry(cluster.catalog);
      Placement recovered =
          new Placement(cluster.placement().version() + 1, old.nodes(), old.groups());
      assertThat(entry.replace(entry.require(), recovered)).isTrue();
      cluster.settle();
      assertThat(old.names()).allSatisfy(name -> assertThat(cluster.files(name)).hasSize(FILES));
    }
  }

  @Test
  void aNodeAtADeadOnesAddressDoesNotAnswerForIt() {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      Address freed = cluster.placement().node("b2").orElseThrow().address();
      cluster.stop("b2");
      cluster.start("b3", 0, freed);
      cluster.stop("b1");
      assertThatThrownBy(() -> cluster.store.put("tables/0", new byte[1]))
          .hasMessageContaining("too few blob nodes answered");
    }
  }

  @Test
  void aNodeAtADeadOnesAddressIsNotAdded() {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      Address freed = cluster.placement().node("b2").orElseThrow().address();
      cluster.stop("b2");
      cluster.start("b3", 0, freed);
      assertThatThrownBy(() -> cluster.repair.add(cluster.catalog.fleet().members().getLast()))
          .hasMessageContaining("b3 has the address of b2");
      assertThat(cluster.placement().names()).doesNotContain("b3");
    }
  }

  @Test
  void aNewDiskWaitsForTheNodeThatSharedItsPuts() throws IOException {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      cluster.stop("b2");
      write(cluster);
      cluster.start("b2");
      cluster.stop("b1");
      cluster.wipe("b0");
      cluster.start("b0");
      assertThat(cluster.repair.refill("b0", true, Set.of()).done()).isFalse();
      Refill refill = cluster.refill("b0");
      cluster.start("b1");
      refill.done().join();
      assertThat(cluster.files("b0")).hasSize(FILES);

      // With its own disk, it and one other node cover every put.
      cluster.stop("b1");
      cluster.stop("b0");
      cluster.start("b0");
      cluster.refill("b0").done().join();
    }
  }

  /** Changes the last byte of each file, which leaves its name, size and header right. */
  private static void damage(BlobCluster cluster, String node) throws IOException {
    for (Path file : cluster.files(node)) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length - 1]++;
      Files.write(file, bytes);
    }
  }

  @Test
  void aNodeThatStartsWithDamagedFilesIsUpOnlyOnceTheyAreReplaced() throws IOException {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster);
      cluster.settle();
      for (String name : List.of("b0", "b1", "b2")) {
        cluster.stop(name);
        damage(cluster, name);
        cluster.start(name);
        cluster.refill(name).done().join();
      }
      assertThat(cluster.repair.scrubAll()).isZero();
      assertThat(cluster.files("b0")).hasSize(FILES);
    }
  }

  @Test
  void aDamagedDiskWaitsForTheNodeThatSharedItsPuts() throws IOException {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      cluster.refill("b0").done().join();
      cluster.stop("b2");
      write(cluster);
      cluster.stop("b1");
      cluster.start("b2");
      damage(cluster, "b0");
      cluster.repair.scrubAll();
      cluster.stop("b0");
      assertThat(new ObjectDirectory(root.resolve("b0")).isNew()).isTrue();
    }
  }

  @Test
  void aRemovalLeavesThreeSoundCopies() throws IOException {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster);
      cluster.settle();
      damage(cluster, "b1");
      damage(cluster, "b2");
      cluster.add("b3");
      cluster.repair.finishMoving("b3", _ -> {});
      cluster.repair.remove("b0");
      cluster.repair.finishMoving("b0", _ -> {});
      assertThat(cluster.repair.scrubAll()).isZero();
      List.of("b1", "b2", "b3").forEach(name -> assertThat(cluster.files(name)).hasSize(FILES));
    }
  }

  @Test
  void aFormerMemberKeepsTheLastSoundCopies() throws IOException {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster);
      cluster.settle();
      cluster.add("b3");
      do {
        cluster.repair.repair();
      } while (cluster.placement().groups().stream().anyMatch(Placement.Group::isMoving));
      // The moves have ended, and the next round would have b0 delete the groups that it has left.
      for (String name : List.of("b1", "b2", "b3")) {
        damage(cluster, name);
      }
      cluster.settle();
      for (int i = 0; i < FILES; i++) {
        assertThat(cluster.store.getWhole("tables/" + i)).containsExactly(i);
      }
    }
  }

  @Test
  void aRemovalThatLosesARaceStillWaitsForItsFiles() {
    try (BlobCluster cluster = new BlobCluster(root, 4)) {
      write(cluster);
      cluster.repair.remove("b0");
      AtomicBoolean first = new AtomicBoolean(true);
      Catalog overtaken =
          (Catalog)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Catalog.class},
                  (_, method, arguments) -> {
                    if (method.getName().equals("commit") && first.getAndSet(false)) {
                      cluster.repair.repair();
                    }
                    return method.invoke(cluster.catalog, arguments);
                  });
      new BlobRepair(cluster.client, overtaken).finishMoving("b0", _ -> {});
      assertThat(cluster.repair.nodes()).doesNotContain("b0");
      List.of("b1", "b2", "b3").forEach(name -> assertThat(cluster.files(name)).hasSize(FILES));
    }
  }

  @Test
  void aRunningNodeIsNeededUntilItsFilesHaveThreeOtherCopies() {
    try (BlobCluster cluster = new BlobCluster(root, 4)) {
      cluster.stop("b3");
      write(cluster);
      cluster.repair.remove("b0");
      AtomicInteger rounds = new AtomicInteger();
      cluster.repair.finishMoving(
          "b0",
          _ -> {
            if (rounds.incrementAndGet() == 8) {
              cluster.start("b3");
            }
          });
      assertThat(cluster.files("b3")).hasSize(FILES);
    }
  }

  @Test
  void aNodeThatMissedOneRoundIsStillNeeded() {
    try (BlobCluster cluster = new BlobCluster(root, 4)) {
      cluster.stop("b3");
      write(cluster);
      cluster.repair.remove("b0");
      cluster.stop("b0");
      AtomicInteger rounds = new AtomicInteger();
      cluster.repair.finishMoving(
          "b0",
          _ -> {
            switch (rounds.incrementAndGet()) {
              case 1 -> cluster.start("b0");
              case 20 -> cluster.start("b3");
              default -> {}
            }
          });
      assertThat(cluster.files("b3")).hasSize(FILES);
    }
  }

  @Test
  void ofTwoRemovalsAtOnceNeitherEndsEarly() {
    try (BlobCluster cluster = new BlobCluster(root, 5)) {
      write(cluster);
      cluster.repair.remove("b0");
      Runnable allCopied =
          () ->
              List.of("b2", "b3", "b4")
                  .forEach(name -> assertThat(cluster.files(name)).hasSize(FILES));
      AtomicBoolean first = new AtomicBoolean(true);
      cluster.repair.finishMoving(
          "b0",
          _ -> {
            if (first.getAndSet(false)) {
              BlobRepair second = new BlobRepair(cluster.client, cluster.catalog);
              second.remove("b1");
              second.finishMoving("b1", _ -> cluster.repair.repair());
              allCopied.run();
            }
          });
      allCopied.run();
    }
  }
}
