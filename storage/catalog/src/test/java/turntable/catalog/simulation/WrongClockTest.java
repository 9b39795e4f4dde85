package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Outcome.Committed;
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

  private long positionAt(long hour) {
    return finish(writer.positionBefore(Duration.ofHours(hour).toMillis(), deadline()));
  }
}
