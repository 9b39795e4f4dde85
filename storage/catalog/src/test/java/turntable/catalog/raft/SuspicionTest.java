package turntable.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Absences;
import turntable.net.Address;

class SuspicionTest {
  private static final long INCARNATION = 7;

  private static Message.Envelope voteRequest(Long... roster) {
    return new Message.Envelope(
        new Address("candidate", 1), 2, new Message.Vote(1, 1, List.of(roster)));
  }

  /**
   * The others may have granted such a request long ago, and moved on with this member's forgotten
   * vote.
   */
  @Test
  void aRecoveryThatBeganBeforeTheRestartGetsNoVote() {
    Suspicion suspicion = new Suspicion(INCARNATION, null);
    assertThat(suspicion.admit(voteRequest(5L, 6L), Absences.NONE)).isEmpty();
    assertThat(suspicion.admit(voteRequest(5L, INCARNATION), Absences.NONE)).hasSize(1);
  }
}
