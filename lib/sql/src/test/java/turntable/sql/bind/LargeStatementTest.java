package turntable.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;

/** Long statements bind without running out of stack, and deep ones are refused. */
class LargeStatementTest {
  private static final int LONG = 20_000;

  private final TestTables tables = new TestTables();

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          INSERT INTO u VALUES (0, 0, '') @ , (1, 2, 'a') @
          SELECT 1 FROM t WHERE b         @ AND id <> 1   @
          SELECT 1 FROM t WHERE b         @ OR id = 1     @
          SELECT 1 FROM t WHERE id IN (0  @ , 1           @ )
          SELECT s                        @ || id || 'a'  @ FROM t
          SELECT 1                        @ UNION ALL SELECT 2 @
          SELECT CASE                     @ WHEN b THEN 1 @ END FROM t
          """)
  void longRunsBind(String start, String repeated, @Nullable String end) {
    BoundStatement bound =
        tables.bind(start + (" " + repeated).repeat(LONG) + " " + Objects.toString(end, ""));
    Plan plan =
        switch (bound.program()) {
          case Program.Read<Plan> read -> read.query();
          case Program.Write<Plan> write -> write.changes();
        };
    assertThat(Plans.freeColumns(plan)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT        @ (               @ 1        @ )
          SELECT        @ (SELECT         @ 1        @ )
          SELECT        @ NOT             @ true     @ ``
          SELECT        @ abs(            @ 1        @ )
          SELECT        @ ``              @ 1        @ + 1
          SELECT        @ ``              @ 1        @ ::int
          SELECT 1 FROM @ (SELECT 1 FROM  @ t        @ ) x
          SELECT 1 FROM @ ``              @ t        @ CROSS JOIN t
          ``            @ WITH a AS (     @ SELECT 1 @ ) SELECT 1
          ``            @ ``              @ SELECT 1 @ EXCEPT SELECT 1
          """)
  void deepNestingIsRefused(String start, String open, String middle, String close) {
    String statement =
        start + (" " + open).repeat(LONG) + " " + middle + (" " + close).repeat(LONG);
    assertThatThrownBy(() -> tables.bind(statement))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX));
  }
}
