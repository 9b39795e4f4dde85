package turntable.proxy.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import turntable.engineapi.Futures;
import turntable.net.Deadline;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

class AdmissionTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  @Test
  void aBurstWaitsItsTurn() {
    Admission admission = new Admission(new Admission.Limits(1, 0, LONG, LONG, LONG));
    admission.enter(Deadline.after(LONG));
    CompletableFuture<Void> second =
        CompletableFuture.runAsync(() -> admission.enter(Deadline.after(LONG)));
    assertThat(Futures.awaitFor(second, Duration.ofMillis(50).toNanos())).isFalse();
    admission.leave();
    assertThat(second).succeedsWithin(LONG);
  }

  @Test
  void aStandingQueueIsRefusedButAFreePlaceIsStillGiven() {
    Admission admission =
        new Admission(new Admission.Limits(1, 0, Duration.ZERO, Duration.ofMillis(5), LONG));
    admission.enter(Deadline.after(LONG));
    assertThatThrownBy(() -> admission.enter(Deadline.after(LONG)))
        .isInstanceOfSatisfying(
            SqlException.class,
            refusal -> assertThat(refusal.state()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    admission.leave();
    admission.enter(Deadline.after(LONG));
  }
}
