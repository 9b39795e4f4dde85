package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;

class IdMemoryTest {
  private static final int COMMITS = 300;

  @Test
  void outcomesOverManyTablesAreBoundedAndNoIdAppliesTwice() {
    IdMemory written = new IdMemory(1_000);
    for (int i = 1; i <= COMMITS; i++) {
      written.add(new IdMemory.Remembered(i, i, new Outcome.Committed(i, new long[40_000])));
    }
    List<IdMemory.Remembered> snapshot = written.runs().stream().flatMap(List::stream).toList();
    assertThat(
            snapshot.stream()
                    .mapToLong(each ->
                        each.outcome() instanceof Outcome.Committed made
                            ? made.versions().length
                            : 0)
                    .sum()
                * Long.BYTES)
        .isLessThanOrEqualTo(32 << 20);
    IdMemory restored = new IdMemory(1_000);
    snapshot.forEach(restored::add);
    assertThat(restored.runs()).flatMap(run -> run).isEqualTo(snapshot);
    assertThat(restored.find(new CommitId(0, 1), COMMITS + 1)).isEqualTo(new Outcome.Unknown());
    assertThat(restored.find(new CommitId(0, COMMITS), COMMITS + 1))
        .isInstanceOf(Outcome.Committed.class);
  }
}
