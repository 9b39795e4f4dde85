package turntable.control.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Fleet;

class WavesTest {
  private static final List<Long> TABLES = LongStream.rangeClosed(1, 5_000).boxed().toList();

  @Test
  void aColdEngineGetsAFewHundredthsAtATime() {
    assertThat(Waves.plan(TABLES, List.of(), Waves.largestForColdEngine(TABLES.size())))
        .allMatch(wave -> wave.size() < TABLES.size() / 25);
    assertThat(Waves.largestForColdEngine(1_000_000)).isEqualTo(Waves.LARGEST);
  }

  @Test
  void theRestAfterAWaveFollowsItsSizeAndTheLoad() {
    assertThat(Waves.restAfter(Waves.LARGEST, 0)).isZero();
    assertThat(Waves.restAfter(Waves.LARGEST, 10_000))
        .isGreaterThan(Waves.restAfter(Waves.LARGEST, 1_000))
        .isGreaterThan(Waves.restAfter(Waves.FIRST, 10_000));
    assertThat(Waves.restAfter(Waves.LARGEST, 1e6)).isEqualTo(Waves.restAfter(Waves.LARGEST, 1e5));
  }

  @Test
  void movesEveryTableOnceAndStartsSmall() {
    List<List<Long>> waves = Waves.plan(TABLES, List.of(), Waves.LARGEST);
    assertThat(waves.stream().flatMap(List::stream).sorted().toList()).isEqualTo(TABLES);
    assertThat(waves.getFirst()).hasSize(Waves.FIRST);
  }

  @Test
  void keepsJoinedTablesTogether() {
    List<List<Long>> waves =
        Waves.plan(
            TABLES,
            List.of(new long[] {1, 4_000}, new long[] {2_500, 4_000}, new long[] {7, 9_999}),
            Waves.LARGEST);
    assertThat(waves)
        .filteredOn(wave -> wave.contains(1L))
        .singleElement()
        .matches(wave -> wave.containsAll(List.of(2_500L, 4_000L)));
  }

  @Test
  void cutsAChainOfJoinsAtTheLargestWave() {
    List<List<Long>> waves =
        Waves.plan(
            TABLES,
            TABLES.stream().map(table -> new long[] {table, table + 1}).toList(),
            Waves.LARGEST);
    assertThat(waves).allMatch(wave -> wave.size() <= Waves.LARGEST);
    assertThat(waves.stream().flatMap(List::stream).sorted().toList()).isEqualTo(TABLES);
  }

  @Test
  void keepsTablesThatShareAWriterTogether() {
    Fleet fleet =
        new Fleet(1, List.of(), List.of(), Map.of(), Map.of(4_000L, new Fleet.Home(1, 4_000)));
    assertThat(Waves.plan(TABLES, Waves.writtenTogether(List.of(), fleet).toList(), Waves.LARGEST))
        .anyMatch(wave -> wave.containsAll(List.of(1L, 4_000L)));
  }
}
