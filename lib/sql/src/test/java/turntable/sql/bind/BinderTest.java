package turntable.sql.bind;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import turntable.sql.SqlException;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.schema.Access;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Types;

class BinderTest {
  private final TestTables tables = new TestTables();

  /** Statements and PostgreSQL's answers, in turn. */
  static List<String> recorded() throws IOException {
    try (InputStream in = requireNonNull(BinderTest.class.getResourceAsStream("described.txt"))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .toList();
    }
  }

  @TestFactory
  Stream<DynamicTest> describesStatementsAsPostgresDoes() throws IOException {
    List<String> lines = recorded();
    return IntStream.range(0, lines.size() / 2)
        .mapToObj(i ->
            DynamicTest.dynamicTest(
                lines.get(2 * i),
                () ->
                    assertThat(describe(lines.get(2 * i)))
                        .as(lines.get(2 * i))
                        .isEqualTo(lines.get(2 * i + 1).strip())));
  }

  private String describe(String statement) {
    try {
      BoundStatement bound = tables.bind(statement);
      return bound.parameters().stream()
              .map(Types::displayName)
              .collect(Collectors.joining(", ", "(", ")"))
          + bound.results().stream()
              .map(column -> " | " + column.name() + " " + Types.displayName(column.type()))
              .collect(Collectors.joining());
    } catch (SqlException e) {
      return e.state().code();
    }
  }

  @Test
  void declaringTheInferredTypesGivesTheSamePlan() {
    var insert =
        (Statement.Plannable)
            Parser.parseStatement("INSERT INTO u SELECT id, $1, $2 FROM t ORDER BY n");
    BoundStatement inferred = Binder.bind(insert, tables, List.of());
    assertThat(Binder.bind(insert, tables, inferred.parameters())).isEqualTo(inferred);
  }

  @Test
  void aKeyStaysBareWhenComparedWithAWiderInteger() {
    Plan plan =
        ((Program.Read<Plan>) tables.bind("SELECT s FROM t WHERE id = $1::bigint").program())
            .query();
    assertThat(Plans.anyExpression(plan, Expr.Call.class::isInstance)).isFalse();
  }

  @Test
  void onlyAWriteThatReadsItsTargetNeedsTheSelectPrivilege() {
    assertThat(tables.bind("UPDATE t SET s = 'a'").uses())
        .extracting(BoundStatement.Use::privilege)
        .containsExactly(Access.Privilege.UPDATE);
    assertThat(tables.bind("DELETE FROM t WHERE b").uses())
        .extracting(BoundStatement.Use::privilege)
        .containsExactlyInAnyOrder(Access.Privilege.SELECT, Access.Privilege.DELETE);
  }

  @Test
  void aSecondWriteInWithIsRefusedEvenIfTheFirstReadsIt() {
    assertThat(
            describe(
                "WITH RECURSIVE a AS (DELETE FROM u WHERE id IN (TABLE b)), b AS (DELETE FROM t RETURNING id) SELECT 1"))
        .isEqualTo("0A000");
    assertThat(
            describe(
                "WITH RECURSIVE a AS (DELETE FROM u WHERE id IN (TABLE b)), b AS (SELECT id FROM t) SELECT 1"))
        .isEqualTo("() | ?column? integer");
  }

  @Test
  void errorsPointAtACharacter() {
    assertThatThrownBy(() -> tables.bind("SELECT '😀', nope FROM t"))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.fields()).containsEntry('P', "13"));
  }
}
