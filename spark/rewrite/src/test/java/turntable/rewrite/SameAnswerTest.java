package turntable.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import turntable.sql.function.ScalarFunction;

/** Engine B, given the rewritten text, answers as engine A does. */
class SameAnswerTest {
  private final Warehouse warehouse = Warehouse.standard();

  @TestFactory
  Stream<DynamicTest> writtenCases() {
    return Stream.of("cases.sql", "beyond-spark.sql")
        .flatMap(file -> Case.written(file).stream())
        .map(sql ->
            DynamicTest.dynamicTest(sql, () -> Case.ZONES.forEach(zone -> check(sql, zone))));
  }

  @Test
  void generatedQueries() {
    RandomQueries queries = new RandomQueries(Long.getLong("seed", 1));
    for (int i = 0; i < Integer.getInteger("queries", 2000); i++) {
      check(queries.next(), Case.ZONES.get(i % Case.ZONES.size()));
    }
  }

  private void check(String sql, ZoneId zone) {
    Case test = new Case(warehouse, sql, zone);
    if (test.statement().volatility() == ScalarFunction.Volatility.IMMUTABLE) {
      // The proxy shares such a statement's rewrite between all zones.
      assertThat(test.rewritten())
          .as(sql)
          .isEqualTo(Rewriter.rewrite(test.statement(), ZoneOffset.UTC));
    }
    assertThat(test.onB())
        .as(() -> sql + " in " + zone + "\n" + test.rewritten().program())
        .isEqualTo(test.onA());
  }
}
