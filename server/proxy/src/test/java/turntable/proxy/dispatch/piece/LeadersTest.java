package turntable.proxy.dispatch.piece;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeadersTest {
  private final Leaders leaders = new Leaders();

  private long[] leadsOfPiecesWith(long busy, int pieces) {
    return LongStream.range(0, pieces).map(i -> leaders.among(new long[] {i % 50, busy})).toArray();
  }

  @Test
  void theBusierTableLeads() {
    var _ = leadsOfPiecesWith(100, 10);
    assertThat(leadsOfPiecesWith(100, 10_000)).containsOnly(100);
  }

  @Test
  void tablesThatAreAlwaysWrittenTogetherKeepOneLeader() {
    assertThat(LongStream.range(0, 10_000).map(_ -> leaders.among(new long[] {1, 2, 3})))
        .containsOnly(1L);
  }
}
