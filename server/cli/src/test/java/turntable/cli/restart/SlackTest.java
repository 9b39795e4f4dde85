package turntable.cli.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.cli.cluster.NodeDescription;

class SlackTest {
  @Test
  void aProxyThatHasItsMachineToItselfNeedsNoRoomForASecondWholeHeap() {
    assertThat(Slack.neededMb(one("proxy", 6432), true)).isEqualTo(3_000);
    assertThat(Slack.neededMb(one("engine-a", 0), true)).isEqualTo(9_000);
  }

  private static List<NodeDescription> one(String role, int sqlPort) {
    return List.of(
        new NodeDescription(
            "node", role, "m1.example", 7000, null, null, sqlPort, null, 9_000, null));
  }
}
