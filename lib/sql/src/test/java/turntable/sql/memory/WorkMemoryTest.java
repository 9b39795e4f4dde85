package turntable.sql.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import turntable.net.Deadline;
import turntable.net.Priority;
import turntable.net.Share;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.Json;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;

class WorkMemoryTest {
  private static final long MB = 1 << 20;

  private final MemoryAccount account = new MemoryAccount(128 * MB);

  /** A statement that is cancelled as soon as it has to wait. */
  private WorkMemory impatient() {
    return new WorkMemory(
        account,
        () -> {
          throw new SqlException(SqlState.QUERY_CANCELED, "it waited");
        });
  }

  @Test
  void lightStatementsPassWhileHeavyOnesWait() {
    account.open("other work").add(100 * MB);
    impatient().hold(100_000);
    assertThatThrownBy(() -> impatient().hold(MB)).hasMessage("it waited");
    assertThat(account.used()).isEqualTo(100 * MB);
    assertThat(account.hasWaitersBefore(Priority.NORMAL)).isFalse();
  }

  @Test
  void aShortReadOfOrdinaryPagesIsCountedAndTakesNoTurn() {
    account.open("other work").add(100 * MB);
    WorkMemory read = impatient();
    read.holdPages(this, 4 * MB);
    read.hold(100_000);
    assertThat(account.used()).isEqualTo(104 * MB);
    assertThatThrownBy(() -> read.holdPages(this, 8 * MB)).hasMessage("it waited");
    read.holdPages(this, MB);
    assertThat(account.used()).isEqualTo(101 * MB);
    read.finish();
    assertThat(account.used()).isEqualTo(100 * MB);
  }

  @Test
  void eachWaitEndsWithItsStatementsAllowance() {
    account.open("other work").add(100 * MB);
    AtomicInteger waits = new AtomicInteger();
    WorkMemory memory =
        new WorkMemory(
            account,
            () -> assertThat(waits.incrementAndGet()).isOne(),
            wait -> wait.accept(Deadline.after(Duration.ZERO)));
    assertThatThrownBy(() -> memory.hold(MB)).hasMessageContaining("other work holds");
    waits.set(0);
    memory.setStanding(WorkMemory.Standing.UNDER_WAY);
    assertThatThrownBy(() -> memory.hold(50 * MB)).hasMessageContaining("other work holds");
    assertThat(waits).hasValue(1);
  }

  @Test
  void whatItsSessionsEarlierRequestsKeepIsNoOtherWork() {
    MemoryAccount node = new MemoryAccount(64 << 20);
    List<WorkMemory> requests = new ArrayList<>();
    for (int session : new int[] {1, 1, 2}) {
      requests.add(new WorkMemory(node, () -> {}));
      requests.getLast().belongTo(session);
    }
    Runnable lockRows = () -> node.open("locks").add(30 << 20);
    requests.getFirst().during(lockRows);
    requests.getFirst().finish();
    assertThatThrownBy(() -> requests.get(1).during(lockRows)).hasMessage("out of memory");
    assertThatThrownBy(() -> requests.get(2).during(lockRows)).hasMessageStartingWith("other work");
  }

  @Test
  void anEmptyChargeDoesNotKeepItsStatementAlive() {
    WorkMemory statement = impatient();
    statement.during(() -> account.open("locks").add(0));
    assertThat(account.chargesOf(statement.client())).isEmpty();
  }

  @Test
  void workThatIsInItsOwnWayIsNotToldToTryAgain() {
    Charge first = account.open("one cursor");
    Charge second = account.open("another");
    WorkMemory session = impatient();
    session.during(() -> first.add(80 * MB));
    assertThatThrownBy(() -> session.during(() -> second.add(40 * MB))).hasMessage("out of memory");
    assertThatThrownBy(() -> impatient().during(() -> second.add(40 * MB)))
        .hasMessageContaining("other work holds");
    first.close();
    session.during(() -> second.add(40 * MB));
  }

  @Test
  void aQueryThatIsAlwaysHeavyWaitsBeforeItStarts() {
    Habit habit = new Habit();
    for (int run = 0; run < 10; run++) {
      WorkMemory memory = impatient();
      memory.start(habit);
      memory.becomeHeavy();
      memory.finish();
    }
    assertThat(account.used()).isZero();
    account.open("other work").add(100 * MB);
    assertThatThrownBy(() -> impatient().start(habit)).hasMessage("it waited");
    habit.noteLight();
    impatient().start(habit);
  }

  @Test
  void heavyQueriesStartAFewAtATimeAndDoNotSpillForThoseInLine() {
    MemoryAccount paced = new MemoryAccount(128 * MB, 1);
    WorkMemory first = new WorkMemory(paced, () -> {});
    WorkMemory second =
        new WorkMemory(
            paced,
            () -> {
              assertThat(first.holdOrSpill(20 * MB)).isTrue();
              first.release(20 * MB);
            });
    long began = System.nanoTime();
    for (WorkMemory query : List.of(first, second)) {
      query.start(new Habit());
      query.becomeHeavy();
    }
    // The first is still running, and has stopped counting.
    assertThat(System.nanoTime() - began).isGreaterThanOrEqualTo(RecentStarts.COUNTS_FOR.toNanos());
    second.rest();
    assertThat(paced.starts().hasRoom(Priority.NORMAL)).isTrue();
  }

  @Test
  void aHigherPriorityStillGetsATurnWhereALowerMustWait() {
    for (Priority priority : Priority.HIGHEST_FIRST.reversed()) {
      int turns = 0;
      try {
        for (; ; turns++) {
          WorkMemory memory = impatient();
          memory.setShare(new Share(priority, 1));
          memory.startHeavy();
        }
      } catch (SqlException ended) {
        assertThat(ended).hasMessage("it waited");
      }
      assertThat(turns).as("turns of %s", priority).isPositive();
    }
  }

  @Test
  void anOpenCursorKeepsOnlyWhatItUses() {
    WorkMemory memory = impatient();
    memory.hold(MB);
    assertThat(account.used()).isEqualTo(8 * MB);
    memory.finish();
    assertThat(account.used()).isEqualTo(MB);
    memory.release(MB);
    assertThat(account.used()).isZero();
  }

  @Test
  void valuesThatCouldNeverFitFailBeforeTheyAreMade() {
    WorkMemory memory = WorkMemory.confinedTo(16 * MB);
    assertThatThrownBy(() -> memory.during(() -> Texts.checkLength(4 * MB)))
        .hasMessage("out of memory");
    String numbers = "[" + "1e99999,".repeat(10_000) + "0]";
    assertThatThrownBy(() -> memory.during(() -> Json.parse(numbers, TypeKind.JSONB)))
        .hasMessage("out of memory");
  }

  @Test
  void theAnswerToACommitIsNeverRefused() {
    account.open("other work").add(112 * MB);
    WorkMemory memory = impatient();
    memory.setStanding(WorkMemory.Standing.COMMITTED);
    memory.during(() -> WorkMemory.expect(200 * MB));
    assertThat(account.used()).isGreaterThan(312 * MB);
    memory.finish();
    assertThat(account.used()).isEqualTo(112 * MB);
  }
}
