package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import turntable.sql.type.SqlType;

final class WarmFlushTest {
  @Test
  void aWriterDoesNotFetchWhatItHasJustMerged() {
    try (Fixture fixture = new Fixture(Fixture.table(List.of(1), SqlType.INT8))) {
      StoredTables node = fixture.node();
      Random random = new Random(1);
      for (int run = 0; run < 2; run++) {
        fixture.commit(
            node,
            fixture.write(
                node,
                random
                    .longs(20_000, 1, Long.MAX_VALUE)
                    .mapToObj(key -> new Object[] {key, key, 1L})));
      }
      node.upkeep(Fixture.TABLE, true);
      assertThat(fixture.checkpoint().runs()).hasSize(1);
      long before = fixture.gets.get();
      assertThat(Fixture.scan(fixture.latest(node), 1)).hasSize(40_000);
      assertThat(fixture.gets).hasValue(before);
    }
  }
}
