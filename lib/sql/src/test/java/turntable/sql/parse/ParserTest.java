package turntable.sql.parse;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Sourced;

class ParserTest {
  @Test
  void eachStatementKeepsItsText() {
    assertThat(Parser.parse("; SELECT ';' -- first\n; /* a /* nested */ note */ BEGIN;;"))
        .extracting(Sourced::text)
        .containsExactly("SELECT ';'", "BEGIN");
  }

  @Test
  void aNameMayBeQualifiedByItsOwnDatabase() {
    var drop = (SchemaChange.Drop) Parser.parse("DROP TABLE here.s.t", "here").getFirst().tree();
    assertThat(drop.names().getFirst()).hasToString("s.t");
    assertThatThrownBy(() -> Parser.parse("DROP TABLE there.s.t", "here"))
        .hasMessageStartingWith("cross-database references");
  }

  @Test
  void defaultsAndChecksKeepTheirText() {
    var table =
        (SchemaChange.CreateTable)
            Parser.parseStatement("CREATE TABLE t (n int DEFAULT 1 + 2 NOT NULL CHECK (n  > 0))");
    assertThat(requireNonNull(table.columns().getFirst().defaultValue()).text()).isEqualTo("1 + 2");
    assertThat(((SchemaChange.CheckConstraint) table.constraints().getFirst()).condition().text())
        .isEqualTo("n  > 0");
  }

  @Test
  void bothSyntaxesOfCopyGiveTheSameOptions() {
    assertThat(
            Parser.parseStatement(
                "COPY t FROM STDIN WITH CSV HEADER NULL AS '' FORCE NOT NULL a, b"))
        .isEqualTo(
            Parser.parseStatement(
                "COPY t FROM STDIN (FORMAT csv, HEADER, NULL '', FORCE_NOT_NULL (a, b))"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          'it''s \\n'                    @ it's \\n
          E'\\101\\x42\\u0043\\'\\\\'    @ ABC'\\
          E'\\303\\251\\ud83d\\ude00'    @ é😀
          U&'d\\0061t\\+000061'          @ data
          $a$ $b$'$a$                    @ ` $b$'`
          """)
  void stringsResolveTheirEscapes(String written, String value) {
    assertThat(((Expression.Literal) Parser.parseExpression(written)).text()).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELEC 1               @ syntax error at or near "SELEC"            @ 1
          SELECT 'é' FROM       @ syntax error at end of input               @ 16
          SELECT a, FROM t      @ syntax error at or near "FROM"             @ 11
          SELECT 'open          @ unterminated quoted string at or near "'open" @ 8
          """)
  void syntaxErrorsSayWhere(String text, String message, String position) {
    assertThatThrownBy(() -> Parser.parse(text))
        .hasMessage(message)
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.fields()).containsEntry('P', position));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE FUNCTION f() RETURNS int AS 'file', 'f' LANGUAGE c",
        "CREATE RULE r AS ON INSERT TO t DO NOTHING",
        "CREATE TABLE t (a int REFERENCES u MATCH PARTIAL)",
        "CREATE TABLE t (a int) PARTITION BY HASH (a)",
        "CREATE POLICY p ON t USING (true)",
        "COPY t FROM '/tmp/f'",
        "SELECT * FROM t TABLESAMPLE system (1) REPEATABLE (1)",
        "SELECT (SELECT count(*) FROM t TABLESAMPLE system (k)) FROM t",
        "SELECT * FROM t TABLESAMPLE system (100 * random())",
        "PREPARE TRANSACTION 'x'"
      })
  void whatPostgresHasAndWeLackIsNotASyntaxError(String text) {
    assertThatThrownBy(() -> Parser.parse(text))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
  }
}
