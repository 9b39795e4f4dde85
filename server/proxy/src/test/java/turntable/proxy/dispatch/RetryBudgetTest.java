package turntable.proxy.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import turntable.net.Deadline;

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
  void workNeverSavesUpMoreThanOneAllowance() {
    RetryBudget budget = new RetryBudget();
    budget.excuse(Duration.ofHours(1).toNanos());
    budget.goOnToNext();
    assertThat(budget.deadline().remainingNanos()).isLessThan(Duration.ofSeconds(10).toNanos());
  }
}
