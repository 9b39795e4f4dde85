package turntable.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import turntable.catalog.simulation.SimulatedProcess;
import turntable.catalog.simulation.World;
import turntable.net.Address;

class PulseTest {
  private final World world = new World(0);
  private final Pulse pulse = new Pulse(new SimulatedProcess(world));

  private void beat(int way, int... millis) {
    for (int each : millis) {
      pulse.sending(new Address("host", way));
      world.runFor(Duration.ofMillis(each));
      pulse.ended(true);
    }
  }

  @Test
  void aNodeThatIsSlowOnEveryWayStandsOut() {
    beat(1, 1, 200, 1, 600);
    beat(2, 1, 200, 1, 1, 500);

    assertThat(pulse.travel().standsOutFrom(5)).isTrue();
  }

  @Test
  void aSlowWayIsNotHeldAgainstOneThatHasLeftIt() {
    beat(1, 200, 200, 200, 600);
    beat(2, 1);

    assertThat(pulse.travel().standsOutFrom(5)).isFalse();
  }
}
