package turntable.proxy.dispatch.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.engineapi.PlanHash;
import turntable.net.Deadline;
import turntable.net.Priority;
import turntable.net.Share;
import turntable.proxy.dispatch.fleet.SlowReads.Place;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

class SlowReadsTest {
  private static final Share ANALYST = new Share(Priority.NORMAL, 1);
  private static final PlanHash REPORT = new PlanHash(1, 1);

  private final SlowReads reads = new SlowReads(4);

  private List<Place> arrive(int count) {
    return Stream.generate(() -> reads.arrive(ANALYST, REPORT)).limit(count).toList();
  }

  private List<Place> slow(int count) {
    List<Place> places = arrive(count);
    places.forEach(Place::noteSlow);
    return places;
  }

  @Test
  void aReadWaitsOnlyBehindSlowRunsOfItsOwnPlanAndRole() {
    assertThat(arrive(100)).noneMatch(Place::mustWait);
    slow(4);
    assertThat(reads.arrive(ANALYST, REPORT).mustWait()).isTrue();
    assertThat(reads.arrive(ANALYST, new PlanHash(2, 2)).mustWait()).isFalse();
    assertThat(reads.arrive(new Share(Priority.NORMAL, 2), REPORT).mustWait()).isFalse();
  }

  @Test
  void aSlowReadLetsOneInAndAQuickOneTwo() {
    List<Place> slow = slow(4);
    List<Place> waiting = arrive(4);
    slow.getFirst().leave();
    slow.getFirst().leave();
    assertThat(waiting).map(Place::mustWait).containsExactly(false, true, true, true);
    waiting.getFirst().leave();
    assertThat(waiting).map(Place::mustWait).containsExactly(false, false, false, true);
  }

  @Test
  void aWaitEndsWellBeforeTheDeadlineAndLosesNoPlace() {
    List<Place> slow = slow(4);
    Place late = reads.arrive(ANALYST, REPORT);
    assertThatThrownBy(() -> late.await(new Cancellation(), Deadline.after(Duration.ofSeconds(3))))
        .isInstanceOfSatisfying(
            SqlException.class,
            refusal -> assertThat(refusal.state()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    late.leave();
    slow.forEach(Place::leave);
    slow(3);
    assertThat(reads.arrive(ANALYST, REPORT).mustWait()).isFalse();
  }

  @Test
  void aCancelEndsTheWait() {
    slow(4);
    Place place = reads.arrive(ANALYST, REPORT);
    Cancellation cancellation = new Cancellation();
    SqlException reason = new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    Thread.startVirtualThread(() -> cancellation.cancel(reason));
    assertThatThrownBy(() -> place.await(cancellation, Deadline.after(Duration.ofDays(1))))
        .isSameAs(reason);
  }
}
