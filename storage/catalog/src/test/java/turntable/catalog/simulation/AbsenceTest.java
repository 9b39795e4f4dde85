package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.CatalogClient;
import turntable.catalog.Commits;
import turntable.catalog.api.Absences;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.Sighting;
import turntable.catalog.raft.Tuning;
import turntable.net.Address;

/** A member that is taken out of the voters, and what the other two can then do without it. */
class AbsenceTest extends ThreeMembers {
  private static final Duration PAST_PATIENCE = Duration.ofSeconds(35);

  private final CatalogClient writer = client(new Address("writer", 1));
  private SimulatedMember leader;
  private SimulatedMember follower;
  private SimulatedMember absent;
  private long tables;
  private int readers;

  private void start(int version) {
    network.calm();
    members.forEach(SimulatedMember::startIfDown);
    finish(writer.raiseVersion(version, deadline()));
    leader = members.stream().filter(SimulatedMember::leads).findFirst().orElseThrow();
    follower = members.get((members.indexOf(leader) + 1) % 3);
    absent = members.get((members.indexOf(leader) + 2) % 3);
    write();
  }

  private void startAndLoseOne() {
    start(Absences.SINCE_VERSION);
    absent.process().kill();
    world.runFor(Duration.ofSeconds(2));
    assertThat(status().absences().excused()).containsExactly(absent.address);
  }

  private void write() {
    CommitId id = new CommitId(read().position(), ++tables);
    assertThat(finish(writer.commit(Commits.createTable(id, tables), deadline())))
        .isInstanceOf(Outcome.Committed.class);
  }

  /** By a client that has seen nothing, and so cannot object to a loss. */
  private ReadPoint read() {
    return finish(client(new Address("reader", ++readers)).allTables(deadline()));
  }

  private CatalogStatus status() {
    return finish(writer.status(deadline()));
  }

  private void assertAllAreBack() {
    assertThat(status().with(CatalogStatus.Health.UP)).hasSameElementsAs(seeds);
    assertThat(status().absences()).isEqualTo(Absences.NONE);
    assertThat(read().tables()).hasSize((int) tables);
    assertThat(crashes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "leader, own", "leader, old", "leader, empty",
    "follower, own", "follower, old", "follower, empty"
  })
  void anotherMemberMayRestartWithAnyDisk(String who, String disk) {
    startAndLoseOne();
    SimulatedMember victim = who.equals("leader") ? leader : follower;
    SimulatedDisk old = victim.backUp();
    write();
    if (!disk.equals("own")) {
      victim.replaceDisk(disk.equals("old") ? old : new SimulatedDisk());
    }
    restart(victim);
    world.runFor(Duration.ofSeconds(1));
    assertThat(members).anyMatch(each -> each.leads() && each.replica().servingTerm().isPresent());
    write();
    absent.startIfDown();
    assertThat(read().tables()).hasSize(3);
    assertAllAreBack();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoThatRestartAtOnceWaitForTheThird(boolean pastASnapshot) {
    startAndLoseOne();
    for (int i = 0; pastASnapshot && i < 2 * SNAPSHOT_ENTRIES; i++) {
      var _ = writer.reserve(1, 1, deadline());
      world.runFor(Duration.ofMillis(20));
    }
    leader.losePower();
    follower.losePower();
    leader.startIfDown();
    follower.startIfDown();
    assertThat(read()).isNull();
    assertThat(status().awaited()).containsExactly(absent.address);
    absent.replaceDisk(new SimulatedDisk());
    absent.startIfDown();
    write();
    assertAllAreBack();
  }

  @Test
  void aSecondStopWouldNeedTheMemberThatIsOut() {
    startAndLoseOne();
    assertThat(status().awaitedAfterRestartOf(follower.address)).isEmpty();
    follower.losePower();
    assertThat(status().awaitedAfterRestartOf(leader.address))
        .containsExactlyInAnyOrder(follower.address, absent.address);
  }

  @Test
  void oneRestartDoesNotWaitToHearFromDeadNodes() {
    startAndLoseOne();
    members.forEach(member -> member.hearing = new CompletableFuture<>());
    restart(follower);
    assertThat(read().tables()).hasSize(1);
  }

  @Test
  void twoOldDisksStillWaitForWhatANodeHasSeen() {
    startAndLoseOne();
    SimulatedDisk ofLeader = leader.backUp();
    SimulatedDisk ofFollower = follower.backUp();
    write();
    List<Sighting> seen = List.of(writer.witness().seen());
    members.forEach(member -> member.hearing = CompletableFuture.completedFuture(seen));
    leader.replaceDisk(ofLeader);
    follower.replaceDisk(ofFollower);
    leader.startIfDown();
    follower.startIfDown();
    assertThat(read()).isNull();
    assertThat(members).noneMatch(SimulatedMember::leads);
  }

  @Test
  void nobodyIsTakenOutWhileAMemberOfAnEarlierReleaseMayRun() {
    start(Absences.SINCE_VERSION - 1);
    absent.process().kill();
    world.runFor(PAST_PATIENCE);
    assertThat(status().absences()).isEqualTo(Absences.NONE);
    assertThat(status().awaited()).containsExactly(absent.address);
  }

  @Test
  void aMemberThatIsCutOffStaysAVoterForLonger() {
    start(Absences.SINCE_VERSION);
    isolate(absent.address);
    world.runFor(Duration.ofSeconds(20));
    network.heal();
    isolate(leader.address);
    write();
    world.runFor(PAST_PATIENCE);
    assertThat(status().absences().excused()).containsExactly(leader.address);
    network.heal();
    write();
    assertAllAreBack();
  }

  /** It never restarted, so it is above suspicion. The other two could recover without it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatIsOutMakesNoMajority(boolean withTheLeader) {
    start(Absences.SINCE_VERSION);
    absent.process().freeze();
    world.runFor(PAST_PATIENCE);
    isolate((withTheLeader ? follower : leader).address);
    absent.process().thaw();
    leader.tryToCommit(() -> true);
    assertThat(finish(writer.reserve(1, 1, deadline()))).isNull();
    assertThat(members).noneMatch(SimulatedMember::leads);
    assertThat(crashes).isEmpty();
  }

  /** The other two never hear of that entry, and commit with each other. */
  @Test
  void anEntryThatWasNeverCommittedExcusesNobody() {
    start(Absences.SINCE_VERSION);
    absent.process().freeze();
    world.runFor(Tuning.DEFAULT.patience().minusMillis(300));
    SimulatedDisk old = follower.backUp();
    isolate(leader.address);
    world.runFor(LONG);
    assertThat(leader.replica().standing().out()).containsExactly(absent.address);
    absent.process().thaw();
    write();
    absent.process().kill();
    follower.replaceDisk(old);
    follower.startIfDown();
    network.heal();
    assertThat(read()).isNull();
    absent.startIfDown();
    assertThat(read().tables()).hasSize(2);
  }

  /** The old disk says that the third member is excused, which then held the only other copy. */
  @Test
  void anOldDiskDoesNotExcuseAMemberThatHasBeenPutBack() {
    startAndLoseOne();
    SimulatedDisk old = leader.backUp();
    absent.startIfDown();
    write();
    isolate(follower.address);
    write();
    absent.process().kill();
    leader.replaceDisk(old);
    leader.startIfDown();
    network.heal();
    assertThat(read()).isNull();
    absent.startIfDown();
    assertThat(read().tables()).hasSize(3);
  }

  /** By their logs the two are all the voters, but they have become a minority. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void disksFromBeforeTheGroupGrewExcuseNobody(boolean secondIsEmpty) {
    startAndLoseOne();
    SimulatedDisk ofLeader = leader.backUp();
    SimulatedDisk ofFollower = secondIsEmpty ? new SimulatedDisk() : follower.backUp();
    absent.startIfDown();
    List<Address> five = Simulation.addresses("member", 5);
    List<SimulatedMember> rest = new ArrayList<>(List.of(absent));
    for (Address address : five.subList(3, 5)) {
      rest.add(new SimulatedMember(address, world, network, seeds, Tuning.DEFAULT, crashes));
      rest.getLast().startIfDown();
      world.runFor(LONG);
      assertThat(finish(writer.administration().addMember(address, deadline()))).isNotNull();
    }
    write();
    rest.forEach(SimulatedMember::losePower);
    leader.replaceDisk(ofLeader);
    follower.replaceDisk(ofFollower);
    leader.startIfDown();
    follower.startIfDown();
    assertThat(read()).isNull();
    rest.forEach(SimulatedMember::startIfDown);
    assertThat(read().tables()).hasSize(2);
    assertThat(crashes).isEmpty();
  }

  @Test
  void oneMayRestartWhileANewMemberIsYetToBeAdded() {
    startAndLoseOne();
    follower.settingsName(Simulation.addresses("member", 4));
    restart(follower);
    write();
  }

  @Test
  void aMemberThatIsOutLeadsARecoveryIfItsLogIsTheNewest() {
    start(Absences.SINCE_VERSION);
    absent.process().freeze();
    world.runFor(PAST_PATIENCE);
    SimulatedDisk ofLeader = leader.backUp();
    SimulatedDisk ofFollower = follower.backUp();
    write();
    isolate(follower.address);
    absent.process().thaw();
    world.runFor(LONG);
    network.heal();
    leader.replaceDisk(ofLeader);
    follower.replaceDisk(ofFollower);
    members.forEach(this::restart);
    assertThat(read().tables()).hasSize(2);
    assertAllAreBack();
  }

  @Test
  void aForcedRecoveryCountsOnTheMemberThatWasOut() {
    startAndLoseOne();
    write();
    follower.process().kill();
    absent.startIfDown();
    assertThat(read()).isNull();
    CatalogClient operator = client(new Address("operator", 1));
    assertThat(
            finish(operator.administration().recoverWithout(List.of(follower.address), deadline())))
        .isNotNull();
    assertThat(read().tables()).hasSize(2);
    assertThat(finish(operator.status(deadline())).absences().excused())
        .containsExactly(follower.address);
  }

  @Test
  void aMemberThatIsOutCanBeRemovedAndAddedAgain() {
    startAndLoseOne();
    assertThat(finish(writer.administration().removeMember(follower.address, deadline()))).isNull();
    assertThat(finish(writer.administration().removeMember(absent.address, deadline())))
        .isNotNull();
    assertThat(status().absences()).isEqualTo(Absences.NONE);
    absent.replaceDisk(new SimulatedDisk());
    absent.startIfDown();
    world.runFor(LONG);
    assertThat(finish(writer.administration().addMember(absent.address, deadline()))).isNotNull();
    assertAllAreBack();
  }
}
