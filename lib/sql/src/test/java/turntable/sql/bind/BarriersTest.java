package turntable.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;

class BarriersTest {
  private final TestTables tables = new TestTables().withBarrier("mine", "SELECT * FROM t");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id = $1",
        "id = ANY (ARRAY[$1::int, 2])",
        "id IN (1, 2) OR s IS NULL",
        "id > 0.5",
        "v = 'a'",
        "d > date '2020-01-01' + 1",
        "d < now()",
        "d = current_date",
        "z > '2020-01-01'"
      })
  void aComparisonReachesTheTable(String condition) {
    assertThat(passesFence(condition)).isTrue();
    assertThat(tables.bind("DELETE FROM mine WHERE " + condition).program())
        .isInstanceOf(Program.Write.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = $1 + 1", "id = 1 / 0", "n = 1e100000 * 1e100000"})
  void aBoundThatMayFailIsWorkedOutOnlyForTheViewsRows(String condition) {
    assertThat(passesFence(condition)).isFalse();
    assertThat(tables.bind("DELETE FROM mine WHERE " + condition).program())
        .isInstanceOf(Program.Write.class);
  }

  /** A failure tells that some row got that far, even if the failing call reads no column. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "s::int = 0",
        "n * 1e100000 > 0",
        "n + $1 > 0",
        "id = 1 / (current_date - current_date)",
        "CASE WHEN s > 'm' THEN to_number('x', '9') ELSE 1 END = 1",
        "z > '294246-12-31 23:00'",
        "z < now() + interval '1000000 years'",
        "1 / (current_date - current_date) = 1"
      })
  void whatMayFailMeetsNoHiddenRow(String condition) {
    assertThat(passesFence(condition)).isFalse();
    assertRefused("DELETE FROM mine WHERE " + condition);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM mine USING u WHERE u.id = mine.id AND u.s::int = 0",
        "UPDATE mine SET b = true FROM (SELECT id FROM u WHERE s::int = 0) x WHERE x.id = mine.id"
      })
  void noHiddenRowLeadsAWriteToAnotherTable(String write) {
    assertRefused(write);
  }

  private void assertRefused(String write) {
    assertThatThrownBy(() -> tables.bind(write))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
  }

  private boolean passesFence(String condition) {
    List<Plan> inside = new ArrayList<>();
    Plans.forEach(
        tables.bind("SELECT id FROM mine WHERE " + condition).program().queries().getFirst(),
        node -> {
          if (node instanceof Plan.Limit fence) {
            Plans.forEach(fence.input(), inside::add);
          }
        });
    assertThat(inside).isNotEmpty();
    return inside.stream().anyMatch(Plan.Filter.class::isInstance);
  }
}
