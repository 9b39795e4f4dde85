package turntable.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaceTest {
  private static final long SECOND = 1_000_000_000;

  @ParameterizedTest(name = "a round trip of {0} ns allows {1} of 10,000 batches")
  @CsvSource({"0, 10000", "300000, 10000", "1000000, 2004", "2000000, 1004", "80000000, 1004"})
  void aBusyNodeSendsFewerBatchesWhenItIsFarFromTheLeader(long roundTripNanos, long allowed) {
    Pace pace = new Pace();
    long slot = Pace.slotNanos(roundTripNanos);

    long sent =
        LongStream.rangeClosed(1, 10_000)
            .filter(i -> pace.take(i * SECOND / 10_000, slot) == 0)
            .count();

    assertThat(sent).isEqualTo(allowed);
    assertThat(pace.take(2 * SECOND, slot)).as("the wait after a quiet second").isZero();
  }
}
