package turntable.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.engineapi.PlanHash;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

class PlanHashTest {
  private static final Namespace ANY_TABLE =
      new Namespace() {
        @Override
        public Relation find(String schema, String name) {
          SqlType type = name.equals("wide") ? SqlType.INT8 : SqlType.INT4;
          Definition.TableColumn column =
              new Definition.TableColumn(1, "v", type, false, null, Definition.Identity.NONE, null);
          return new Relation(
              name.hashCode(),
              schema,
              name,
              new Definition.Table(List.of(column), null, List.of(), List.of(), 2));
        }

        @Override
        public List<String> searchPath() {
          return List.of("public");
        }
      };

  private static PlanHash hash(String sql) {
    return PlanHash.of(
        Binder.bind((Statement.Plannable) Parser.parseStatement(sql), ANY_TABLE, List.of()));
  }

  @Test
  void tablesOfOneShapeShareAPlan() {
    assertThat(hash("SELECT sum(v) AS total FROM t WHERE t.v > 1"))
        .isEqualTo(hash("select sum(v) from other where v > 1"));
    assertThat(hash("UPDATE t SET v = v + 1")).isEqualTo(hash("UPDATE other SET v = v + 1"));
  }

  @Test
  void whateverCouldChangeAnAnswerChangesTheHash() {
    assertThat(
            Stream.of(
                    "SELECT v FROM t",
                    "SELECT v FROM wide",
                    "SELECT v FROM t FOR UPDATE",
                    "SELECT v FROM t FOR UPDATE NOWAIT",
                    "SELECT v FROM t ORDER BY v",
                    "SELECT v FROM t ORDER BY v NULLS FIRST",
                    "SELECT sum(v) FROM t",
                    "SELECT sum(DISTINCT v) FROM t",
                    "SELECT 1.0",
                    "SELECT 1.00",
                    "SELECT 'Aa'",
                    "SELECT 'BB'",
                    "SELECT 0::float8",
                    "SELECT '-0'::float8",
                    "SELECT 'a'::char(2)",
                    "SELECT 'a'::char(3)",
                    "SELECT interval '1 day'",
                    "SELECT interval '24 hours'")
                .map(PlanHashTest::hash))
        .doesNotHaveDuplicates();
  }
}
