package turntable.kernel.runtime;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.kernel.Resources;
import turntable.sql.type.Environment;

class ParallelTest {
  private record Session(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {}

  @Test
  void theErrorIsTheFirstStreamsThoughALaterOneFailsSooner(@TempDir Path spill) {
    AtomicInteger batches = new AtomicInteger();
    RowStream slow =
        () -> {
          if (batches.incrementAndGet() > 20) {
            throw new IllegalStateException("first");
          }
          LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
          return Rows.ONE;
        };
    RowStream quick =
        () -> {
          throw new IllegalStateException("second");
        };
    try (Resources resources = new Resources(1 << 20, spill, 1);
        Run run =
            new Run(
                new Run.Inputs(_ -> null, List.of(), new Session(ZoneOffset.UTC, 0, 0), resources),
                0)) {
      assertThatThrownBy(
              () -> Parallel.collect(run, List.of(slow, quick), Object::new, (_, _) -> {}))
          .hasMessage("first");
    }
  }
}
