package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import turntable.catalog.CatalogClient;
import turntable.catalog.raft.Tuning;
import turntable.net.Address;
import turntable.net.Deadline;

/** A simulated catalog of any size that serves, on a quick network. */
abstract class CalmGroup {
  static final Deadline NEVER = new Deadline(Duration.ofHours(1).toNanos());

  private final List<String> crashes = new ArrayList<>();
  World world;
  SimulatedNetwork network;
  List<SimulatedMember> members;
  CatalogClient client;

  final void start(int size, long seed) {
    world = new World(seed);
    network = new SimulatedNetwork(world, 200_000);
    List<Address> seeds = Simulation.addresses("member", size);
    members =
        seeds.stream()
            .map(each -> new SimulatedMember(each, world, network, seeds, Tuning.DEFAULT, crashes))
            .toList();
    network.calm();
    members.forEach(SimulatedMember::startIfDown);
    SimulatedProcess process = new SimulatedProcess(world);
    client =
        CatalogClient.connect(
            network.attach(new Address("client", 1), process), seeds, List.of(), process);
    var _ = client.reserve(1, 1, NEVER);
    world.runFor(Duration.ofSeconds(5));
  }

  @AfterEach
  void nobodyCrashed() {
    assertThat(crashes).isEmpty();
  }

  final SimulatedMember leader() {
    return members.stream().filter(SimulatedMember::leads).findFirst().orElseThrow();
  }

  final List<SimulatedMember> followers() {
    SimulatedMember leader = leader();
    return members.stream().filter(member -> !member.equals(leader)).toList();
  }
}
