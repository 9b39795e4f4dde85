package turntable.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.catalog.protocol.AppliedBatch;
import turntable.catalog.protocol.Reply;

class RecentBatchesTest {
  private final RecentBatches recent = new RecentBatches(3_500);

  private Reply.Batches between(long after, long through) {
    return (Reply.Batches) recent.between(after, through, 0);
  }

  @Test
  @ExpectedToFail("backup-gap")
  void aBackupThatWasAwayForLongStillGetsEveryCommand() {
    for (long after = 0; after < 50; after += 10) {
      recent.add(new AppliedBatch(after, 10, 0, new byte[1_000], new int[0]));
    }
    assertThat(between(0, 50).forgotten()).isFalse();
  }

  @Test
  void whatIsNoLongerKeptIsSaidToBeForgotten() {
    for (long after = 0; after < 50; after += 10) {
      recent.add(new AppliedBatch(after, 10, 0, new byte[1_000], new int[0]));
    }
    assertThat(between(19, 50).forgotten()).isTrue();
    assertThat(between(20, 50).batches()).map(AppliedBatch::after).containsExactly(20L, 30L, 40L);
    assertThat(between(35, 40).batches()).map(AppliedBatch::after).containsExactly(30L);
    assertThat(recent.between(20, 51, 0)).isInstanceOf(Reply.Unavailable.class);

    recent.skipTo(70);
    assertThat(between(50, 70).forgotten()).isTrue();
    assertThat(between(70, 70).forgotten()).isFalse();
  }
}
