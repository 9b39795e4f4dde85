package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times are simulated. */
class SlowDisksTest extends CalmGroup {
  private static final Duration STEP = Duration.ofMillis(100);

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

  @ParameterizedTest
  @CsvSource({"3,600,true", "3,1000,true", "3,1400,true", "5,1000,true", "3,1000,false"})
  void readsGoOnWhenMostDisksHangInTurn(int size, int millisApart, boolean underWrites) {
    start(size, 1);
    List<SimulatedMember> next = followers().subList(0, size / 2);
    leader().slowSyncsBy(Duration.ofHours(1));
    for (int millis = 0; millis < 5_000; millis += (int) STEP.toMillis()) {
      if (millis == millisApart) {
        next.forEach(each -> each.slowSyncsBy(Duration.ofHours(1)));
      }
      if (underWrites || millis == 0) {
        var _ = client.reserve(1, 1, NEVER);
      }
      world.runFor(STEP);
    }
    CompletableFuture<?> read = client.readPoint(new long[0], NEVER);
    world.runFor(STEP);
    assertThat(read).as("%s", members).isCompleted();
  }

  /** The hung one comes first. */
  private List<SimulatedMember> followersWithOneHung(int rotation) {
    List<SimulatedMember> followers = new ArrayList<>(followers());
    Collections.rotate(followers, rotation);
    followers.getFirst().slowSyncsBy(Duration.ofHours(1));
    return followers;
  }
}
