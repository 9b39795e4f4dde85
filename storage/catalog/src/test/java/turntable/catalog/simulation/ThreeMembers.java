package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.CatalogClient;
import turntable.catalog.Commits;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;
import turntable.catalog.raft.Tuning;
import turntable.net.Address;
import turntable.net.Deadline;

/** A simulated catalog for tests that choose each fault themselves. */
abstract class ThreeMembers {
  static final Duration LONG = Duration.ofSeconds(5);
  static final int SNAPSHOT_ENTRIES = 1000;

  final World world = new World(1);
  final SimulatedNetwork network = new SimulatedNetwork(world);
  final List<String> crashes = new ArrayList<>();
  final List<Address> seeds = Simulation.addresses("member", 3);
  final List<SimulatedMember> members =
      seeds.stream()
          .map(address ->
              new SimulatedMember(
                  address,
                  world,
                  network,
                  seeds,
                  new Tuning(Simulation.LIMITS, SNAPSHOT_ENTRIES, 1 << 20, 1 << 20),
                  crashes))
          .toList();

  final CatalogClient client(Address address) {
    return client(address, List.of());
  }

  final CatalogClient client(Address address, List<Address> relays) {
    SimulatedProcess process = new SimulatedProcess(world);
    return CatalogClient.connect(network.attach(address, process), seeds, relays, process);
  }

  final Deadline deadline() {
    return new Deadline(world.now() + LONG.toNanos());
  }

  /** Null if the call fails. */
  final <T> T finish(CompletableFuture<T> call) {
    world.runFor(LONG.multipliedBy(2));
    assertThat(call).isDone();
    return call.exceptionally(_ -> null).join();
  }

  final Outcome create(Catalog client, long table) {
    return finish(client.commit(Commits.createTable(new CommitId(0, table), table), deadline()));
  }

  final void restart(SimulatedMember member) {
    member.process().kill();
    member.startIfDown();
  }

  final void isolate(Address address) {
    seeds.forEach(member -> network.separate(address, member));
  }
}
