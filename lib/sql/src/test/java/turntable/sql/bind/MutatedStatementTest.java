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
import turntable.sql.parse.BlockParser;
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
          "CREATE OR REPLACE FUNCTION s.f(a int, INOUT b t.c%TYPE DEFAULT 1, VARIADIC c text[] = '{}') RETURNS SETOF int LANGUAGE sql STABLE STRICT COST 5 SET search_path = a, b AS 'SELECT 1'",
          "CREATE FUNCTION f(double precision) RETURNS TABLE (a int) LANGUAGE sql BEGIN ATOMIC SELECT 1; END",
          "CREATE PROCEDURE p(OUT a int) SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN END $$; CALL p(a => 1); DO LANGUAGE plpgsql 'BEGIN END'",
          "ALTER FUNCTION f(int) RENAME TO g; ALTER ROUTINE f RESET ALL; DROP FUNCTION IF EXISTS f(int), g CASCADE; GRANT EXECUTE ON FUNCTION f(int) TO r",
          "CREATE AGGREGATE a(x int) (SFUNC = f, STYPE = int, INITCOND = '0'); DROP AGGREGATE a(*)",
          "REASSIGN OWNED BY a, b TO c; DROP OWNED BY a CASCADE",
          "CREATE TYPE pair AS (a int, b text); COMMENT ON PROCEDURE p(IN int) IS 'x'",
          "CREATE OR REPLACE TRIGGER g AFTER UPDATE OF a, b OR DELETE ON t REFERENCING OLD TABLE AS o NEW TABLE n FOR EACH ROW WHEN (old.a > 0) EXECUTE FUNCTION f(1, 'x', y)",
          "CREATE CONSTRAINT TRIGGER g AFTER INSERT ON t FROM u INITIALLY DEFERRED FOR EACH ROW EXECUTE PROCEDURE f(); ALTER TABLE t ENABLE REPLICA TRIGGER g",
          "ALTER TRIGGER g ON t RENAME TO h; COMMENT ON TRIGGER h ON t IS NULL; DROP TRIGGER IF EXISTS h ON t CASCADE",
          "GRANT SELECT, UPDATE ON ALL TABLES IN SCHEMA s TO r",
          "PREPARE p (int) AS SELECT $1; EXPLAIN (ANALYZE) EXECUTE p (1) /* note */");

  private static final List<String> BODIES =
      List.of(
          "#variable_conflict use_column << top >> DECLARE n CONSTANT int NOT NULL := 1 ; r t % ROWTYPE ; m t.a % TYPE [ ] ; y ALIAS FOR $1 ; BEGIN r.a := n ; x [ 1 ] = 2 ; RETURN top.n ; END top",
          "BEGIN IF x > 1 THEN NULL ; ELSIF x < 0 THEN RETURN NEXT x ; ELSE RETURN QUERY SELECT 1 ; END IF ; CASE x WHEN 1, 2 THEN RETURN ; ELSE RETURN QUERY EXECUTE 'q' USING x ; END CASE ; END",
          "DECLARE r record ; BEGIN << l >> FOR i IN REVERSE 9 .. 1 BY 2 LOOP CONTINUE l WHEN i = 3 ; FOR r IN SELECT * FROM t LOOP EXIT ; END LOOP ; END LOOP l ; END",
          "BEGIN WHILE x LOOP FOREACH x SLICE 1 IN ARRAY x LOOP PERFORM f(x) ; END LOOP ; END LOOP ; FOR x IN EXECUTE 'q' LOOP COMMIT AND CHAIN ; END LOOP ; END",
          "DECLARE c SCROLL CURSOR (k int) FOR SELECT k ; d refcursor ; BEGIN OPEN c(k := 1) ; OPEN d FOR EXECUTE 'q' ; FETCH RELATIVE -1 FROM c INTO x ; MOVE FORWARD ALL IN d ; CLOSE c ; FOR r IN c(2) LOOP END LOOP ; END",
          "BEGIN SELECT a, b INTO STRICT x, found FROM t ; INSERT INTO t VALUES (1) RETURNING a INTO x ; EXECUTE 'q' INTO x USING 1, 2 ; GET DIAGNOSTICS x = ROW_COUNT ; CALL p(x) ; END",
          "BEGIN RAISE NOTICE '% %%' , x USING HINT = 'h' ; ASSERT x , 'm' ; EXCEPTION WHEN unique_violation OR SQLSTATE '22012' THEN GET STACKED DIAGNOSTICS x := MESSAGE_TEXT ; RAISE ; WHEN OTHERS THEN RAISE SQLSTATE 'P0002' ; END");

  @Test
  void everyBodyIsParsedOrRefused() {
    List<List<String>> corpus =
        BODIES.stream().map(body -> List.of(BETWEEN_TOKENS.split(body))).toList();
    Random random = new Random(Long.getLong("turntable.fuzz.seed", 1));
    int parsed = 0;
    for (int round = 0; round < ROUNDS; round++) {
      String text = mutate(corpus, random);
      try {
        var _ =
            BlockParser.parse(
                text,
                new BlockParser.Heading(
                    "f", List.of("x", "$1", "found"), !text.contains("top"), true, false));
        parsed++;
      } catch (SqlException e) {
        assertThat(e.state()).as(text).isNotEqualTo(SqlState.INTERNAL_ERROR);
      } catch (RuntimeException e) {
        throw new AssertionError(text, e);
      }
    }
    assertThat(parsed).as("mutants that got through the parser").isGreaterThan(ROUNDS / 100);
  }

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
