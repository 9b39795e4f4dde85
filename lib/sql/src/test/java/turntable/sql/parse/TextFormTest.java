package turntable.sql.parse;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;

class TextFormTest {
  private static final Stencil.Tables TABLES =
      (schema, name) ->
          name.matches("(?i)t.*")
              ? new Relation(
                  name.hashCode(),
                  schema == null ? "public" : schema,
                  name,
                  new Definition.Table(List.of(), null, List.of(), List.of(), 1))
              : null;

  /** What a lexer could take in another way than a hole does. */
  private static final List<String> SCRAPS =
      List.of(
          "0",
          "7",
          "2147483647",
          "2147483648",
          "9223372036854775808",
          ".",
          "-",
          "--",
          "e",
          "e5",
          "'",
          "''",
          "'x'",
          "\"",
          "\\",
          " ",
          "\n",
          "'\n'",
          "/*",
          "*/",
          "$1",
          "$$",
          "_",
          "t",
          "t9",
          "U&",
          "E",
          "é",
          "::",
          ";",
          ",",
          ")",
          "");

  private static TextForm formOf(String text) {
    Shape shape = requireNonNull(Shape.of(text));
    return requireNonNull(TextForm.of(text, shape, shape.key().text(), TABLES));
  }

  @Test
  void anotherTextOfTheFormGivesItsNamesAndLiterals() {
    TextForm form = formOf("SELECT a FROM t1 JOIN s.t2 USING (b) WHERE id = -7 AND c = 'x'");
    String other = "SELECT a FROM \"t 3\" JOIN t4 USING (b) WHERE id = -12 AND c = ''";
    assertThat(form.match(other))
        .isEqualTo(new TextForm.Filling(List.of("\"t 3\"", "t4"), List.of("-12", "")));
    assertThat(form.match(other.replace("-12", "-1.5"))).isNull();
    assertThat(form.match(other.replace("''", "'it''s'"))).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a, 1 FROM t1 WHERE id = 7 AND s = 'x' ORDER BY 1 LIMIT 5",
        "SELECT * FROM s.t1 JOIN \"t2\" USING (id) WHERE n > -3 AND m < 2.50;",
        "SELECT sum(n) FROM t1 WHERE d > date '2024-01-01' AND id IN (3000000000, 2) -- 5",
        "INSERT INTO t1(a, b) VALUES (7, 'x') ON CONFLICT (a) DO UPDATE SET b = excluded.b",
        "UPDATE s.t1 SET n = n + 2.5 WHERE id = 7 RETURNING n",
        "SELECT t1.a FROM t1 WHERE a='x'and b BETWEEN 1 AND 2 AND c = ('5'::int8)"
      })
  void whateverFitsAFormHasItsShapeAndItsTables(String text) {
    TextForm form = formOf(text);
    List<SqlType> types = requireNonNull(Shape.of(text)).key().types();
    Random random = new Random(text.hashCode());
    int fitting = 0;
    for (int i = 0; i < 30_000; i++) {
      String other = mutated(text, random);
      TextForm.Filling filling = form.match(other);
      List<@Nullable Relation> named = new ArrayList<>();
      if (filling != null) {
        filling.names().forEach(name -> named.add(TextForm.tableOf(name, TABLES)));
      }
      if (filling == null
          || named.stream().anyMatch(table -> table == null || !form.mayName(table.name()))
          || named.stream().map(table -> requireNonNull(table).name()).distinct().count()
              < named.size()) {
        continue;
      }
      fitting++;
      Shape shape = requireNonNull(Shape.of(other), other);
      assertThat(shape.key()).isEqualTo(new Shape.Key(form.sharedText(filling.names()), types));
      assertThat(shape.literals()).as(other).isEqualTo(filling.literals());
      if (!named.isEmpty()) {
        assertThat(requireNonNull(Stencil.of(other, TABLES), other).tables()).isEqualTo(named);
      }
    }
    assertThat(fitting).isGreaterThan(100);
  }

  private static String mutated(String text, Random random) {
    StringBuilder other = new StringBuilder(text);
    for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
      int at = random.nextInt(other.length());
      other.replace(at, at + random.nextInt(3), SCRAPS.get(random.nextInt(SCRAPS.size())));
    }
    return other.toString();
  }
}
