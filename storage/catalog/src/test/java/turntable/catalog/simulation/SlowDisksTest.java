package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.catalog.CatalogClient;
import turntable.catalog.raft.Tuning;
import turntable.net.Address;
import turntable.net.Deadline;

/** All times are simulated. */
class SlowDisksTest {
  private static final Duration STEP = Duration.ofMillis(100);
  private static final Deadline NEVER = new Deadline(Duration.ofHours(1).toNanos());

  private final List<String> crashes = new ArrayList<>();
  private World world;
  private SimulatedNetwork network;
  private List<SimulatedMember> members;
  private CatalogClient client;

  private void start(int size, long seed) {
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

  @ParameterizedTest
  @CsvSource({"1,1000", "3,600", "3,1000", "3,2500", "3,40000", "5,1000", "5,40000"})
  void readsKeepTheirSpeedAndTheLeaderStays(int size, int millis) {
    start(size, 1);
    int term = leader().replica().term().term();
    members.forEach(member -> member.slowSyncsBy(Duration.ofMillis(millis)));
    CompletableFuture<Long> write = client.reserve(1, 1, NEVER);
    int writes = 0;
    for (int step = 0; step < 500; step++) {
      CompletableFuture<?> read = client.readPoint(new long[0], NEVER);
      world.runFor(STEP);
      assertThat(read).as("read %d", step).isCompleted();
      if (write.isDone()) {
        writes++;
        write = client.reserve(1, 1, NEVER);
      }
    }
    assertThat(leader().replica().term().term()).isEqualTo(term);
    assertThat(writes).isGreaterThanOrEqualTo(50_000 / millis / 2);
  }

  /** It takes the candidate's vote, the others' votes and the first entry, and perhaps a term. */
  @ParameterizedTest
  @CsvSource({"3,1000,1", "3,5000,1", "3,5000,2", "5,1000,1", "5,5000,1", "5,5000,2"})
  void anElectionTakesFourSyncs(int size, int millis, int oneIn) {
    for (long seed = 0; seed < 10; seed++) {
      start(size, seed);
      IntStream.range(0, size)
          .filter(i -> i % oneIn == 0)
          .forEach(i -> members.get(i).slowSyncsBy(Duration.ofMillis(millis)));
      leader().process().kill();
      CompletableFuture<?> read = client.readPoint(new long[0], NEVER);
      world.runFor(Duration.ofMillis(4L * millis + 1000));
      assertThat(read).as("seed %d: %s", seed, members).isCompleted();
    }
  }

  @ParameterizedTest
  @CsvSource({"3,1000", "5,3000"})
  void aRecoveryEnds(int size, int millis) {
    start(size, 1);
    members.forEach(SimulatedMember::losePower);
    for (int i = 0; i < size; i++) {
      members.get(i).slowSyncsBy(Duration.ofMillis(millis).multipliedBy(i + 1).dividedBy(size));
      members.get(i).startIfDown();
    }
    CompletableFuture<Long> write = client.reserve(1, 1, NEVER);
    world.runFor(Duration.ofMillis(10L * millis));
    assertThat(write).as("%s", members).isCompleted();
  }

  @Test
  void aLeaderThatNeedsAHungDiskIsReplacedIfTheOthersNeedNone() {
    for (long seed = 0; seed < 10; seed++) {
      start(5, seed);
      List<SimulatedMember> followers = followersWithOneHung((int) seed);
      followers.subList(1, 3).forEach(each -> network.separate(leader().address, each.address));
      CompletableFuture<Long> write = client.reserve(1, 1, NEVER);
      world.runFor(Duration.ofSeconds(6));
      assertThat(write).as("seed %d: %s", seed, members).isCompleted();
    }
  }

  @Test
  void itStaysAndServesReadsIfTheOthersAreDead() {
    start(5, 1);
    followersWithOneHung(0).subList(1, 3).forEach(each -> each.process().kill());
    CompletableFuture<Long> write = client.reserve(1, 1, NEVER);
    world.runFor(Duration.ofSeconds(20));
    CompletableFuture<?> read = client.readPoint(new long[0], NEVER);
    world.runFor(STEP);
    assertThat(read).isCompleted();
    assertThat(write).isNotDone();
  }

  /** The hung one comes first. */
  private List<SimulatedMember> followersWithOneHung(int rotation) {
    List<SimulatedMember> followers = new ArrayList<>(members);
    followers.remove(leader());
    Collections.rotate(followers, rotation);
    followers.getFirst().slowSyncsBy(Duration.ofHours(1));
    return followers;
  }

  private SimulatedMember leader() {
    return members.stream().filter(SimulatedMember::leads).findFirst().orElseThrow();
  }
}
