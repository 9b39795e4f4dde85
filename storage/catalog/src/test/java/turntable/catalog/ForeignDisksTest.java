package turntable.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.catalog.TestGroup.soon;
import static turntable.net.Transport.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Origin;
import turntable.catalog.api.Outcome;
import turntable.net.Address;
import turntable.net.Deadline;

/** Members whose disks are not from the cluster that they start in. */
class ForeignDisksTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskOfAnEarlierClusterStopsItsMember(boolean allRestart) throws IOException {
    try (TestGroup group = new TestGroup(root, 3)) {
      Address member = group.members.getLast();
      createTables(group, 1, 2, 3, 4, 5);
      group.members.forEach(group::stop);
      for (Address each : group.members) {
        Files.move(group.directory(each), root.resolve("old-" + each.port()));
      }
      group.found();
      createTables(group, 9);
      var restarted = allRestart ? group.members : group.members.subList(2, 3);
      restarted.forEach(group::stop);
      Files.move(group.directory(member), root.resolve("right"));
      Files.move(root.resolve("old-" + member.port()), group.directory(member));
      for (Address each : restarted) {
        group.start(each);
      }
      assertStops(group, member, "another cluster");

      group.stop(member);
      group.wipe(member);
      group.start(member);
      group.awaitReady(member);
      assertThat(await(group.client(group.network()).readPoint(new long[] {1, 9}, soon())).tables())
          .containsOnlyKeys(9L);
    }
  }

  /** Only the first founder's disk has the part of the origin that tells two foundings apart. */
  @Test
  void newFoundersDoNotGoOnFromTheFirstMembersEarlierDisk() throws IOException {
    try (TestGroup group = new TestGroup(root, 3)) {
      createTables(group, 1);
      group.members.forEach(group::stop);
      for (Address each : group.members.subList(1, 3)) {
        group.wipe(each);
        CatalogNode.create(group.directory(each), group.members, new Origin(1, 0));
      }
      for (Address each : group.members) {
        group.start(each);
      }
      assertStops(group, group.members.getLast(), "has run before");
    }
  }

  @Test
  void aMemberWhoseOriginIsDamagedLearnsItAgain() throws IOException {
    try (TestGroup group = new TestGroup(root, 3)) {
      Address member = group.members.getFirst();
      group.stop(member);
      Path file = group.files(member, "origin").getFirst();
      byte[] sound = Files.readAllBytes(file);
      Files.write(file, new byte[10]);
      group.start(member);
      group.awaitReady(member);
      assertThat(file).hasBinaryContent(sound);
    }
  }

  @Test
  void aLoneMemberIsNotTaughtItsGroupByANodeThatWaitsToBeAdded() throws IOException {
    try (TestGroup group = new TestGroup(root, 1)) {
      Address only = group.members.getFirst();
      Address waiting = group.freeAddress();
      createTables(group, 1);
      group.members.add(waiting);
      group.start(waiting);
      for (Deadline patience = soon(); group.files(waiting, "identity").isEmpty(); ) {
        assertThat(patience.passed()).isFalse();
        LockSupport.parkNanos(5_000_000);
      }
      group.stop(only);
      group.wipe(only);
      group.start(only);
      assertStops(group, only, "holds no catalog");
    }
  }

  @Test
  void aRunningNodeIsNotTakenBackByOldDisks() throws IOException {
    try (TestGroup group = new TestGroup(root, 1)) {
      Address only = group.members.getFirst();
      Path old = Files.createDirectory(root.resolve("old"));
      group.stop(only);
      for (Path file : group.files(only, "")) {
        Files.copy(file, old.resolve(file.getFileName()));
      }
      group.start(only);
      createTables(group, 1);
      CatalogClient node = group.client(group.network());
      long seen = await(node.readPoint(new long[0], soon())).position();
      group.stop(only);
      Files.move(group.directory(only), root.resolve("right"));
      Files.move(old, group.directory(only));
      group.start(only);
      assertThat(positionOrElse(node, seen)).isEqualTo(seen);
    }
  }

  @Test
  void aLoneMemberDoesNotCopyFromOneThatWasRemoved() throws IOException {
    try (TestGroup group = new TestGroup(root, 2)) {
      CatalogClient node = group.client(group.network());
      createTables(group, 1);
      Address kept = await(node.status(soon())).leader();
      await(
          node.administration()
              .removeMember(group.members.get(1 - group.members.indexOf(kept)), soon()));
      createTables(group, 2);
      long seen = await(node.readPoint(new long[0], soon())).position();
      group.stop(kept);
      group.wipe(kept);
      group.start(kept);
      assertThat(positionOrElse(group.client(group.network()), seen)).isEqualTo(seen);
    }
  }

  private static long positionOrElse(CatalogClient node, long ifRefused) {
    return node.readPoint(new long[0], soon())
        .thenApply(point -> point.position())
        .exceptionally(_ -> ifRefused)
        .join();
  }

  private static void assertStops(TestGroup group, Address member, String why) {
    assertThat(group.node(member).ready())
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withMessageContaining(why);
  }

  private static void createTables(TestGroup group, long... ids) {
    CatalogClient client = group.client(group.network());
    for (long id : ids) {
      assertThat(await(client.commit(Commits.createTable(new CommitId(0, id), id), soon())))
          .isInstanceOf(Outcome.Committed.class);
    }
  }
}
