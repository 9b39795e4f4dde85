package turntable.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Parser;
import turntable.sql.parse.Shape;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;

/**
 * Damages valid statements at random. Whatever results must be bound or refused with an SQLSTATE,
 * never fail in another way.
 */
class MutatedStatementTest {
  private static final int ROUNDS = Integer.getInteger("turntable.fuzz.rounds", 60_000);
  private static final Pattern BETWEEN_TOKENS = Pattern.compile(" |(?<=[(),.])|(?=[(),.])");
  private static final String ODD_CHARACTERS = "'\"$\\-/*e.:[];&\0\n😀9";
  private static final List<String> UTILITIES =
      List.of(
          "CREATE TEMP TABLE IF NOT EXISTS a (i serial PRIMARY KEY, n numeric(5, 2) DEFAULT 1 NOT NULL CHECK (n > 0), LIKE t INCLUDING ALL) WITH (fillfactor = 90)",
          "ALTER TABLE a ADD COLUMN c int GENERATED ALWAYS AS IDENTITY (START WITH 5), ALTER c TYPE text USING c || 'x', DROP d CASCADE",
          "CREATE UNIQUE INDEX i ON a USING btree (c DESC, lower(d)) WHERE c > 0",
          "COPY a (c, d) FROM STDIN WITH (FORMAT csv, FORCE_NULL (c))",
          "COPY (SELECT 1) TO STDOUT CSV HEADER QUOTE AS E'\\x41\\u00e9'",
          "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET LOCAL search_path TO a, 'b'",
          "DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT $tag$x$tag$, U&'\\0041'; FETCH FORWARD 5 FROM c",
          "GRANT SELECT, UPDATE ON ALL TABLES IN SCHEMA s TO r",
          "PREPARE p (int) AS SELECT $1; EXPLAIN (ANALYZE) EXECUTE p (1) /* note */");

  @Test
  void everyStatementIsBoundOrRefused() throws IOException {
    TestTables tables = new TestTables();
    List<List<String>> corpus =
        Stream.concat(
                BinderTest.recorded().stream().filter(line -> !line.startsWith(" ")),
                UTILITIES.stream())
            .map(statement -> List.of(BETWEEN_TOKENS.split(statement)))
            .toList();
    Random random = new Random(Long.getLong("turntable.fuzz.seed", 1));
    int bound = 0;
    for (int round = 0; round < ROUNDS; round++) {
      String text = mutate(corpus, random);
      try {
        Shape _ = Shape.of(text);
        for (Sourced<Statement> statement : Parser.parse(text)) {
          if (statement.tree() instanceof Statement.Plannable plannable
              && Binder.bind(plannable, tables, List.of()).program()
                  instanceof Program.Read<Plan>(var plan)) {
            assertThat(Plans.freeColumns(plan)).as(text).isEmpty();
            bound++;
          }
        }
      } catch (SqlException e) {
        assertThat(e.state()).as(text).isNotEqualTo(SqlState.INTERNAL_ERROR);
      } catch (RuntimeException e) {
        throw new AssertionError(text, e);
      }
    }
    assertThat(bound).as("mutants that got through the binder").isGreaterThan(ROUNDS / 100);
  }

  private static String mutate(List<List<String>> corpus, Random random) {
    List<String> tokens = new ArrayList<>(corpus.get(random.nextInt(corpus.size())));
    for (int edits = 1 + random.nextInt(2); edits > 0 && !tokens.isEmpty(); edits--) {
      List<String> other = corpus.get(random.nextInt(corpus.size()));
      int from = random.nextInt(other.size());
      int at = random.nextInt(tokens.size());
      switch (random.nextInt(5)) {
        case 0 -> tokens.remove(at);
        case 1 -> tokens.set(at, other.get(from));
        case 2 -> tokens.set(at, tokens.get(random.nextInt(tokens.size())));
        case 3 ->
            tokens.addAll(at, other.subList(from, from + 1 + random.nextInt(other.size() - from)));
        default ->
            tokens.set(
                at,
                tokens.get(at) + ODD_CHARACTERS.charAt(random.nextInt(ODD_CHARACTERS.length())));
      }
    }
    return String.join(" ", tokens);
  }
}
