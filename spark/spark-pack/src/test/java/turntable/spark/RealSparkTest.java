package turntable.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.blob.MemoryStore;
import turntable.catalog.LocalCatalog;
import turntable.dialectb.DialectB;
import turntable.engine.run.PlannedQuery;
import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.Planner;
import turntable.kernel.PreparedQuery;
import turntable.kernel.Resources;
import turntable.kernel.Restriction;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.rewrite.Case;
import turntable.rewrite.RandomQueries;
import turntable.rewrite.Warehouse;
import turntable.spark.engine.SparkEngine;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.schema.Definition;
import turntable.table.Change;
import turntable.table.ChangeWriter;
import turntable.table.Snapshot;
import turntable.table.StoredTables;

/** Real Spark, given the rewritten text and the pack, answers as the stand-in and engine A do. */
class RealSparkTest {
  /** With {@code -Devery=N}, only every Nth written or generated case runs. */
  private static final int EVERY = Integer.getInteger("every", 1);

  private static SparkEngine spark;

  @BeforeAll
  static void start(@TempDir Path scratch) {
    spark = new SparkEngine(scratch);
  }

  @AfterAll
  static void stop() {
    spark.close();
  }

  /** {@code -Dfixture} and {@code -Dcases} name other files to run. */
  @TestFactory
  Stream<DynamicTest> writtenCases() throws IOException {
    String cases = System.getProperty("cases");
    Warehouse warehouse =
        cases == null
            ? Warehouse.standard()
            : new Warehouse(Files.readString(Path.of(System.getProperty("fixture"))));
    List<String> lines =
        cases == null ? Case.written("cases.sql") : Files.readAllLines(Path.of(cases));
    return IntStream.iterate(0, i -> i < lines.size(), i -> i + EVERY)
        .mapToObj(lines::get)
        .map(sql -> DynamicTest.dynamicTest(sql, () -> check(warehouse, sql, Case.ZONES.get(1))));
  }

  @TestFactory
  Stream<DynamicTest> generatedQueries() {
    Warehouse warehouse = Warehouse.standard();
    RandomQueries queries = new RandomQueries(Long.getLong("seed", 1));
    return IntStream.range(0, Integer.getInteger("queries", 200) / EVERY)
        .mapToObj(i -> {
          String sql = queries.next();
          return DynamicTest.dynamicTest(
              sql, () -> check(warehouse, sql, Case.ZONES.get(i % Case.ZONES.size())));
        });
  }

  /** This is how a barrier view is read. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM @ WHERE 100 / (id - 5) > 0 ORDER BY id",
        "SELECT id FROM payments WHERE id IN (SELECT id FROM @ WHERE 100 / (id - 5) > 0) ORDER BY id",
        "SELECT count(*) FROM payments p JOIN @ ON p.id = 10 / (v.id - 5)",
        "SELECT id FROM @ ORDER BY id LIMIT 2 OFFSET 1",
        "SELECT id FROM @ ORDER BY id LIMIT 2 OFFSET 0",
        "SELECT id FROM @ WHERE id = 1 OFFSET 0"
      })
  void noConditionPassesOffsetZero(String query) {
    String view =
        "(SELECT * FROM payments WHERE id + 1 IN (SELECT id FROM payments WHERE id <> 6) OFFSET 0) v";
    check(Warehouse.standard(), query.replace("@", view), Case.ZONES.getFirst());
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
    Plan plan = DialectB.compileQuery(text, table.sources());
    Rewritten rewritten =
        new Rewritten(
            new Program.Read<>(text),
            table.sources(),
            List.of(),
            List.of(Plans.types(plan.output())),
            List.of());
    assertThat(warehouse.run(plan, table, List.of(), Warehouse.CLOCK))
        .containsExactlyElementsOf(onSpark(warehouse, table, rewritten, 0, List.of()));
  }

  /** Engine A answers each of these, so a failure of Spark's must send the statement there. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CASE WHEN id <> 3 THEN (SELECT max(1 / p.qty) FROM payments p WHERE p.id = m.id) END FROM merchants m",
        "SELECT sum((SELECT max(1 / p.qty) FROM payments p WHERE p.id = m.id)) FILTER (WHERE id <> 3) FROM merchants m",
        "SELECT coalesce(id, (SELECT qty FROM payments)) FROM merchants",
        "SELECT concat('x', 1)::int FROM merchants WHERE id < 0",
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n WHERE i % 2 = 0 LIMIT 2"
      })
  void whatOnlySparkComputesMakesABlocker(String sql) {
    assertBlocker(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, (SELECT gen_random_uuid()) FROM merchants",
        "SELECT (SELECT random() WHERE m.parent_id > 0) FROM merchants m",
        "SELECT max(random()) OVER (), max(random()) OVER () FROM merchants",
        "SELECT count(*) FROM (SELECT random() FROM merchants) s",
        "WITH RECURSIVE k AS (SELECT random() z), r(i, x) AS (SELECT 1, z FROM k UNION ALL SELECT i + 1, z FROM r, k WHERE i < 3) SELECT x FROM r",
        "WITH k AS (SELECT id FROM merchants LIMIT 2) SELECT * FROM k a JOIN k b USING (id)",
        "SELECT -risk, count(*) FROM payments GROUP BY 1",
        "SELECT -risk FROM payments INTERSECT SELECT risk FROM payments",
        "SELECT array_agg(DISTINCT -risk) FROM payments"
      })
  void whatSparkWouldAnswerOtherwiseMakesABlocker(String sql) {
    assertBlocker(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, random() < 2 FROM merchants WHERE random() < 2 ORDER BY id LIMIT 2 OFFSET 1",
        "INSERT INTO limits (id, mid) VALUES (7, floor(random())), (8, floor(random()))",
        "UPDATE limits SET mid = floor(random()) WHERE id = 1",
        "SELECT row_number() OVER w, lag(id) OVER w FROM merchants WINDOW w AS (ORDER BY greatest(id, 2), -id)",
        "SELECT sum(qty ORDER BY id), count(qty ORDER BY id), rank() OVER (ORDER BY 1 RANGE 1 PRECEDING) FROM payments",
        "SELECT id FROM payments ORDER BY id OFFSET 1 FETCH FIRST 2 ROWS WITH TIES"
      })
  void volatileColumnsAndSharedKeysRunOnSpark(String sql) {
    check(Warehouse.standard(), sql, Case.ZONES.getFirst());
  }

  private static void assertBlocker(String sql) {
    Warehouse warehouse = Warehouse.standard();
    Case test = new Case(warehouse, sql, Case.ZONES.getFirst());
    assertThat(test.onA()).noneMatch(line -> line.startsWith("error"));
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(
            () -> onSpark(warehouse, test.statement(), test.rewritten(), 0, test.parameters()))
        .extracting(SqlException::state)
        .isEqualTo(SqlState.BEYOND_ENGINE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CASE WHEN id = 3 THEN (SELECT max(1 / p.qty) FROM payments p WHERE p.id = m.id) END FROM merchants m",
        "SELECT CASE WHEN id = 3 THEN name::int ELSE coalesce(id, (SELECT qty FROM payments)) END FROM merchants",
        "SELECT a = b, a < b, to_json(a), count(*) OVER (PARTITION BY a) FROM (SELECT id AS \"é\" FROM limits) a, (SELECT id AS other FROM limits) b",
        "SELECT count(DISTINCT r) FROM (SELECT a AS r FROM (SELECT id AS x FROM limits) a UNION ALL SELECT b FROM (SELECT id AS y FROM limits) b) s",
        "SELECT m.id, l.id FROM merchants m FULL JOIN limits l ON l.id = m.id + 1 AND EXISTS (SELECT FROM payments p WHERE p.id = l.id AND p.captured)",
        "SELECT m.id, l.id FROM merchants m FULL JOIN limits l ON l.id = m.id + 1 AND EXISTS (SELECT FROM payments p WHERE p.id = l.id AND p.merchant_id = m.id)"
      })
  void errorsAndRecordsAreThoseOfEngineA(String sql) {
    check(Warehouse.standard(), sql, Case.ZONES.getFirst());
  }

  /** A key that is given for one side of a join is sought on the other side too. */
  @Test
  void joinSeeksOnBothSides() {
    Warehouse warehouse = Warehouse.standard();
    Case test =
        new Case(
            warehouse,
            "SELECT p.qty FROM merchants m JOIN payments p ON p.id = m.id WHERE m.id = 2",
            Case.ZONES.getFirst());
    Set<Integer> seeking = ConcurrentHashMap.newKeySet();
    IntFunction<DataSource> watched =
        slot ->
            new DataSource() {
              @Override
              public long estimatedRows() {
                return 1;
              }

              @Override
              public List<BatchStream> scan(
                  int[] fields, List<Restriction> restrictions, int maxStreams) {
                if (restrictions.stream().anyMatch(Restriction.OneOf.class::isInstance)) {
                  seeking.add(slot);
                }
                return rows(warehouse, test.statement(), slot)
                    .scan(fields, restrictions, maxStreams);
              }
            };
    assertThat(onSpark(watched, test.rewritten(), 0, test.parameters())).hasSize(1);
    assertThat(seeking).containsExactlyInAnyOrder(0, 1);
  }

  /**
   * Each round of a recursion is several jobs of Spark's scheduler, which all queries share. Some
   * of the queries fail, and so cancel their jobs.
   */
  @Test
  void recursionsSideBySide() throws Exception {
    List<Callable<Object>> checks = new ArrayList<>();
    for (int rounds = 1; rounds <= Math.ceilDiv(3, EVERY); rounds++) {
      for (String step : List.of("r.j + 1", "r.j + 1 / (1 - r.j)")) {
        String sql =
            "WITH RECURSIVE r(i, j) AS (SELECT id, 0 FROM merchants UNION SELECT m.id, %s FROM r JOIN merchants m ON m.parent_id = r.i OR m.id = r.i WHERE r.j < %d) SELECT * FROM r ORDER BY 1, 2"
                .formatted(step, rounds);
        checks.add(
            Executors.callable(() -> check(Warehouse.standard(), sql, Case.ZONES.getFirst())));
      }
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(checks.size())) {
      for (Future<Object> done : threads.invokeAll(checks)) {
        done.get();
      }
    }
  }

  /** Each look at the table finds the same rows in other files, as after a compaction. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), sum(id) FROM big",
        "SELECT avg(id), stddev(id), bit_xor(id), max(round(1, id / 50000)), avg(id * interval '1 s'), sum(1 / (id + 1)::float8), corr(id, id % 9) FROM big",
        "SELECT id % 300, avg(id), var_pop(id), avg(id) FILTER (WHERE id > 299990), avg(DISTINCT id % 7), round(variance(id::float8) / 1e6) FROM big GROUP BY 1"
      })
  void tasksShareALargeTableWhateverBecomesOfItsFiles(String sql) {
    Case test =
        new Case(new Warehouse("CREATE TABLE big (id integer)"), sql, Case.ZONES.getFirst());
    BoundStatement statement = test.statement();
    try (StoredTables tables =
        new StoredTables(
            new LocalCatalog(), new MemoryStore(), StoredTables.Settings.defaults(64 << 20))) {
      Snapshot empty =
          tables.empty(1, (Definition.Table) statement.relations().getFirst().definition());
      List<Snapshot> layouts =
          List.of(
              empty
                  .with(numbers(tables, statement, 0, 50_001))
                  .with(numbers(tables, statement, 50_001, 300_000)),
              empty.with(numbers(tables, statement, 0, 300_000)));
      AtomicInteger looks = new AtomicInteger();
      Snapshot changing =
          (Snapshot)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Snapshot.class},
                  (_, method, arguments) ->
                      method.invoke(layouts.get(looks.getAndIncrement() % 2), arguments));
      Rewritten rewritten = test.rewritten();
      PreparedQuery onA =
          Planner.prepare(
              statement.program().queries().getFirst(),
              statement.sources(),
              _ -> 1,
              Resources.serial());
      assertThat(
              test.answer(
                  i -> onSpark(_ -> changing, rewritten, i, List.of()), rewritten.outputs()::get))
          .noneMatch(line -> line.startsWith("error"))
          .isEqualTo(
              test.answer(
                  _ -> Batches.rows(onA.open(_ -> layouts.getLast(), List.of(), Warehouse.CLOCK)),
                  rewritten.outputs()::get));
    }
  }

  private static Change numbers(
      StoredTables tables, BoundStatement statement, long start, long end) {
    try (ChangeWriter writer =
        tables.writer(1, 0, (Definition.Table) statement.relations().getFirst().definition())) {
      LongStream.range(start, end)
          .mapToObj(id -> new Object[] {id, id, 1L})
          .gather(Gatherers.windowFixed(Batches.ROWS))
          .forEach(
              rows -> writer.add(Batches.of(statement.sources().getFirst().types(), rows), false));
      return writer.finish();
    }
  }

  /** Engine A can spill these, so the statement belongs there, and no retry on B would help. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(body ORDER BY id) FROM wide",
        "SELECT avg(id) OVER (ORDER BY body GROUPS 1 PRECEDING EXCLUDE TIES) FROM wide"
      })
  void aGroupThatOutgrowsTheHeapMakesABlocker(String sql) {
    Case test =
        new Case(
            new Warehouse("CREATE TABLE wide (id integer, body text)"), sql, Case.ZONES.getFirst());
    Object[] row = {1L, "x".repeat(1 << 20), 1L, 1L};
    int count = (int) (MemoryAccount.ofHeap().capacity() >> 22);
    DataSource rows =
        MemorySource.ofRows(
            test.statement().sources().getFirst().types(), Collections.nCopies(count, row));
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(() -> onSpark(_ -> rows, test.rewritten(), 0, List.of()))
        .extracting(SqlException::state)
        .isEqualTo(SqlState.BEYOND_ENGINE);
    assertThat(MemoryAccount.ofHeap().used()).isZero();
  }

  private static void check(Warehouse warehouse, String sql, ZoneId zone) {
    Case test = new Case(warehouse, sql, zone);
    Rewritten rewritten = test.rewritten();
    assertThat(
            test.answer(
                i -> onSpark(warehouse, test.statement(), rewritten, i, test.parameters()),
                rewritten.outputs()::get))
        .as("%s in %s\n%s", sql, zone, rewritten.program().queries())
        .isEqualTo(test.onB())
        .isEqualTo(test.onA());
  }

  private static List<Object[]> onSpark(
      Warehouse warehouse,
      BoundStatement statement,
      Rewritten rewritten,
      int query,
      List<Expr.Constant> parameters) {
    return onSpark(slot -> rows(warehouse, statement, slot), rewritten, query, parameters);
  }

  private static DataSource rows(Warehouse warehouse, BoundStatement statement, int slot) {
    return MemorySource.ofRows(
        statement.sources().get(slot).types(), warehouse.rows(statement, slot));
  }

  private static List<Object[]> onSpark(
      IntFunction<DataSource> slots,
      Rewritten rewritten,
      int query,
      List<Expr.Constant> parameters) {
    PlannedQuery planned =
        spark
            .compile(PlanHash.of(rewritten), new StatementText.Spark(rewritten))
            .program()
            .queries()
            .get(query);
    return Batches.rows(
        planned.open(
            slots, parameters.stream().map(Expr.Constant::value).toList(), Warehouse.CLOCK));
  }
}
