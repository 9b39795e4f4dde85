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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.dialectb.DialectB;
import turntable.rewrite.Case;
import turntable.rewrite.RandomQueries;
import turntable.rewrite.Warehouse;
import turntable.sql.plan.BoundStatement;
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
    return (cases == null ? Case.written("cases.sql") : Files.readAllLines(Path.of(cases)))
        .stream()
            .map(sql ->
                DynamicTest.dynamicTest(sql, () -> check(warehouse, sql, Case.ZONES.get(1))));
  }

  @TestFactory
  Stream<DynamicTest> generatedQueries() {
    Warehouse warehouse = Warehouse.standard();
    RandomQueries queries = new RandomQueries(Long.getLong("seed", 1));
    return IntStream.range(0, Integer.getInteger("queries", 200))
        .mapToObj(i -> {
          String sql = queries.next();
          return DynamicTest.dynamicTest(
              sql, () -> check(warehouse, sql, Case.ZONES.get(i % Case.ZONES.size())));
        });
  }

  /** Text that no rewrite made safe still means the same to both. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM t0 ORDER BY qty, id",
        "SELECT id FROM t0 ORDER BY amount DESC, id",
        "SELECT qty / 2, cents div 7, qty % -3, amount / 3, wide * wide, wide + 0.000000000001, CAST(amount AS INT) FROM t0 WHERE id <> 5 ORDER BY id",
        "SELECT coalesce(amount, 0), IF(captured, fee, amount), greatest(wide, cents), `status` || \"\\t\\%\" FROM t0 ORDER BY id",
        "SELECT CAST(paid_at AS DATE), to_utc_timestamp(CAST(local_at AS TIMESTAMP), 'America/New_York') FROM t0 WHERE id < 5 ORDER BY id",
        "SELECT id IN (SELECT merchant_id FROM t0), id NOT IN (SELECT merchant_id FROM t0) FROM t0 ORDER BY id"
      })
  void sparksOwnMeaning(String text) {
    Warehouse warehouse = Warehouse.standard();
    BoundStatement table = warehouse.bind("SELECT FROM payments");
    spark.load(0, table.sources().getFirst(), warehouse.rows(table, 0));

    assertThat(
            warehouse.run(
                DialectB.compileQuery(text, table.sources()), table, List.of(), Warehouse.CLOCK))
        .containsExactlyElementsOf(spark.run(text, List.of()));
  }

  private static void check(Warehouse warehouse, String sql, ZoneId zone) {
    Case test = new Case(warehouse, sql, zone);
    Rewritten rewritten = test.rewritten();
    for (int slot = 0; slot < rewritten.sources().size(); slot++) {
      spark.load(slot, rewritten.sources().get(slot), warehouse.rows(test.statement(), slot));
    }
    List<String> texts = rewritten.program().queries();
    assertThat(
            test.answer(i -> spark.run(texts.get(i), test.parameters()), rewritten.outputs()::get))
        .as("%s in %s\n%s", sql, zone, texts)
        .isEqualTo(test.onB())
        .isEqualTo(test.onA());
  }
}
