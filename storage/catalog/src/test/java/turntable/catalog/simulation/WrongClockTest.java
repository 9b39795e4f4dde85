package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Earlier;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Outcome.Committed;
import turntable.catalog.api.TableLog;
import turntable.catalog.state.Past;
import turntable.net.Address;

class WrongClockTest extends ThreeMembers {
  private final CatalogClient writer = client(new Address("writer", 1));

  private void passHours(long hours) {
    members.forEach(member -> member.process().stepClock(Duration.ofHours(hours)));
    world.runFor(LONG);
  }

  /**
   * The commits are at the hours 10, 20 and 30. The leader's clock names 12 or 32 for the second.
   */
  @ParameterizedTest
  @ValueSource(ints = {-8, 12})
  void theLeadersWrongClockMovesNoCommitToAnotherTime(int step) {
    network.calm();
    members.forEach(SimulatedMember::startIfDown);
    passHours(10);
    finish(writer.raiseVersion(Past.SINCE_VERSION, deadline()));
    Committed first = (Committed) create(writer, 1);
    passHours(10);
    SimulatedProcess leader =
        members.stream().filter(SimulatedMember::leads).findFirst().orElseThrow().process();
    leader.stepClock(Duration.ofHours(step));
    create(writer, 2);
    leader.stepClock(Duration.ofHours(-step));
    passHours(10);
    Committed last = (Committed) create(writer, 3);
    assertThat(positionAt(15)).isEqualTo(first.position());
    assertThat(positionAt(35)).isEqualTo(last.position());
  }

  @Test
  void aFollowersPauseDoesNotSetTheTimeOfALeaderThatIsAheadBack() {
    network.calm();
    members.forEach(SimulatedMember::startIfDown);
    create(writer, 1);
    members.stream()
        .filter(SimulatedMember::leads)
        .forEach(leader -> leader.process().stepClock(Duration.ofHours(1)));
    SimulatedProcess follower =
        members.stream().filter(each -> !each.leads()).findFirst().orElseThrow().process();
    for (int link = 0; link < 40; link++) {
      var _ =
          writer.flip(
              new CommitId(link, 10 + link),
              new long[] {1},
              link % 2 == 0 ? Engine.B : Engine.A,
              false,
              deadline());
      world.runFor(Duration.ofMillis(5));
      if (link == 2) {
        follower.freeze();
        world.runFor(Duration.ofMillis(1_500));
        follower.thaw();
      }
    }
    assertThat(finish(writer.allTables(deadline())).tables().get(1L).version()).isEqualTo(40);
    assertThat(finish(writer.tableLog(1, 0, 0, deadline())).orElseThrow().tail())
        .extracting(TableLog.Version::timeMillis)
        .isSorted();
  }

  /** The commits are at the hours 10, 20, 15 and 16. */
  @Test
  void afterAllClocksAreSetBackNoTimeLacksEarlierCommits() {
    network.calm();
    members.forEach(SimulatedMember::startIfDown);
    passHours(10);
    finish(writer.raiseVersion(Past.SINCE_VERSION, deadline()));
    Committed first = (Committed) create(writer, 1);
    passHours(10);
    create(writer, 2);
    passHours(-5);
    create(writer, 3);
    passHours(1);
    Committed last = (Committed) create(writer, 4);
    passHours(10);
    assertThat(positionAt(12)).isEqualTo(first.position());
    assertThat(positionAt(25)).isEqualTo(last.position());
    Earlier late = finish(writer.find(Duration.ofHours(27).toMillis(), deadline()));
    assertThat(late.future()).isTrue();
    assertThat(Duration.ofMillis(late.nowMillis()).toHours()).isEqualTo(26);
  }

  private long positionAt(long hour) {
    return finish(writer.find(Duration.ofHours(hour).toMillis(), deadline())).position();
  }
}
