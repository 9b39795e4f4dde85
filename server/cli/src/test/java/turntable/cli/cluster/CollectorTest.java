package turntable.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CollectorTest {
  @Test
  void onlyANodeWithCoresAndMemoryToSpareCollectsConcurrently() {
    assertThat(Collector.choose(4_000, 13, 32, List.of())).isEqualTo(Collector.CONCURRENT);
    assertThat(Collector.choose(4_000, 1, 2, List.of())).isEqualTo(Collector.CONCURRENT);
    assertThat(Collector.choose(1_024, 13, 32, List.of())).isEqualTo(Collector.RARE_PAUSES);
    assertThat(Collector.choose(4_000, 13, 8, List.of())).isEqualTo(Collector.RARE_PAUSES);
    assertThat(Collector.choose(4_000, 13, 2, List.of())).isEqualTo(Collector.FRUGAL);
  }

  @Test
  void onlyANodeAloneOnItsMachineTouchesItsWholeHeap() {
    assertThat(Collector.CONCURRENT.options(9_000, true)).contains("-XX:SoftMaxHeapSize=9000m");
    assertThat(Collector.CONCURRENT.options(9_000, false)).contains("-XX:SoftMaxHeapSize=3000m");
  }

  @Test
  void aCollectorThatWasAskedForIsTheOnlyOne() {
    assertThat(Collector.choose(4_000, 13, 32, List.of("-XX:+UseG1GC")).options(4_000, false))
        .contains("-XX:+UseG1GC")
        .doesNotContain("-XX:+UseZGC");
    assertThat(
            Collector.choose(4_000, 13, 2, List.of("-XX:+UseShenandoahGC")).options(4_000, false))
        .isEmpty();
  }
}
