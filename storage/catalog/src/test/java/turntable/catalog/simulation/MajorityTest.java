package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.raft.Tuning;
import turntable.net.Address;

class MajorityTest {
  private final World world = new World(1);
  private final SimulatedNetwork network = new SimulatedNetwork(world);

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6})
  void aCommitNeedsMoreThanHalf(int size) {
    List<Address> seeds = Simulation.addresses("member", size);
    Tuning tuning = new Tuning(Simulation.LIMITS, 1000, 1 << 20, 1 << 20);
    List<String> reports = new ArrayList<>();
    List<SimulatedMember> members =
        seeds.stream()
            .map(address -> new SimulatedMember(address, world, network, seeds, tuning, reports))
            .toList();
    network.calm();
    members.forEach(SimulatedMember::startIfDown);
    world.runFor(Duration.ofSeconds(5));
    SimulatedMember leader =
        members.stream().filter(SimulatedMember::leads).findFirst().orElseThrow();
    List<SimulatedMember> frozen =
        members.stream().filter(member -> !member.leads()).limit(size - size / 2).toList();
    frozen.forEach(member -> member.process().freeze());

    leader.tryToCommit(() -> true);
    world.runFor(Duration.ofMillis(200));
    assertThat(reports).isEmpty();

    frozen.getFirst().process().thaw();
    world.runFor(Duration.ofMillis(200));
    assertThat(reports).singleElement().asString().startsWith("committed");
  }
}
