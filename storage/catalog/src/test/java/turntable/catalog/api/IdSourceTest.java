package turntable.catalog.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import turntable.catalog.LocalCatalog;

class IdSourceTest {
  @Test
  void rangesOfTwoNodesNeverOverlap() {
    Catalog catalog = new LocalCatalog();
    List<IdSource> nodes = List.of(new IdSource(catalog), new IdSource(catalog));
    Random random = new Random(1);
    TreeMap<Long, Long> ends = new TreeMap<>();
    for (int i = 0; i < 200; i++) {
      long count = 1L << random.nextInt(33);
      long first = nodes.get(i % 2).range(count);
      assertThat(ends.put(first, first + count)).isNull();
    }
    long end = 1;
    for (Map.Entry<Long, Long> range : ends.entrySet()) {
      assertThat(range.getKey()).isGreaterThanOrEqualTo(end);
      end = range.getValue();
    }
  }
}
