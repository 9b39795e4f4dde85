package turntable.sql.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import turntable.net.Deadline;
import turntable.net.Priority;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

class MemoryAccountTest {
  private static final long MB = 1 << 20;

  private final MemoryAccount account = new MemoryAccount(80 * MB);
  private final Deadline later = Deadline.after(Duration.ofMinutes(1));

  private Charge holding(long bytes) {
    Charge charge = account.open("a test");
    charge.add(bytes);
    return charge;
  }

  private CompletableFuture<Void> waiting(Charge charge, long bytes) {
    var added =
        CompletableFuture.runAsync(() -> charge.add(bytes, later), Thread::startVirtualThread);
    while (!account.hasWaitersBefore(Priority.NORMAL)) {
      Thread.onSpinWait();
    }
    return added;
  }

  private static void assertFails(Runnable work, SqlState state) {
    assertThatThrownBy(work::run)
        .isInstanceOfSatisfying(SqlException.class, e -> assertThat(e.state()).isEqualTo(state));
  }

  @Test
  void eachKindOfWorkLeavesRoomForTheNext() {
    Charge spilling = account.open("a sort");
    assertThat(spilling.addOrSpill(40 * MB)).isTrue();
    assertThat(spilling.addOrSpill(1)).isFalse();
    Charge large = holding(30 * MB);
    assertThat(large.tryAdd(1)).isFalse();
    Charge small = holding(Charge.SMALL_BYTES);
    spilling.close();
    large.close();
    small.remove(MB);
    assertThat(account.used()).isZero();
  }

  @Test
  void onlyWhatCanNeverFitIsOutOfMemory() {
    assertFails(() -> account.open("a value").add(71 * MB, later), SqlState.OUT_OF_MEMORY);
    holding(60 * MB);
    assertFails(() -> holding(20 * MB), SqlState.SERIALIZATION_FAILURE);
    assertFails(
        () -> account.open("a value").add(20 * MB, Deadline.after(Duration.ofMillis(5))),
        SqlState.SERIALIZATION_FAILURE);
    assertThat(account.used()).isEqualTo(60 * MB);
  }

  @Test
  void aWaiterIsPassedOnlyByShortStatements() {
    Charge first = holding(60 * MB);
    var waiter = waiting(account.open("a value"), 50 * MB);
    assertFails(
        () -> account.open("a value").add(MB, Deadline.after(Duration.ofMillis(5))),
        SqlState.SERIALIZATION_FAILURE);
    account.open("a row").add(100, later);
    first.close();
    waiter.join();
    assertThat(account.used()).isEqualTo(50 * MB + 100);
  }

  @Test
  void holdersDoNotWaitForEachOther() {
    Charge first = holding(30 * MB);
    Charge second = holding(30 * MB);
    var waiter = waiting(first, 20 * MB);
    assertFails(() -> second.add(20 * MB, later), SqlState.SERIALIZATION_FAILURE);
    second.close();
    waiter.join();
    assertThat(first.bytes()).isEqualTo(50 * MB);
  }
}
