package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.api.Absences;
import turntable.catalog.protocol.Request;
import turntable.catalog.raft.Replica;
import turntable.catalog.raft.Tuning;
import turntable.catalog.state.Command;
import turntable.net.Address;

class MajorityTest {
  private final World world = new World(1);
  private final SimulatedNetwork network = new SimulatedNetwork(world);

  private final List<String> reports = new ArrayList<>();

  private List<SimulatedMember> start(int size) {
    List<Address> seeds = Simulation.addresses("member", size);
    Tuning tuning = new Tuning(Simulation.LIMITS, 1000, 1 << 20, 1 << 20);
    List<SimulatedMember> members =
        seeds.stream()
            .map(address -> new SimulatedMember(address, world, network, seeds, tuning, reports))
            .toList();
    network.calm();
    members.forEach(SimulatedMember::startIfDown);
    world.runFor(Duration.ofSeconds(5));
    return members;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6})
  void aCommitNeedsMoreThanHalf(int size) {
    List<SimulatedMember> members = start(size);
    assertOneMoreIsNeeded(
        leaderOf(members),
        members.stream().filter(member -> !member.leads()).limit(size - size / 2).toList());
  }

  /** On two disks, the loss of a minority of the five could lose it. */
  @Test
  void aCommitNeedsThreeOfFiveWhileTwoAreOut() {
    List<SimulatedMember> members = start(5);
    Replica leader = leaderOf(members).replica();
    Command raise = new Command.RaiseVersion(Absences.SINCE_VERSION);
    var _ = leader.submit(leader.term().term(), new Request.Commands(List.of(raise)), false);
    List<SimulatedMember> followers = members.stream().filter(member -> !member.leads()).toList();
    followers.subList(0, 2).forEach(member -> member.process().kill());
    world.runFor(Duration.ofSeconds(2));
    assertThat(leader.standing().excused()).hasSize(2);
    assertOneMoreIsNeeded(leaderOf(members), followers.subList(2, 3));
  }

  private static SimulatedMember leaderOf(List<SimulatedMember> members) {
    return members.stream().filter(SimulatedMember::leads).findFirst().orElseThrow();
  }

  private void assertOneMoreIsNeeded(SimulatedMember leader, List<SimulatedMember> frozen) {
    frozen.forEach(member -> member.process().freeze());

    leader.tryToCommit(() -> true);
    world.runFor(Duration.ofMillis(200));
    assertThat(reports).isEmpty();

    frozen.getFirst().process().thaw();
    world.runFor(Duration.ofMillis(200));
    assertThat(reports).singleElement().asString().startsWith("committed");
  }
}
