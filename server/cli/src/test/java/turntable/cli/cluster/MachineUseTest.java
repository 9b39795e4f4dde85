package turntable.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MachineUseTest {
  /** One second on ten processors. */
  private static MachineUse second(int busyPercent, long switches) {
    int busy = 10 * busyPercent;
    MachineUse before = MachineUse.parse(List.of("cpu  5 0 5 5 5 0 0 0 7 0", "cpu0 1", "ctxt 9"));
    return MachineUse.parse(
            List.of(
                "cpu  %d 0 5 %d 5 0 0 0 900 0".formatted(5 + busy, 5 + 1_000 - busy),
                "ctxt " + (9 + switches)))
        .since(before);
  }

  @Test
  void onlyShortWorkOnAFullMachineCrowdsIt() {
    assertThat(second(90, 60_000).isCrowded(false)).isTrue();
    assertThat(second(100, 10_000).isCrowded(true)).isFalse();
    assertThat(second(40, 60_000).isCrowded(true)).isFalse();
  }

  @Test
  void shortWorkShowsInSwitchesHoweverFullTheMachineIs() {
    assertThat(second(20, 20_000).hasShortWork()).isTrue();
    assertThat(second(100, 3_000).hasShortWork()).isFalse();
  }

  @Test
  void aMachineNearTheMarkStaysAsItWas() {
    assertThat(second(65, 20_000).isCrowded(true)).isTrue();
    assertThat(second(65, 20_000).isCrowded(false)).isFalse();
  }
}
