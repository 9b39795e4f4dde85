package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Sighting;
import turntable.net.Address;

/** Every member comes back with an old disk, while the node that knows better is cut off. */
class OldDisksTest extends ThreeMembers {
  private final Address proxy = new Address("proxy", 1);
  private final Address stranger = new Address("newcomer", 1);
  private final CatalogClient newcomer = client(stranger);

  private void restartAll() {
    members.forEach(member -> member.process().kill());
    members.forEach(SimulatedMember::startIfDown);
    world.runFor(LONG);
  }

  /** Has the node commit, and a log without that commit grow past it. Gives the right disks. */
  private List<SimulatedDisk> fork(CatalogClient node, int lostElections) {
    network.calm();
    isolate(stranger);
    node.join(new Member("proxy", Member.Role.PROXY, proxy, "zone", 1), () -> Long.MAX_VALUE);
    restartAll();
    List<SimulatedDisk> old = members.stream().map(SimulatedMember::backUp).toList();
    for (int i = 0; i < lostElections; i++) {
      restartAll();
    }
    assertThat(create(node, 1)).isInstanceOf(Outcome.Committed.class);
    List<SimulatedDisk> right = members.stream().map(SimulatedMember::backUp).toList();

    for (int i = 0; i < old.size(); i++) {
      members.get(i).replaceDisk(old.get(i));
    }
    network.heal();
    isolate(proxy);
    restartAll();
    for (long table = 2; table < 10; table++) {
      assertThat(create(newcomer, table)).isInstanceOf(Outcome.Committed.class);
    }
    return right;
  }

  private void passASnapshot() {
    for (int i = 0; i < 2 * SNAPSHOT_ENTRIES; i++) {
      var _ = newcomer.reserve(1, 1, deadline());
      world.runFor(Duration.ofMillis(20));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "false, 2, 0, false",
    "true, 2, 0, false",
    "false, 0, 3, false",
    "false, 1, 1, false",
    "true, 1, 1, false",
    "false, 0, 3, true",
    "true, 1, 2, true"
  })
  void theCatalogServesNobodyUntilTheLossIsAccepted(
      boolean relayed, int lostElections, int laterElections, boolean pastASnapshot) {
    CatalogClient node = client(proxy, relayed ? seeds : List.of());
    fork(node, lostElections);
    Sighting seen = node.witness().seen();
    if (pastASnapshot) {
      passASnapshot();
    }
    for (int i = 0; i < laterElections; i++) {
      restartAll();
    }
    network.heal();
    assertThat(finish(node.allTables(deadline()))).isNull();
    assertThat(node.witness().seen()).isEqualTo(seen);
    assertThat(finish(newcomer.allTables(deadline()))).isNull();
    restartAll();
    assertThat(finish(node.allTables(deadline()))).isNull();
    assertThat(create(newcomer, 10)).isEqualTo(new Outcome.Unknown());

    assertThat(finish(newcomer.administration().recoverWithout(List.of(), deadline()))).isNotNull();
    assertThat(finish(newcomer.allTables(deadline())).tables()).hasSize(8);
    assertThat(finish(node.allTables(deadline()))).isNull();
    assertThat(node.edition().outdated().getNow("")).contains("forced recovery");
    assertThat(crashes).isEmpty();
  }

  @Test
  void membersThatCopiedASnapshotStillTellTheHistoriesApart() {
    CatalogClient node = client(proxy);
    fork(node, 1);
    Sighting own = newcomer.witness().seen();
    passASnapshot();
    for (SimulatedMember member : members) {
      member.replaceDisk(new SimulatedDisk());
      member.startIfDown();
      world.runFor(LONG);
    }
    assertThat(finish(newcomer.holds(node.witness().seen(), deadline()))).isFalse();
    assertThat(finish(newcomer.holds(own, deadline()))).isTrue();
    assertThat(crashes).isEmpty();
  }

  /** Its log matches the leader's in every index and term. */
  @Test
  void aRightDiskThatComesBackAloneIsNotMixedWithTheOtherHistory() {
    List<SimulatedDisk> right = fork(client(proxy), 1);
    SimulatedMember follower =
        members.stream().filter(each -> !each.leads()).findFirst().orElseThrow();
    follower.replaceDisk(right.get(members.indexOf(follower)));
    follower.startIfDown();
    world.runFor(LONG);
    assertThat(crashes).singleElement().asString().contains("another history");
  }
}
