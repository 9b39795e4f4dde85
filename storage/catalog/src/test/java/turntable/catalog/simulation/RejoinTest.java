package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Outcome.Committed;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.protocol.Standing.Trust;
import turntable.net.Address;
import turntable.net.Deadline;

/**
 * Sequences of faults that random runs seldom reach, each of which loses a write if one rule is
 * missing.
 */
class RejoinTest extends ThreeMembers {
  private final Address bystanderAddress = new Address("bystander", 1);
  private final CatalogClient writer = client(new Address("writer", 1));
  private final CatalogClient bystander = client(bystanderAddress);
  private SimulatedMember leader;
  private SimulatedMember forgetful;
  private SimulatedMember other;
  private long tables;

  @BeforeEach
  void start() {
    network.calm();
    members.forEach(SimulatedMember::startIfDown);
    world.runFor(LONG);
    leader = members.stream().filter(SimulatedMember::leads).findFirst().orElseThrow();
    forgetful = members.get((members.indexOf(leader) + 1) % 3);
    other = members.get((members.indexOf(leader) + 2) % 3);
    // The log then holds a rejoin entry of an earlier incarnation.
    restart(forgetful);
    assertThat(write(writer)).isInstanceOf(Committed.class);
  }

  private void runUntil(BooleanSupplier condition) {
    for (Deadline deadline = deadline();
        !condition.getAsBoolean();
        world.runFor(Duration.ofNanos(10_000))) {
      assertThat(world.now()).isLessThan(deadline.nanoTime());
    }
  }

  private Outcome write(Catalog client) {
    return create(client, ++tables);
  }

  private ReadPoint read(Catalog client) {
    return finish(client.readPoint(new long[] {tables}, deadline()));
  }

  /**
   * The others elect a leader and commit, while the old leader and the bystander hear nothing of
   * it.
   */
  private void deposeLeaderUnawares() {

    leader.process().freeze();
    isolate(leader.address);
    isolate(bystanderAddress);
    assertThat(write(writer)).isInstanceOf(Committed.class);
    network.heal();
  }

  private void reuniteOldLeaderWithOldDisk() {
    SimulatedDisk oldDisk = forgetful.backUp();
    deposeLeaderUnawares();
    isolate(other.address);
    network.separate(bystanderAddress, other.address);
    forgetful.replaceDisk(oldDisk);
    forgetful.startIfDown();
    leader.process().thaw();
    world.runFor(Duration.ofMillis(500));
    assertThat(leader.leads()).isTrue();
  }

  @Test
  void aDeposedLeaderGivesNoReadPoint() {
    deposeLeaderUnawares();
    isolate(leader.address);
    leader.process().thaw();
    assertThat(read(bystander).tables()).containsKey(tables);
  }

  @Test
  void anOldDiskDoesNotConfirmADeposedLeader() {
    reuniteOldLeaderWithOldDisk();
    assertThat(read(bystander)).isNull();
    network.heal();
    assertThat(read(bystander).tables()).containsKey(tables);
  }

  @Test
  void anOldDiskDoesNotCommitForADeposedLeader() {
    reuniteOldLeaderWithOldDisk();
    assertThat(write(bystander)).isEqualTo(new Outcome.Unknown());
    assertThat(forgetful.replica().standing().trust()).isEqualTo(Trust.SUSPECT);
  }

  @Test
  void withoutFaultsNoCommitWaitsForAResend() {
    List<Long> waits = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      world.within(
          Duration.ofSeconds(20),
          () -> {
            long start = world.now();
            var _ =
                world
                    .anyOf(List.of(writer, bystander))
                    .reserve(1, 1, deadline())
                    .thenRun(() -> waits.add(world.now() - start));
          });
    }
    world.runFor(Duration.ofSeconds(21));
    assertThat(waits).hasSize(3000).allMatch(wait -> wait < 12 * network.longestLatencyNanos());
  }

  private void commitWithoutTheOther() {
    isolate(other.address);
    assertThat(write(writer)).isInstanceOf(Committed.class);
  }

  @Test
  void anEmptyDiskDoesNotElectAMemberThatMissedACommit() {
    commitWithoutTheOther();
    leader.process().kill();
    forgetful.replaceDisk(new SimulatedDisk());
    forgetful.startIfDown();
    network.heal();
    assertThat(read(writer)).isNull();
    leader.startIfDown();
    assertThat(read(writer).tables()).containsKey(tables);
  }

  /** To the two that are left, this looks like an old disk beside a member that missed a commit. */
  @Test
  @ExpectedToFail(value = "majority-restart", withExceptions = AssertionError.class)
  void aRestartedMajorityServesWithoutTheThirdMember() {
    members.forEach(member -> member.process().kill());
    forgetful.startIfDown();
    other.startIfDown();
    assertThat(read(writer)).isNotNull();
  }

  @Test
  void takingPartInARecoveryIsNotEnoughToVoteAgain() {
    commitWithoutTheOther();
    restart(leader);
    forgetful.replaceDisk(new SimulatedDisk());
    forgetful.startIfDown();
    network.heal();
    runUntil(leader::leads);
    leader.process().kill();
    assertThat(read(writer)).isNull();
  }

  @Test
  void aMemberLeftOutOfAForcedRecoveryCannotBringBackWhatWasGivenUp() {
    commitWithoutTheOther();
    leader.process().freeze();
    forgetful.replaceDisk(new SimulatedDisk());
    forgetful.startIfDown();
    network.heal();
    isolate(leader.address);
    world.runFor(LONG);
    assertThat(finish(writer.administration().recoverWithout(List.of(leader.address), deadline())))
        .isNotNull();
    assertThat(read(writer).tables()).isEmpty();
    network.heal();
    leader.process().thaw();
    assertThat(read(bystander).tables()).isEmpty();
    assertThat(crashes).singleElement().asString().contains("forced recovery");
  }

  @Test
  void aMemberThatIsSlowToAnswerAnOperatorIsNotDown() {
    other.process().freeze();
    world.at(world.now() + Duration.ofSeconds(3).toNanos(), other.process()::thaw);
    CompletableFuture<CatalogStatus> status =
        bystander.status(new Deadline(world.now() + 3 * LONG.toNanos()));
    assertThat(finish(status).with(CatalogStatus.Health.UP)).hasSameElementsAs(seeds);
  }

  /** Only the member left out knows that the other two went on, and in which term. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsCommittedAfterAForcedRecoveryOutranksWhatWasGivenUp(boolean allRestart) {
    leader.process().kill();
    for (int i = 0; i < 3; i++) {
      assertThat(write(writer)).isInstanceOf(Committed.class);
    }
    other.process().kill();
    forgetful.replaceDisk(new SimulatedDisk());
    forgetful.startIfDown();
    leader.startIfDown();
    world.runFor(LONG);
    CatalogClient operator = client(new Address("operator", 1));
    assertThat(finish(operator.administration().recoverWithout(List.of(other.address), deadline())))
        .isNotNull();
    assertThat(write(operator)).isInstanceOf(Committed.class);
    if (allRestart) {
      members.forEach(this::restart);
    } else {
      other.startIfDown();
      world.runFor(LONG);
      while (!other.leads()) {
        restart(leader.leads() ? leader : forgetful);
        world.runFor(LONG);
      }
    }
    world.runFor(LONG);
    assertThat(finish(operator.allTables(deadline())).tables()).containsOnlyKeys(1L, tables);
  }

  @Test
  void aMemberWhoseDiskFailsStopsAndAcknowledgesNothing() {
    isolate(other.address);
    forgetful.failDiskAfter(1);
    assertThat(write(writer)).isEqualTo(new Outcome.Unknown());
    assertThat(forgetful.process().isDead()).isTrue();
  }
}
