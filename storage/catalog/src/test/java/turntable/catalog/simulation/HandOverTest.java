package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.CatalogClient;
import turntable.catalog.Commits;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.TableHead;
import turntable.catalog.raft.Tuning;
import turntable.net.Address;
import turntable.net.Deadline;

class HandOverTest {
  private static final Deadline NEVER = new Deadline(Duration.ofHours(1).toNanos());

  /** The times are simulated. An ordinary election waits for at least one tick of 50 ms. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aChainGoesOnInOrderWithoutWaitingForATimer(int size) {
    World world = new World(1);
    SimulatedNetwork network = new SimulatedNetwork(world, 200_000);
    List<Address> seeds = Simulation.addresses("member", size);
    List<String> crashes = new ArrayList<>();
    List<SimulatedMember> members =
        seeds.stream()
            .map(address ->
                new SimulatedMember(address, world, network, seeds, Tuning.DEFAULT, crashes))
            .toList();
    network.calm();
    members.forEach(SimulatedMember::startIfDown);
    SimulatedProcess process = new SimulatedProcess(world);
    CatalogClient client =
        CatalogClient.connect(
            network.attach(new Address("client", 1), process), seeds, List.of(), process);
    var _ = client.commit(Commits.createTable(new CommitId(0, -1), 1), NEVER);
    world.runFor(Duration.ofSeconds(5));
    SimulatedMember leader =
        members.stream().filter(SimulatedMember::leads).findFirst().orElseThrow();
    TableHead head = leader.replica().state().allTables().tables().get(1L);

    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    List<Duration> waits = new ArrayList<>();
    for (int link = 0; link < 200; link++) {
      long sent = world.now();
      outcomes.add(
          client
              .commit(Commits.write(new CommitId(1, link), Commits.link(head, 9, link, 1)), NEVER)
              .whenComplete((_, _) -> waits.add(Duration.ofNanos(world.now() - sent))));
      if (link == 100) {
        var _ = leader.replica().handOver().thenRun(leader.process()::kill);
      }
      world.runFor(Duration.ofNanos(200_000));
    }
    world.runFor(Duration.ofSeconds(5));

    assertThat(leader.process().isDead()).isTrue();
    assertThat(crashes).isEmpty();
    assertThat(waits).hasSize(200).allMatch(wait -> wait.toMillis() < 50);
    assertThat(outcomes.stream().map(each -> ((Outcome.Committed) each.join()).versions()[0]))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 200).boxed().toList());
  }

  @Test
  void promisesHoldWhenLeadersMakeWayAmidFaults() {
    List<Simulation.Report> reports =
        LongStream.range(0, Long.getLong("simulation.count", 30))
            .parallel()
            .mapToObj(Simulation::runWithHandOvers)
            .toList();
    assertThat(reports).flatMap(Simulation.Report::violations).isEmpty();
    assertThat(reports).anyMatch(report -> report.counts().containsKey("handed over"));
  }
}
