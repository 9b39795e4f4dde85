package turntable.engine.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import turntable.catalog.api.SequenceLease;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;
import turntable.net.Address;

class HeldLeaseTest {
  @Test
  void shortDrawsDoNotStarveALargeOne() {
    SequenceLease.Holder holder = new SequenceLease.Holder(new Address("engine", 1), 1);
    SequenceState start = new SequenceState(1, false, 1, 1, Long.MAX_VALUE);
    HeldLease lease =
        new HeldLease(
            new SequenceReply.Leased(1, new SequenceLease(1, 1, holder, start, 200), 0, 0, 1));
    for (int trips = 0; lease.take(1_000, false) == null; trips++) {
      assertThat(trips).isLessThan(5);
      SequenceRequest.Lease wish = lease.wishFor(1_000, 1_000);
      for (int meanwhile = 0; meanwhile < 100; meanwhile++) {
        assertThat(lease.take(1, false)).isNotNull();
      }
      lease.noteReserved(wish.drawn() + wish.ahead());
    }
  }
}
