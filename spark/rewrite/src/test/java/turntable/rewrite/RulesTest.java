package turntable.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.dialectb.DialectB;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Rewritten;

class RulesTest {
  private static final Path MANUAL = Path.of("../../docs/develop/rewrites.md");
  private static final ZoneId NEW_YORK = ZoneId.of("America/New_York");

  private final Warehouse warehouse = Warehouse.standard();

  private Rewritten rewrite(String sql) {
    return Rewriter.rewrite(warehouse.bind(sql), NEW_YORK);
  }

  private String text(String sql) {
    return rewrite(sql).program().queries().getFirst();
  }

  @ParameterizedTest
  @EnumSource
  void eachExampleUsesItsRule(Rule rule) {
    assertThat(rewrite(rule.example()).rules()).contains(rule.label());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM payments ORDER BY amount DESC, status",
        "SELECT qty / 2, cents / qty, sum(qty) OVER () / count(*) OVER () FROM payments",
        "SELECT paid_at::date, local_at::timestamptz, date_trunc('month', paid_at), extract(hour FROM paid_at) FROM payments",
        "SELECT local_at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/London', paid_at + interval '1 day' FROM payments",
        "SELECT status, sum(amount * qty), sum(cents) FROM payments WHERE paid_at >= '2024-01-01' AND id < $1 GROUP BY 1"
      })
  void nullOrderDivisionAndZonesNeedNoPack(String sql) {
    assertThat(text(sql)).doesNotContain("pg_");
  }

  @Test
  void aKeyStaysABareColumn() {
    Rewritten rewritten = rewrite("SELECT amount FROM payments WHERE id = $1 AND amount > $2");
    List<Expr> conditions = new ArrayList<>();
    Plans.forEach(
        DialectB.compile(rewritten).queries().getFirst(),
        plan -> {
          if (plan instanceof Plan.Filter filter) {
            conditions.addAll(Exprs.conjuncts(filter.condition()));
          }
        });

    assertThat(conditions)
        .hasSize(2)
        .allMatch(
            condition -> condition instanceof Expr.Compare(_, Expr.Reference _, Expr.Parameter _));
  }

  @Test
  void equalLookingVolatileColumnsStayApart() {
    Case test =
        new Case(
            warehouse,
            "SELECT random() a, random() b FROM generate_series(1, 50) ORDER BY b",
            NEW_YORK);
    List<String[]> rows = test.onB().stream().limit(50).map(row -> row.split("\\|", -1)).toList();

    assertThat(rows)
        .noneMatch(row -> row[0].equals(row[1]))
        .isSortedAccordingTo(Comparator.comparingDouble(row -> Double.parseDouble(row[1])));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(random()) FROM payments GROUP BY ROLLUP (id)",
        "SELECT random() IN (SELECT risk FROM payments)",
        "SELECT random() FROM payments ORDER BY id OFFSET 1 LIMIT floor(random() * 9)"
      })
  void aVolatileFunctionIsNeverRunTwice(String sql) {
    assertThatThrownBy(() -> rewrite(sql)).hasMessageContaining("volatile");
  }

  @Test
  void aChoiceAmongTiesIsNeverMadeTwice() {
    assertThatThrownBy(() ->
            rewrite(
                "SELECT m.id, l.id FROM merchants m FULL JOIN limits l ON l.id = m.id AND (SELECT qty FROM payments WHERE merchant_id IN (m.id, l.id) LIMIT 1) > 0"))
        .hasMessageContaining("tied rows");
  }

  @Test
  void aBlockerIsNamed() {
    assertThatThrownBy(() -> rewrite("SELECT current_schema() FROM payments"))
        .hasMessageContaining("current_schema")
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
  }

  /** Run with {@code -Dupdate} to write the page. */
  @Test
  void theManualListsEveryRule() throws IOException {
    StringBuilder page =
        new StringBuilder(
            """
            # Rewrite rules

            These rules turn a PostgreSQL statement into the Spark SQL that [engine B](engines.md) runs. `EXPLAIN` names the ones
            that a statement used. The examples are for a session in `America/New_York`.

            This page is made from `Rule.java`, by `./mvnw -pl :rewrite -am test -Dtest=RulesTest -Dupdate`.
            """);
    for (Rule rule : Rule.values()) {
      page.append(
          "\n## %s\n\n%s\n\n```sql\n%s\n-- becomes\n%s\n```\n"
              .formatted(rule.label(), rule.reason(), rule.example(), text(rule.example())));
    }
    if (System.getProperty("update") != null) {
      Files.writeString(MANUAL, page);
    }

    assertThat(Files.readString(MANUAL)).isEqualTo(page.toString());
  }
}
