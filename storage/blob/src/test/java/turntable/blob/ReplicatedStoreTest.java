package turntable.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.blob.BlobException.Reason;
import turntable.net.Address;
import turntable.net.Transport;

class ReplicatedStoreTest {
  @TempDir Path root;
  private final Map<String, byte[]> written = new ConcurrentSkipListMap<>();
  private final Random random = new Random(1);

  private void write(BlobStore store, int count) {
    for (int i = 0; i < count; i++) {
      byte[] contents = new byte[1 + random.nextInt(20_000)];
      random.nextBytes(contents);
      String name = "tables/" + Long.toHexString(random.nextLong());
      store.put(name, contents);
      written.put(name, contents);
    }
  }

  private void readAll(BlobStore store) {
    written.forEach(
        (name, contents) -> assertThat(store.get(name, 0, contents.length)).isEqualTo(contents));
  }

  private static void assertFails(Reason reason, Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            BlobException.class, failure -> assertThat(failure.reason()).isEqualTo(reason));
  }

  @Test
  void readsFromItsOwnZoneWhileThatAnswers() {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster.store, 20);
      List<Address> asked = new CopyOnWriteArrayList<>();
      Transport noting =
          (Transport)
              Proxy.newProxyInstance(
                  Transport.class.getClassLoader(),
                  new Class<?>[] {Transport.class},
                  (_, method, arguments) -> {
                    asked.add((Address) arguments[0]);
                    return method.invoke(cluster.client, arguments);
                  });
      for (String name : written.keySet()) {
        asked.clear();
        new ReplicatedStore(noting, cluster.catalog, "zone1").getWhole(name);

        assertThat(asked).startsWith(cluster.placement().node("b1").orElseThrow().address());
      }

      cluster.stop("b1");
      readAll(new ReplicatedStore(noting, cluster.catalog, "zone1"));
    }
  }

  @Test
  void readsRangesListsAndDeletes() {
    try (BlobCluster cluster = new BlobCluster(root, 4)) {
      write(cluster.store, 60);
      written.forEach((name, contents) -> {
        int start = random.nextInt(contents.length);
        int length = random.nextInt(contents.length - start + 1);
        byte[] expected =
            ByteBuffer.allocate(length + 1).put(contents, start, length).put(contents[0]).array();
        assertThat(cluster.store.get(name, new int[] {start, 0}, new int[] {length, 1}))
            .isEqualTo(expected);
      });
      cluster.settle();
      List<String> names = List.copyOf(written.keySet());
      assertThat(cluster.store.list(names.get(9), 20)).isEqualTo(names.subList(10, 30));
      cluster.store.delete(names.getFirst());
      assertFails(Reason.MISSING, () -> cluster.store.get(names.getFirst(), 0, 1));
      assertThatThrownBy(() -> cluster.store.put("../outside", new byte[1]))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void aListingFailsRatherThanMissAnObject() {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      cluster.stop("b2");
      write(cluster.store, 3);
      cluster.start("b2");
      cluster.stop("b0");
      assertThat(cluster.store.list("", 10)).containsExactlyElementsOf(written.keySet());
      cluster.stop("b1");
      assertFails(Reason.UNAVAILABLE, () -> cluster.store.list("", 10));
    }
  }

  @Test
  void aListingFindsObjectsThatMovedSinceItsLastMap() {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster.store, 20);
      for (int i = 3; i < 9; i++) {
        cluster.add("b" + i);
      }
      cluster.settle();
      assertThat(cluster.store.list("", 100)).containsExactlyElementsOf(written.keySet());
    }
  }

  @Test
  void chosenNamesCanBeStoredWhileTwoNodesInDifferentZonesAreUp() {
    try (BlobCluster cluster = new BlobCluster(root, 9)) {
      List.of("b0", "b1", "b2", "b3", "b5", "b6", "b7").forEach(cluster::stop);
      for (int i = 0; i < 20; i++) {
        String name =
            cluster.store.chooseName(() -> "tables/" + Long.toHexString(random.nextLong()));
        cluster.store.put(name, new byte[] {1});
      }
      assertThat(cluster.files("b4")).hasSize(20);
      assertThat(cluster.files("b8")).hasSize(20);
    }
  }

  @Test
  void groupsSpanZones() {
    try (BlobCluster cluster = new BlobCluster(root, 6)) {
      Placement map = cluster.placement();
      assertThat(map.groups())
          .allSatisfy(group ->
              assertThat(
                      group.members().stream()
                          .map(name -> map.node(name).orElseThrow().zone())
                          .distinct())
                  .hasSize(3));
    }
  }

  @Test
  void worksWithANodeDeadOrFrozenAndRepairsItAfterwards() {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster.store, 20);
      cluster.freeze("b0");
      write(cluster.store, 20);
      readAll(cluster.store);
      cluster.stop("b0");
      write(cluster.store, 20);
      assertThat(cluster.repair.repair().nodesDown()).containsExactly("b0");
      assertFails(Reason.UNAVAILABLE, () -> cluster.store.get("never-written", 0, 1));
      cluster.start("b0");
      readAll(cluster.store);
      cluster.settle();
      cluster.stop("b1");
      cluster.stop("b2");
      readAll(cluster.store);
    }
  }

  @Test
  void replacesEmptiedAndDamagedCopies() throws IOException {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster.store, 40);
      cluster.settle();
      cluster.stop("b0");
      for (Path file : cluster.files("b0")) {
        Files.delete(file);
      }
      cluster.start("b0");
      for (Path file : cluster.files("b1")) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[random.nextInt(bytes.length)] ^= 4;
        Files.write(file, random.nextBoolean() ? bytes : Arrays.copyOf(bytes, bytes.length / 2));
      }
      readAll(cluster.store);
      cluster.repair.scrubAll();
      assertThat(cluster.files("b1")).isEmpty();
      cluster.settle();
      assertThat(cluster.files("b1")).hasSize(40);
      cluster.stop("b1");
      cluster.stop("b2");
      readAll(cluster.store);
    }
  }

  @Test
  void aNodeWhoseDirectoryVanishesAcknowledgesNothingUntilItIsRefilled() throws IOException {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster.store, 20);
      cluster.settle();
      Files.move(root.resolve("b0"), root.resolve("gone"));
      BlobProtocol.Put put =
          new BlobProtocol.Put(1, "new", new byte[0], BlobProtocol.checksum(new byte[0]));
      assertThat(
              new Nodes(cluster.client, cluster.catalog)
                  .ask(
                      cluster.placement(),
                      List.of("b0"),
                      BlobProtocol.PUT,
                      put,
                      Duration.ofSeconds(10))
                  .get("b0"))
          .isNotEqualTo(BlobProtocol.Stored.YES);
      write(cluster.store, 5);
      cluster.settle();
      assertThat(cluster.files("b0")).hasSize(25);
    }
  }

  @Test
  void refusesWhenTooFewNodesHaveRoom() {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      cluster.stop("b0");
      cluster.start("b0", Long.MAX_VALUE);
      write(cluster.store, 5);
      assertThat(cluster.repair.repair().healthy()).isFalse();
      cluster.stop("b1");
      cluster.start("b1", Long.MAX_VALUE);
      assertFails(Reason.FULL, () -> cluster.store.put("more", new byte[10]));
      readAll(cluster.store);
    }
  }

  @Test
  void losesNothingWhileEveryNodeIsReplacedUnderWrites() {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      ReplicatedStore idle = new ReplicatedStore(cluster.client, cluster.catalog);
      write(idle, 100);
      AtomicBoolean stop = new AtomicBoolean();
      CompletableFuture<Void> writing =
          CompletableFuture.runAsync(
              () -> {
                while (!stop.get()) {
                  write(cluster.store, 1);
                  LockSupport.parkNanos(2_000_000);
                }
              },
              Thread::startVirtualThread);
      assertThatThrownBy(() -> cluster.repair.remove("b0"))
          .hasMessageContaining("add another first");
      for (int i = 0; i < 3; i++) {
        cluster.add("b" + (i + 3));
        // The first dies before it is removed; the others hand over.
        if (i == 0) {
          cluster.stop("b0");
        }
        cluster.repair.remove("b" + i);
        for (int round = 0; round < 20 && cluster.repair.nodes().contains("b" + i); round++) {
          cluster.repair.repair();
        }
        assertThat(cluster.repair.nodes()).doesNotContain("b" + i);
        if (i > 0) {
          cluster.stop("b" + i);
        }
      }
      stop.set(true);
      writing.join();
      cluster.settle();
      readAll(idle);
      assertThat(List.of("b3", "b4", "b5"))
          .allSatisfy(node -> assertThat(cluster.files(node)).hasSize(written.size()));
    }
  }

  @Test
  void aNodeCanBeAddedWhileAnotherIsDead() {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      write(cluster.store, 50);
      cluster.stop("b0");
      cluster.add("b4");
      cluster.repair.repair();
      write(cluster.store, 50);
      cluster.repair.repair();
      assertThat(cluster.repair.repair().movingGroups()).isZero();
      cluster.repair.remove("b0");
      cluster.settle();
      cluster.stop("b1");
      cluster.stop("b2");
      readAll(cluster.store);
    }
  }

  @Test
  void aMoveWaitsWhileAcknowledgedPutsMayBeOutOfReach() {
    Placement.Group moving = new Placement.Group(List.of("a", "b", "new"), "new", "old");
    assertThat(moving.isCoveredBy(List.of("a", "b"))).isTrue();
    assertThat(moving.isCoveredBy(List.of("a", "old", "new"))).isTrue();
    assertThat(moving.isCoveredBy(List.of("a", "new"))).isFalse();
    assertThat(moving.isCoveredBy(List.of("a", "old"))).isFalse();
    assertThat(new Placement.Group(List.of("only", "new"), "new", null).isCoveredBy(List.of("new")))
        .isFalse();
  }

  @Test
  void growsFromOneNodeAndShedsSurplusCopies() {
    try (BlobCluster cluster = new BlobCluster(root, 1)) {
      write(cluster.store, 50);
      for (int i = 1; i < 5; i++) {
        cluster.add("b" + i);
      }
      cluster.settle();
      readAll(cluster.store);
      assertThat(IntStream.range(0, 5).map(i -> cluster.files("b" + i).size()).sum())
          .isEqualTo(150);
    }
  }

  @Test
  void aRestartedNodeRefusesAPutUnderAnOldMap() {
    try (BlobCluster cluster = new BlobCluster(root, 3)) {
      cluster.add("b3");
      cluster.stop("b0");
      cluster.start("b0");
      BlobProtocol.Put late =
          new BlobProtocol.Put(1, "late", new byte[0], BlobProtocol.checksum(new byte[0]));
      assertThat(
              new Nodes(cluster.client, cluster.catalog)
                  .ask(
                      cluster.placement(),
                      List.of("b0"),
                      BlobProtocol.PUT,
                      late,
                      Duration.ofSeconds(10)))
          .containsEntry("b0", BlobProtocol.Stored.STALE_MAP);
    }
  }

  @Test
  void aFullDiskStillTakesWhatLeadsToFreeSpace() {
    try (BlobCluster cluster = new BlobCluster(root, 1)) {
      cluster.stop("b0");
      cluster.start("b0", 2 * root.toFile().getUsableSpace());
      assertFails(Reason.FULL, () -> cluster.store.put("tables/a.parquet", new byte[1]));
      cluster.store.put("tables/a.history", new byte[1]);
      assertThat(cluster.files("b0")).hasSize(1);
    }
  }
}
