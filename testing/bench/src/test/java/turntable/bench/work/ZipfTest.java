package turntable.bench.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ZipfTest {
  @Test
  void rankKIsDrawnOneKthAsOftenAsTheFirst() {
    SplittableRandom random = new SplittableRandom(1);
    long[] counts = new long[51];
    for (int i = 0; i < 1_000_000; i++) {
      counts[(int) Zipf.rank(random, 50)]++;
    }
    for (int rank : new int[] {2, 3, 10, 50}) {
      assertThat(counts[rank] * rank).isCloseTo(counts[1], withinPercentage(4));
    }
  }
}
