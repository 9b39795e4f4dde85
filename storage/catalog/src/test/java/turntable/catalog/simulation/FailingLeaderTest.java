package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.catalog.api.Absences;
import turntable.catalog.raft.Tuning;

/** What a leader may conclude from its own bad links. All times are simulated. */
class FailingLeaderTest extends CalmGroup {
  private static final Duration PATIENCE = Tuning.DEFAULT.patience();

  private void start(int size) {
    start(size, 1);
    var _ = client.raiseVersion(Absences.SINCE_VERSION, NEVER);
    assertWrites();
  }

  private void assertWrites() {
    var write = client.reserve(1, 1, NEVER);
    world.runFor(Duration.ofSeconds(5));
    assertThat(write).as("%s", members).isCompleted();
  }

  private void isolate(SimulatedMember member) {
    members.forEach(other -> network.separate(member.address, other.address));
  }

  @ParameterizedTest
  @CsvSource({
    "3, both, 31", "3, from, 34", "3, to, 34", "3, both, 100",
    "5, both, 31", "5, from, 34", "5, to, 34", "5, both, 100"
  })
  void theOthersGoOnOnceItHasLostLinksAndDied(int size, String cut, int seconds) {
    start(size);
    SimulatedMember failing = leader();
    for (SimulatedMember far : followers().subList(0, size / 2)) {
      if (!cut.equals("to")) {
        network.cut(failing.address, far.address);
      }
      if (!cut.equals("from")) {
        network.cut(far.address, failing.address);
      }
    }
    assertWrites();
    world.runFor(Duration.ofSeconds(seconds - 5));
    failing.process().kill();
    assertWrites();
  }

  @Test
  void aShortPauseOfAMemberThatItCannotReachIsNoAgreement() {
    start(3);
    SimulatedMember failing = leader();
    SimulatedMember far = followers().getFirst();
    network.separate(failing.address, far.address);
    world.runFor(PATIENCE.minusSeconds(3));
    far.process().freeze();
    world.runFor(Duration.ofSeconds(5));
    far.process().thaw();
    failing.process().kill();
    assertWrites();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void itMakesWayOnceForAMemberThatReachesOneWhoIsOut(int size) {
    start(size);
    SimulatedMember failing = leader();
    SimulatedMember far = followers().getFirst();
    isolate(far);
    world.runFor(PATIENCE.plusSeconds(5));
    assertThat(failing.replica().standing().excused()).containsExactly(far.address);

    network.heal();
    network.separate(failing.address, far.address);
    world.runFor(PATIENCE.plusSeconds(5));
    assertThat(leader().replica().standing().out()).isEmpty();
    int term = leader().replica().term().term();
    world.runFor(PATIENCE.multipliedBy(3));
    assertThat(leader().replica().term().term()).isEqualTo(term);
    failing.process().kill();
    assertWrites();
  }

  /** The entry could not commit, and would keep the member from standing in for that disk. */
  @Test
  void nobodyIsTakenOutWhileCommitsWaitForAHungDisk() {
    start(3);
    List<SimulatedMember> followers = followers();
    isolate(followers.getFirst());
    world.runFor(PATIENCE.minusSeconds(1));
    followers.getLast().slowSyncsBy(Duration.ofHours(1));
    var _ = client.reserve(1, 1, NEVER);
    world.runFor(Duration.ofSeconds(5));
    network.heal();
    assertWrites();
  }

  @Test
  void aMemberWhoseDiskHangsIsTakenOutThoughAllHearIt() {
    start(3);
    SimulatedMember hung = followers().getFirst();
    hung.slowSyncsBy(Duration.ofHours(1));
    assertWrites();
    world.runFor(PATIENCE);
    assertThat(leader().replica().standing().excused()).containsExactly(hung.address);
  }

  @Test
  @ExpectedToFail("out-member")
  void aMemberThatNobodyHeardStandsInForALeaderThatDiesAsItReturns() {
    start(3);
    SimulatedMember far = followers().getFirst();
    far.process().freeze();
    world.runFor(PATIENCE.plusSeconds(5));
    leader().process().kill();
    far.process().thaw();
    assertWrites();
  }
}
