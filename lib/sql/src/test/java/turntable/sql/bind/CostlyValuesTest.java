package turntable.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.ConstantErrors;

/** Short statements that take much time or memory can be cancelled, and are charged as they go. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CostlyValuesTest {
  /** More than folding makes between the few calls of one expression. */
  private static final int PAUSES_BEFORE_CANCEL = 60;

  private static final long ACCOUNT_BYTES = 128 << 20;

  private static void assertEnds(String expression, int pausesBeforeCancel, SqlState state) {
    AtomicInteger pauses = new AtomicInteger();
    WorkMemory memory =
        new WorkMemory(
            new MemoryAccount(ACCOUNT_BYTES),
            () -> {
              if (pauses.incrementAndGet() == pausesBeforeCancel) {
                throw new SqlException(SqlState.QUERY_CANCELED, "cancelled");
              }
            });
    Runnable work =
        () ->
            new ConstantErrors(new TestTables().bind("SELECT " + expression + " FROM t").program())
                .raise(List.of());
    assertThatThrownBy(() -> memory.during(work))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.state()).isEqualTo(state));
  }

  private static void assertFails(String expression, SqlState state) {
    assertEnds(expression, -1, state);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log(1 + 1e-16000, 7e1000)",
        "factorial(30000)",
        "encode(decode(repeat('ff', 4500000), 'hex'), 'escape')",
        "regexp_replace(repeat('a', 1000), 'a', repeat('b', 10000), 'g')",
        "('[' || repeat('1,', 200000) || '2]')::json",
        "gcd(7::numeric ^ 90000 + 1, 3::numeric ^ 170000)",
        "repeat('a', 200000) LIKE '%' || repeat('a', 100000) || 'b'",
        "repeat('a', 200000) SIMILAR TO '%' || repeat('a', 20000) || 'b'",
        "repeat('a', 10000) ~ ('[' || repeat('b', 100000) || ']')",
        "strpos(repeat('a', 200000), repeat('a', 100000) || 'b')",
        "replace(repeat('a', 200000), repeat('a', 100000) || 'b', '')",
        "position(decode(repeat('61', 99999) || '62', 'hex') IN decode(repeat('61', 200000), 'hex'))",
        "ltrim(repeat('a', 200000), repeat('b', 200000) || 'a')",
        "rtrim(repeat('a', 200000), repeat('b', 200000) || 'a')",
        "translate(repeat('a', 200000), repeat('b', 200000), '')",
        "('[' || repeat('1,', 3000) || '2]')::jsonb @> ('[' || repeat('2,', 3000) || '2]')::jsonb",
        "('[' || repeat('1e100000,', 100) || '2]')::jsonb",
        "jsonb_path_query_array('1', '$[0,0,0,0,0,0][0,0,0,0,0,0][0,0,0,0,0,0] ? (@ > 1)')"
      })
  void oneCallCanBeCancelled(String call) {
    assertEnds(call, PAUSES_BEFORE_CANCEL, SqlState.QUERY_CANCELED);
  }

  @Test
  void aCancelPassesCodeThatSetsAValuesErrorAside() {
    // The binder leaves a cast that fails to the run.
    String digits = "'[" + "1e100000,".repeat(100) + "2]'";
    assertEnds(
        "CASE WHEN b THEN " + digits + "::text::jsonb END",
        PAUSES_BEFORE_CANCEL,
        SqlState.QUERY_CANCELED);
  }

  @Test
  void aPowerOutOfRangeIsNotWorkedOut() {
    assertEnds(
        "power(1.0000001, 1e100000)", PAUSES_BEFORE_CANCEL, SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
  }

  @Test
  void textThatGrowsIsChargedAsItDoes() {
    assertFails(
        "jsonb_pretty((repeat('[', 400) || repeat('1,', 30000) || '1' || repeat(']', 400))::jsonb)",
        SqlState.OUT_OF_MEMORY);
    assertFails("pg_catalog.normalize(repeat(chr(769), 50000))", SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertFails("'a' ~ repeat('a', 2000000)", SqlState.INVALID_REGULAR_EXPRESSION);
  }

  @Test
  void foldedConstantsAreChargedTogether() {
    assertFails(
        IntStream.range(0, 40)
            .mapToObj(i -> "repeat('a', " + (4_000_000 + i) + ")")
            .collect(Collectors.joining(", ", "num_nulls(", ")")),
        SqlState.OUT_OF_MEMORY);
  }

  @Test
  void copiesOfAnOperandAreCharged() {
    assertFails("nullif(".repeat(18) + "id" + ", 2)".repeat(18), SqlState.OUT_OF_MEMORY);
  }
}
