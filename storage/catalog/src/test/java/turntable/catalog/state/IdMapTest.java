package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdMapTest {
  private record Value(long id, int step) {}

  @Test
  void itAgreesWithALinkedMapAndItsCopiesStayAsTheyWere() {
    Random random = new Random(1);
    IdMap<Value> map = new IdMap<>(Value::id);
    Map<Long, Value> model = new LinkedHashMap<>();
    for (int round = 0; round < 200; round++) {
      Stream<Value> copy = map.copy();
      List<Value> expected = List.copyOf(model.values());
      double removals = random.nextDouble();
      for (int step = 0; step < 300; step++) {
        Value value = new Value(random.nextLong(100), step);
        assertThat(map.get(value.id())).isEqualTo(model.get(value.id()));
        if (random.nextDouble() < removals) {
          assertThat(map.remove(value.id())).isEqualTo(model.remove(value.id()));
        } else {
          assertThat(map.put(value)).isEqualTo(model.put(value.id(), value));
        }
      }
      assertThat(map.size()).isEqualTo(model.size());
      assertThat(copy).containsExactlyElementsOf(expected);
    }
  }
}
