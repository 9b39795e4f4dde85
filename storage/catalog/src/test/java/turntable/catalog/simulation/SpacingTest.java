package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Member;
import turntable.catalog.protocol.Request;
import turntable.catalog.raft.Tuning;
import turntable.catalog.state.Limits;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Transport;

/** When a busy node of a large fleet sends its batches to a far leader, on the simulated clock. */
class SpacingTest {
  private static final Duration LONG = Duration.ofSeconds(5);
  private static final int REQUESTS = 15_000;

  private final World world = new World(1);
  private final SimulatedNetwork network = new SimulatedNetwork(world, 8_000_000);
  private final List<Address> seeds = Simulation.addresses("member", 3);
  private final List<Long> sentAt = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchesLeaveEvenlyAndNotInBunches(boolean commands) {
    network.calm();
    Tuning tuning = new Tuning(Limits.DEFAULT, 100_000, 1 << 20, 1 << 20);
    seeds.forEach(seed ->
        new SimulatedMember(seed, world, network, seeds, tuning, new ArrayList<>()).startIfDown());
    CatalogClient busy =
        Simulation.addresses("node", 40).stream().map(this::join).toList().getFirst();
    world.runFor(LONG);

    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (int i = 0; i < REQUESTS; i++) {
      world.within(
          LONG,
          () -> {
            Deadline deadline = new Deadline(world.now() + LONG.toNanos());
            answers.add(
                commands ? busy.reserve(1, 1, deadline) : busy.readPoint(new long[] {1}, deadline));
          });
    }
    world.runFor(LONG.plusSeconds(1));

    assertThat(answers).hasSize(REQUESTS).allSatisfy(answer -> assertThat(answer).isCompleted());
    assertThat(sentAt).hasSizeLessThan(commands ? REQUESTS / 10 : REQUESTS / 4);
    // Waiting for answers gives 2.3. Slots that lengthen in a slow sync keep it above 1.
    assertThat(bunching()).isLessThan(1.4);
  }

  /** A request's mean wait for the next batch, against what it would be with even gaps. */
  private double bunching() {
    double squares = 0;
    for (int i = 1; i < sentAt.size(); i++) {
      squares += Math.pow((double) (sentAt.get(i) - sentAt.get(i - 1)), 2);
    }
    return squares
        * (sentAt.size() - 1)
        / Math.pow((double) (sentAt.getLast() - sentAt.getFirst()), 2);
  }

  private CatalogClient join(Address address) {
    SimulatedProcess process = new SimulatedProcess(world);
    Transport watched =
        new WatchedTransport(
            network.attach(address, process),
            (_, request) -> {
              if (request instanceof Request.Heads || request instanceof Request.Submit) {
                sentAt.add(world.now());
              }
            });
    CatalogClient client = CatalogClient.connect(watched, seeds, List.of(), process);
    client.join(
        new Member(address.toString(), Member.Role.PROXY, address, "zone", 1),
        () -> Long.MAX_VALUE);
    return client;
  }
}
