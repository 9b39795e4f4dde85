package turntable.sql.bind;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.GivenNames;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

class StoredBodiesTest {
  private static final String TAKEN_IN = "SELECT $1 + 1";
  private static final String CALLED = "SELECT $1 + 1 WHERE true";

  @Test
  void anEngineOfTheLastReleaseIsAskedForThePiecesOfACall() {
    assertThat(sent(TAKEN_IN, Division.SECOND)).isEqualTo(sent(CALLED, Division.SECOND));
    assertThat(sent(TAKEN_IN, Division.THIRD)).isNotEqualTo(sent(CALLED, Division.THIRD));
  }

  private static List<?> sent(String body, Division division) {
    long integer = RoutineTypes.oidOf(SqlType.INT4);
    Routine routine =
        new Routine(
            false,
            Routine.Language.SQL,
            List.of(new Routine.Parameter("", Routine.Mode.IN, integer, null)),
            integer,
            false,
            Routine.Traits.usual(false),
            List.of(),
            body,
            null);
    List<Relation> names =
        List.of(
            requireNonNull(new TestTables().find("public", "g")),
            new Relation(9, "public", Routine.slotName("f", 0), new Definition.Callable(routine)));
    BoundStatement bound =
        Binder.bind(
            (Statement.Plannable)
                Parser.parseStatement("SELECT f(id) FROM g GROUP BY id, ROLLUP (id + 1)"),
            new GivenNames(names, List.of("pg_catalog", "public")),
            List.of());
    return Pieces.of(bound, division).sent().stream().map(BoundStatement::program).toList();
  }
}
