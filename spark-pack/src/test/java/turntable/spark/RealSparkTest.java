package turntable.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import turntable.rewrite.Case;
import turntable.rewrite.RandomQueries;
import turntable.rewrite.Warehouse;
import turntable.sql.plan.Rewritten;

/** Real Spark, given the rewritten text and the pack, answers as the stand-in and engine A do. */
class RealSparkTest {
  private static SparkSession session;
  private static SparkQueries spark;

  @BeforeAll
  static void start() {
    session =
        SparkSession.builder()
            .master("local[1]")
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.ui.enabled", false)
            .config("spark.log.level", "OFF")
            .config("spark.sql.shuffle.partitions", 2)
            .config("spark.sql.adaptive.enabled", false)
            .config("spark.sql.warehouse.dir", "target/warehouse")
            .getOrCreate();
    spark = new SparkQueries(session, Warehouse.CLOCK);
  }

  @AfterAll
  static void stop() {
    session.stop();
  }

  /** {@code -Dfixture} and {@code -Dcases} name other files to run. */
  @TestFactory
  Stream<DynamicTest> writtenCases() throws IOException {
    String cases = System.getProperty("cases");
    Warehouse warehouse =
        cases == null
            ? Warehouse.standard()
            : new Warehouse(Files.readString(Path.of(System.getProperty("fixture"))));
    return (cases == null ? Case.written() : Files.readAllLines(Path.of(cases)))
        .stream()
            .map(sql ->
                DynamicTest.dynamicTest(sql, () -> check(warehouse, sql, Case.ZONES.get(1))));
  }

  @TestFactory
  Stream<DynamicTest> generatedQueries() {
    Warehouse warehouse = Warehouse.standard();
    RandomQueries queries = new RandomQueries(Long.getLong("seed", 1));
    return IntStream.range(0, Integer.getInteger("queries", 300))
        .mapToObj(i -> {
          String sql = queries.next();
          return DynamicTest.dynamicTest(
              sql, () -> check(warehouse, sql, Case.ZONES.get(i % Case.ZONES.size())));
        });
  }

  private static void check(Warehouse warehouse, String sql, ZoneId zone) {
    Case test = new Case(warehouse, sql, zone);
    Rewritten rewritten = test.rewritten();
    for (int slot = 0; slot < rewritten.sources().size(); slot++) {
      spark.load(slot, rewritten.sources().get(slot), warehouse.rows(test.statement(), slot));
    }
    List<String> texts = Warehouse.queries(rewritten.program());
    assertThat(
            test.answer(i -> spark.run(texts.get(i), test.parameters()), rewritten.outputs()::get))
        .as("%s in %s\n%s", sql, zone, texts)
        .isEqualTo(test.onB())
        .isEqualTo(test.onA());
  }
}
