package turntable.proxy.dispatch.retry;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.TimeLimits;
import turntable.sql.memory.Futures;

class RetryBudgetTest {
  @Test
  void anyNumberOfStatementsSentTogetherShareOneDeadline() {
    RetryBudget budget = new RetryBudget();
    Deadline first = budget.deadline();
    for (int i = 0; i < 1000; i++) {
      budget.goOnToNext();
    }
    assertThat(budget.deadline()).isEqualTo(first);
  }

  @Test
  void anEnginesTimeBelowZeroCountsAsNone() {
    RetryBudget budget = new RetryBudget();
    Deadline first = budget.deadline();
    budget.noteAttempt(-3_000, -3_000, true);
    assertThat(budget.deadline()).isEqualTo(first);
  }

  @Test
  void shortWaitsAddUp() {
    RetryBudget budget = new RetryBudget();
    budget.excuse(TimeLimits.DOUBTED.toNanos());
    long before = budget.deadline().nanoTime();
    budget.during(() -> {
      for (int i = 0; i < 20; i++) {
        RetryBudget.waitFor(_ -> Futures.awaitFor(new CompletableFuture<>(), 20_000_000));
      }
    });
    assertThat(Duration.ofNanos(budget.deadline().nanoTime() - before))
        .isLessThan(Duration.ofMillis(15));
  }

  @Test
  void butNotBetweenAProceduresCommits() {
    RetryBudget budget = new RetryBudget();
    long before = budget.deadline().nanoTime();
    budget.during(() -> {
      for (int i = 0; i < 20; i++) {
        RetryBudget.waitFor(_ -> Futures.awaitFor(new CompletableFuture<>(), 20_000_000));
        budget.noteProcedureCommit();
      }
    });
    assertThat(Duration.ofNanos(budget.deadline().nanoTime() - before))
        .isGreaterThan(Duration.ofMillis(200));
  }

  @Test
  void aColdNodesFirstComputingEarnsNothing() {
    RetryBudget budget = new RetryBudget();
    Deadline first = budget.deadline();
    long nanos = Duration.ofMillis(750).toNanos();
    budget.during(() -> {
      try (RetryBudget step = RetryBudget.resume()) {
        Futures.awaitFor(new CompletableFuture<>(), nanos);
        step.noteAttempt(nanos, nanos, true);
      }
    });
    assertThat(budget.deadline()).isEqualTo(first);
  }

  @Test
  void aShortWriteThatFlipsCutUpEarnsNothingButALongOneDoes() {
    RetryBudget budget = new RetryBudget();
    Deadline first = budget.deadline();
    workUntilAFlip(budget, Duration.ofMillis(1_200));
    assertThat(budget.deadline()).isEqualTo(first);
    workUntilAFlip(budget, Duration.ofMillis(400));
    assertThat(budget.deadline().nanoTime() - first.nanoTime()).isPositive();
  }

  private static void workUntilAFlip(RetryBudget budget, Duration time) {
    budget.during(() -> {
      try (RetryBudget step = RetryBudget.resume()) {
        Futures.awaitFor(new CompletableFuture<>(), time.toNanos());
        step.noteAttempt(time.toNanos(), 0, true);
        step.noteProgress();
      }
    });
  }

  @Test
  void aQueueForAThreadIsAWait() {
    CompletableFuture<Long> waited = new CompletableFuture<>();
    EagerThreads.start(() -> {
      RetryBudget budget = new RetryBudget();
      budget.begin(System.nanoTime());
      for (int i = 0; i < 20 * Math.max(2, Runtime.getRuntime().availableProcessors()); i++) {
        EagerThreads.start(RetryBudgetTest::keepThread);
      }
      EagerThreads.giveWay();
      budget.during(() -> RetryBudget.waitFor(_ -> true));
      waited.complete(budget.waitedNanos());
    });
    assertThat(Duration.ofNanos(waited.join())).isGreaterThan(Duration.ofMillis(50));
  }

  private static void keepThread() {
    for (Deadline end = Deadline.after(Duration.ofMillis(10)); !end.passed(); ) {
      Thread.onSpinWait();
    }
  }

  @Test
  void workNeverSavesUpMoreThanOneAllowance() {
    RetryBudget budget = new RetryBudget();
    budget.excuse(Duration.ofHours(1).toNanos());
    budget.goOnToNext();
    assertThat(budget.deadline().remainingNanos()).isLessThan(Duration.ofSeconds(10).toNanos());
  }
}
