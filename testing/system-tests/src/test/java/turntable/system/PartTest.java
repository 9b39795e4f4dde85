package turntable.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ToleratesPauses
class PartTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 11})
  void eachTestIsInExactlyOnePart(int parts) {
    List<Integer> all = IntStream.range(0, 10).boxed().toList();
    assertThat(
            IntStream.rangeClosed(1, parts)
                .boxed()
                .flatMap(number -> new Part(number, parts).shareOf(all).stream()))
        .containsExactlyInAnyOrderElementsOf(all);
  }
}
