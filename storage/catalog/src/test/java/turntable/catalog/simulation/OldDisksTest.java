package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.catalog.CatalogClient;
import turntable.catalog.Commits;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.raft.Tuning;
import turntable.net.Address;
import turntable.net.Deadline;

/** Every member comes back with an old disk, while the node that knows better is cut off. */
class OldDisksTest {
  private static final Duration LONG = Duration.ofSeconds(5);

  private final World world = new World(1);
  private final SimulatedNetwork network = new SimulatedNetwork(world);
  private final List<String> crashes = new ArrayList<>();
  private final List<Address> seeds = Simulation.addresses("member", 3);
  private final List<SimulatedMember> members =
      seeds.stream()
          .map(address ->
              new SimulatedMember(
                  address,
                  world,
                  network,
                  seeds,
                  new Tuning(Simulation.LIMITS, 1000, 1 << 20, 1 << 20),
                  crashes))
          .toList();
  private final Address proxy = new Address("proxy", 1);
  private final CatalogClient newcomer = client(new Address("newcomer", 1), List.of());

  private CatalogClient client(Address address, List<Address> relays) {
    SimulatedProcess process = new SimulatedProcess(world);
    return CatalogClient.connect(network.attach(address, process), seeds, relays, process);
  }

  /** Null if the call fails. */
  private <T> T finish(Function<Deadline, CompletableFuture<T>> call) {
    CompletableFuture<T> result = call.apply(new Deadline(world.now() + LONG.toNanos()));
    world.runFor(LONG.multipliedBy(2));
    assertThat(result).isDone();
    return result.exceptionally(_ -> null).join();
  }

  private Outcome create(CatalogClient client, long table) {
    return finish(
        deadline -> client.commit(Commits.createTable(new CommitId(0, table), table), deadline));
  }

  private void restartAll() {
    members.forEach(member -> member.process().kill());
    members.forEach(SimulatedMember::startIfDown);
    world.runFor(LONG);
  }

  @Test
  @ExpectedToFail(value = "late-witness", withExceptions = AssertionError.class)
  void aLogThatUsedTheSameTermAndOutgrewTheSightingIsNoticed() {
    theCatalogServesNobodyUntilTheLossIsAccepted(false, 1, 1);
  }

  @ParameterizedTest
  @CsvSource({"false, 2, 0", "true, 2, 0", "false, 0, 3"})
  void theCatalogServesNobodyUntilTheLossIsAccepted(
      boolean relayed, int lostElections, int laterElections) {
    network.calm();
    seeds.forEach(member -> network.separate(new Address("newcomer", 1), member));
    CatalogClient node = client(proxy, relayed ? seeds : List.of());
    node.join(new Member("proxy", Member.Role.PROXY, proxy, "zone", 1), () -> Long.MAX_VALUE);
    restartAll();
    List<SimulatedDisk> old = members.stream().map(SimulatedMember::backUp).toList();
    for (int i = 0; i < lostElections; i++) {
      restartAll();
    }
    assertThat(create(node, 1)).isInstanceOf(Outcome.Committed.class);

    for (int i = 0; i < old.size(); i++) {
      members.get(i).replaceDisk(old.get(i));
    }
    network.heal();
    seeds.forEach(member -> network.separate(proxy, member));
    restartAll();
    // The new log grows past the old, so its length tells nothing.
    for (long table = 2; table < 10; table++) {
      assertThat(create(newcomer, table)).isInstanceOf(Outcome.Committed.class);
    }
    for (int i = 0; i < laterElections; i++) {
      restartAll();
    }
    network.heal();
    assertThat(finish(node::allTables)).isNull();
    assertThat(finish(newcomer::allTables)).isNull();
    restartAll();
    assertThat(finish(node::allTables)).isNull();
    assertThat(create(newcomer, 10)).isEqualTo(new Outcome.Unknown());

    Object recovered =
        finish(deadline -> newcomer.administration().recoverWithout(List.of(), deadline));
    assertThat(recovered).isNotNull();
    assertThat(finish(newcomer::allTables).tables()).hasSize(8);
    assertThat(finish(node::allTables)).isNull();
    assertThat(node.edition().outdated().getNow("")).contains("forced recovery");
    assertThat(crashes).isEmpty();
  }
}
