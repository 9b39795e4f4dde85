package turntable.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Statement;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * The loops that gain from many rows are not used on a batch of one. So random aggregates must give
 * the same rows and errors whether their rows come singly or by the page.
 */
class BatchSizesTest {
  private static final List<String> NAMES = List.of("id", "n", "big", "price", "fee", "tag", "at");
  private static final List<SqlType> TYPES =
      List.of(
          SqlType.INT8,
          SqlType.INT4,
          SqlType.INT8,
          SqlType.numeric(14, 2),
          SqlType.NUMERIC,
          SqlType.TEXT,
          SqlType.TIMESTAMPTZ);

  private static final List<String> KEYS =
      List.of(
          "0 * 1",
          "t.tag",
          "t.n",
          "t.n / 3",
          "t.n % 4",
          "t.big / 1000",
          "t.id / 100",
          "t.fee IS NULL",
          "t.at::date",
          "(t.at AT TIME ZONE 'Asia/Kathmandu')::date",
          "date_trunc('hour', t.at)",
          "date_trunc('day', t.at)",
          "date_trunc('month', t.at)",
          "extract(hour FROM t.at)",
          "extract(dow FROM t.at)");

  private static final List<String> NUMBERS =
      List.of(
          "t.n",
          "t.big",
          "t.price",
          "t.fee",
          "t.big / 7",
          "t.big % 2147483647",
          "t.n / -2",
          "t.n * 100000000",
          "100 / t.n",
          "t.id / (t.n % 2 + 3)",
          "t.price * t.n",
          "coalesce(t.price, 0)",
          "coalesce(t.n, t.big, 1)",
          "CASE WHEN t.tag = 'b' THEN t.price ELSE 0 END",
          "CASE WHEN t.n <> 0 THEN 100 / t.n END",
          "CASE WHEN t.n > 2 THEN 1 WHEN t.n < -2 THEN t.n ELSE 0 END");

  private static final List<String> CONDITIONS =
      List.of("true", "t.tag <> 'a'", "t.price >= 10", "t.n > 0 OR t.n IS NULL", "t.id % 50 = 0");

  private static final List<String> SOURCES =
      List.of("t", "t", "t JOIN t o ON o.id = t.n", "t LEFT JOIN t o ON o.id = t.id + t.n");

  private static final List<String> ZONES =
      List.of("UTC", "America/New_York", "Australia/Lord_Howe", "America/Sao_Paulo");

  /** Each is shortly before the clocks change in one of those zones. */
  private static final List<String> STARTS =
      List.of(
          "2024-11-02T20:00:00Z",
          "2024-04-06T03:00:00Z",
          "2017-10-14T20:00:00Z",
          "2018-02-17T20:00:00Z",
          "1883-11-18T10:00:00Z");

  private record Session(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {}

  private Random random;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void answersDoNotDependOnThem(long seed) {
    random = new Random(seed);
    List<Object[]> rows = rows();
    int answered = 0;
    for (int i = 0; i < 40; i++) {
      String sql = query();
      Session session = new Session(ZoneId.of(any(ZONES)), 0, 0);
      Object singly = run(sql, rows, 1, session);
      assertThat(run(sql, rows, 1 << random.nextInt(6, 13), session))
          .as("%s in %s", sql, session.timeZone())
          .isEqualTo(singly);
      answered += singly instanceof List ? 1 : 0;
    }
    assertThat(answered).isGreaterThan(15);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Only one call may fail in each, since which of two errors comes first is left open. */
  private String query() {
    String number = any(NUMBERS);
    String source = any(SOURCES);
    return "SELECT %s, count(*), %s%s), %s(%s) FILTER (WHERE %s), sum(%s) FROM %s WHERE %s GROUP BY 1 ORDER BY 1"
        .formatted(
            any(KEYS),
            any(List.of("sum(", "avg(", "count(", "min(", "max(", "sum(DISTINCT ", "array_agg(")),
            number,
            any(List.of("sum", "min", "max")),
            number,
            any(CONDITIONS),
            source.equals("t") ? "t.price" : "o.big",
            source,
            any(CONDITIONS));
  }

  private List<Object[]> rows() {
    long time = DateTimes.micros(Instant.parse(any(STARTS)));
    long step = any(List.of(1L, 60L, -60L, 900L)) * DateTimes.SECOND;
    int disorder = any(List.of(1, 1, 5, 5000));
    int bits = any(List.of(20, 39, 40, 41, 64));
    int nullOneIn = any(List.of(2, 30, 100_000));
    List<Object[]> rows = new ArrayList<>();
    for (long id = 0; id < 2500; id++) {
      Object[] row = {
        id,
        (long) random.nextInt(-9, 30),
        id % 2 == 0 ? Long.MAX_VALUE >> (64 - bits) : random.nextLong() >> (64 - bits),
        BigDecimal.valueOf(random.nextInt(-500, 5000), 2),
        BigDecimal.valueOf(random.nextInt(100), id < 2000 ? 1 : random.nextInt(3)),
        any(List.of("a", "b", "c")),
        time + step * (id + random.nextInt(disorder))
      };
      for (int column = 1; column < row.length; column++) {
        row[column] = random.nextInt(nullOneIn) == 0 ? null : row[column];
      }
      rows.add(row);
    }
    return rows;
  }

  /** The rows, or the error's code. */
  private static Object run(String sql, List<Object[]> rows, int batchRows, Session session) {
    BoundStatement bound =
        Binder.bind((Statement.Plannable) Parser.parseStatement(sql), new OneTable(), List.of());
    DataSource source = new Pages(rows, batchRows);
    try {
      return Batches.rows(
              Planner.prepare(
                      ((Program.Read<Plan>) bound.program()).query(),
                      bound.sources(),
                      _ -> rows.size(),
                      Resources.serial())
                  .open(_ -> source, List.of(), session))
          .stream()
          .map(Arrays::asList)
          .toList();
    } catch (SqlException e) {
      return e.state();
    }
  }

  private record Pages(List<Object[]> rows, int batchRows) implements DataSource {
    @Override
    public long estimatedRows() {
      return rows.size();
    }

    @Override
    public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
      Iterator<Integer> starts =
          IntStream.iterate(0, row -> row < rows.size(), row -> row + batchRows).iterator();
      return List.of(() -> starts.hasNext() ? Batches.select(page(starts.next()), fields) : null);
    }

    private Batch page(int start) {
      return Batches.of(TYPES, rows.subList(start, Math.min(rows.size(), start + batchRows)));
    }
  }

  private static final class OneTable implements Namespace {
    @Override
    public Relation find(String schema, String name) {
      List<Definition.TableColumn> columns =
          IntStream.range(0, NAMES.size())
              .mapToObj(i ->
                  new Definition.TableColumn(
                      i + 1,
                      NAMES.get(i),
                      TYPES.get(i),
                      i == 0,
                      null,
                      Definition.Identity.NONE,
                      null))
              .toList();
      Definition.Key key = new Definition.Key("pkey", List.of(1));
      return name.equals("t")
          ? new Relation(
              1,
              schema,
              name,
              new Definition.Table(columns, key, List.of(), List.of(), columns.size() + 1))
          : null;
    }

    @Override
    public List<String> searchPath() {
      return List.of("public");
    }
  }
}
