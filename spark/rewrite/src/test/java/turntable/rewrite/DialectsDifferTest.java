package turntable.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.dialectb.DialectB;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;

/** Engine B has no PostgreSQL mode: without the rewrite, the same text means something else. */
class DialectsDifferTest {
  private final Warehouse warehouse =
      new Warehouse(
          """
          CREATE TABLE t0 (id integer, qty integer, rate numeric(38,10), paid_at timestamptz);
          INSERT INTO t0 VALUES (1, 7, 0.0000001, '2024-02-01 03:00+00'), (2, NULL, 0, NULL)\
          """);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT id FROM t0 ORDER BY qty LIMIT 1                    | 1                      | 2
          SELECT id FROM t0 ORDER BY qty DESC LIMIT 1               | 2                      | 1
          SELECT qty / 2 FROM t0 WHERE id = 1                       | 3                      | 3.5
          SELECT CAST(paid_at AS DATE) FROM t0 WHERE id = 1         | 2024-01-31             | 2024-02-01
          SELECT date_trunc('month', paid_at) FROM t0 WHERE id = 1  | 2024-01-01 00:00:00-05 | 2024-01-31 19:00:00-05
          SELECT rate * rate FROM t0 WHERE id = 1                   | 0.00000000000001000000 | 0.000000
          SELECT CAST(2.5 AS INT) FROM t0 WHERE id = 1              | 3                      | 2
          SELECT length('a\\nb') FROM t0 WHERE id = 1               | 4                      | 3
          SELECT "qty" FROM t0 WHERE id = 1                         | 7                      | qty
          """)
  void onlyTheRewriteMakesThemAgree(String sql, String onA, String unchangedOnB) {
    Case test = new Case(warehouse, sql, ZoneId.of("America/New_York"));
    Plan unchanged = DialectB.compileQuery(sql, test.statement().sources());

    assertThat(test.onA().getFirst()).isEqualTo(onA);
    assertThat(test.run(new Program.Read<>(unchanged), Warehouse.CLOCK).getFirst())
        .isEqualTo(unchangedOnB);
    assertThat(test.onB().getFirst()).isEqualTo(onA);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT qty::text FROM t0
          SELECT DISTINCT ON (qty) id FROM t0
          SELECT paid_at AT TIME ZONE 'UTC' FROM t0
          SELECT id FROM t0 WHERE id = $1
          DELETE FROM t0
          """)
  void postgresSyntaxIsAnErrorOnB(String sql) {
    List<Source> sources = warehouse.bind(sql).sources();

    assertThatThrownBy(() -> DialectB.compileQuery(sql, sources))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.SYNTAX_ERROR));
  }
}
