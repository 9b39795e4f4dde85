package turntable.proxy.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.net.Priority;
import turntable.net.Share;
import turntable.proxy.protocol.Admission.Limits;
import turntable.proxy.protocol.Admission.Ticket;
import turntable.sql.SqlState;
import turntable.sql.memory.Futures;

class AdmissionTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Duration BRIEF = Duration.ofMillis(1);
  private static final Share HIGH = new Share(Priority.HIGH, 1);
  private static final Share NORMAL = new Share(Priority.NORMAL, 2);
  private static final Share OTHER = new Share(Priority.NORMAL, 3);
  private static final Share LOW = new Share(Priority.LOW, 4);

  @Test
  void placesGoInOrderOfArrival() {
    Admission admission = new Admission(new Limits(2, LONG, LONG));
    List<Ticket> tickets = Stream.generate(() -> admission.arrive(NORMAL)).limit(6).toList();
    for (int left = 0; left < 6; left++) {
      assertThat(tickets.stream().filter(Ticket::isAdmitted))
          .isEqualTo(tickets.subList(0, Math.min(6, left + 2)));
      tickets.get(left).leave();
    }
  }

  @Test
  void aStatementThatWaitsOrRunsLongLosesItsPlace() {
    Admission admission = new Admission(new Limits(1, BRIEF, LONG));
    Ticket first = admission.arrive(NORMAL);
    assertThat(admission.arrive(NORMAL).await(() -> false)).isTrue();
    first.leave();
    assertThat(admission.arrive(NORMAL).await(() -> false)).isTrue();
  }

  @Test
  void aLongWaitEndsAndLosesNoPlace() {
    Admission admission = new Admission(new Limits(1, LONG, BRIEF));
    Ticket first = admission.arrive(NORMAL);
    Ticket refused = admission.arrive(NORMAL);
    assertThat(refused.await(() -> false)).isFalse();
    refused.leave();
    assertThat(admission.arrive(NORMAL).await(() -> false)).isFalse();
    first.leave();
    assertThat(admission.arrive(NORMAL).isAdmitted()).isTrue();
  }

  @Test
  void aCancelEndsTheWait() {
    Admission admission = new Admission(new Limits(1, LONG, Duration.ofDays(1)));
    assertThat(admission.arrive(NORMAL).isAdmitted()).isTrue();
    assertThat(admission.arrive(NORMAL).await(() -> true)).isFalse();
  }

  @Test
  void aPlaceThatIsLeftWakesTheNext() {
    Admission admission = new Admission(new Limits(1, LONG, LONG));
    Ticket first = admission.arrive(NORMAL);
    CompletableFuture<Boolean> second =
        CompletableFuture.supplyAsync(
            () -> admission.arrive(NORMAL).await(() -> false), Thread::startVirtualThread);
    assertThat(Futures.awaitFor(second, Duration.ofMillis(50).toNanos())).isFalse();
    first.leave();
    assertThat(second).succeedsWithin(LONG).isEqualTo(true);
  }

  @Test
  void noStatementWaitsForALowerPriority() {
    Admission admission = new Admission(new Limits(1, LONG, LONG));
    List<Share> shares = List.of(LOW, NORMAL, HIGH);
    List<Ticket> first = shares.stream().map(admission::arrive).toList();
    List<Ticket> second = shares.stream().map(admission::arrive).toList();
    assertThat(first).allMatch(Ticket::isAdmitted);
    first.forEach(Ticket::leave);
    for (int next = 2; next >= 0; next--) {
      assertThat(second.stream().filter(Ticket::isAdmitted)).isEqualTo(second.subList(next, 3));
      second.get(next).leave();
    }
  }

  @Test
  void aFreePlaceGoesToTheRoleThatHasFewest() {
    Admission admission = new Admission(new Limits(4, LONG, LONG));
    List<Ticket> crowd = Stream.generate(() -> admission.arrive(NORMAL)).limit(20).toList();
    List<Ticket> few = Stream.generate(() -> admission.arrive(OTHER)).limit(3).toList();
    crowd.get(0).leave();
    crowd.get(1).leave();
    assertThat(few).map(Ticket::isAdmitted).containsExactly(true, true, false);
    crowd.get(2).leave();
    assertThat(crowd.get(4).isAdmitted()).isTrue();
    few.get(0).leave();
    assertThat(few.get(2).isAdmitted()).isTrue();
  }

  @Test
  void aTicketWithoutAThreadIsToldOnlyIfItHadToWait() {
    Admission admission = new Admission(new Limits(1, LONG, LONG));
    List<String> told = new ArrayList<>();
    Ticket first = admission.arrive(NORMAL, () -> told.add("first"));
    Ticket second = admission.arrive(NORMAL, () -> told.add("second"));
    assertThat(first.isAdmitted()).isTrue();
    assertThat(second.isAdmitted()).isFalse();
    first.leave();
    assertThat(second.isAdmitted()).isTrue();
    assertThat(told).containsExactly("second");
  }

  @Test
  void aRefusalMayBeRetried() {
    assertThat(Admission.refusal().state()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }
}
