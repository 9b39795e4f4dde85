package turntable.sql.parse;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.sql.type.SqlType;

class ShapeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT a, 1 FROM t WHERE id = 7 AND s = 'x' ORDER BY 1 LIMIT 5; @ SELECT a, 1 FROM t WHERE id = $1 AND s = $2 ORDER BY 1 LIMIT $3 @ [7, x, 5]
          UPDATE t SET n = n + -3, m = m - 4 WHERE id IN (1, 2)           @ UPDATE t SET n = n + $1, m = m - $2 WHERE id IN ( $3, $4)       @ [-3, 4, 1, 2]
          INSERT INTO t VALUES (1, 'it''s', f(2)) RETURNING 3 + 4         @ INSERT INTO t VALUES ( $1, $2, f(2)) RETURNING 3 + 4            @ [1, it's]
          SELECT a + 1 FROM t WHERE d > date '2024-01-01' GROUP BY a + 1  @ SELECT a + 1 FROM t WHERE d > $1::date GROUP BY a + 1           @ [2024-01-01]
          SELECT 1 WHERE x::numeric(5, 2) = -1::int2 AND i > interval '1' @ SELECT 1 WHERE x::numeric(5, 2) = -1::int2 AND i > interval '1' @ []
          UPDATE t SET f = ('0.5'::double precision) WHERE id = ('5'::int8) @ UPDATE t SET f = ( $1::double precision) WHERE id = ( $2::int8) @ [0.5, 5]
          SELECT 1 FROM t ORDER BY t.where, 1, set, 1                     @ SELECT 1 FROM t ORDER BY t.where, 1, set, 1                     @ []
          SELECT 1 WHERE a IN (SELECT b FROM u WHERE c = 2 GROUP BY 1, 1) @ SELECT 1 WHERE a IN (SELECT b FROM u WHERE c = $1 GROUP BY 1, 1) @ [2]
          INSERT INTO t SELECT 'k', a + 1, f(2) FROM u WHERE b = 3        @ INSERT INTO t SELECT $1, a + $2, f(2) FROM u WHERE b = $3       @ [k, 1, 3]
          INSERT INTO t SELECT 'k', a + 1 FROM u WHERE b = 3 GROUP BY 2   @ INSERT INTO t SELECT 'k', a + 1 FROM u WHERE b = $1 GROUP BY 2  @ [3]
          INSERT INTO t SELECT 1, (SELECT 2) RETURNING 3                  @ INSERT INTO t SELECT $1, (SELECT 2) RETURNING 3                 @ [1]
          SELECT 1 FROM t WHERE a LIKE 'x%'                               @ SELECT 1 FROM t WHERE a LIKE 'x%'                               @ []
          SELECT 1 FROM pg_catalog.pg_class WHERE relname LIKE ('x%')     @ SELECT 1 FROM pg_catalog.pg_class WHERE relname LIKE ( $1)      @ [x%]
          SELECT FROM pg_catalog.t WHERE a OPERATOR(pg_catalog.~~) ('x%') @ SELECT FROM pg_catalog.t WHERE a OPERATOR(pg_catalog.~~) ( $1)  @ [x%]
          SELECT 1 WHERE a='x'and b BETWEEN.5 AND 2                       @ SELECT 1 WHERE a= $1 and b BETWEEN $2 AND $3                    @ [x, .5, 2]
          """)
  void liftsOnlyWhereAParameterMeansTheSame(String statement, String lifted, String literals) {
    Shape shape = requireNonNull(Shape.of(statement));
    assertThat(shape.key().text()).isEqualTo(lifted);
    assertThat(shape.literals()).hasToString(literals);
  }

  @Test
  void aCallThatEndsItsStatementHasAShapeOfItsOwn() {
    assertThat(requireNonNull(Shape.ofCall("SELECT * FROM s.f('k', g(1), n => -2);")).key().text())
        .isEqualTo("SELECT * FROM s.f( $1, g(1), n => $2)");
    assertThat(Shape.ofCall("SELECT f(1) FROM t")).isNull();
  }

  @Test
  void numbersKeepTheirOwnTypes() {
    Shape shape =
        requireNonNull(
            Shape.of(
                "SELECT 1 WHERE a IN (-2147483648, 2147483648, 1.0, 99999999999999999999, '1')"));
    assertThat(shape.key().types())
        .containsExactly(
            SqlType.INT4, SqlType.INT8, SqlType.NUMERIC, SqlType.NUMERIC, SqlType.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "BEGIN",
        "SELECT 1; SELECT 2",
        "SELECT $1",
        "SELECT 'open",
        "SELECT 1)",
        "SELECT 1 WHERE a = -(1)"
      })
  void otherTextHasNoShape(String text) {
    assertThat(Shape.of(text)).isNull();
  }
}
