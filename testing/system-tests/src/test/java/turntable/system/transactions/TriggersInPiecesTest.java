package turntable.system.transactions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.Postgres;

/** Writes with row triggers run as pieces, and do what they do in PostgreSQL. */
class TriggersInPiecesTest {
  private static final String STATE =
      """
      SELECT (SELECT string_agg(id || ' ' || line, '; ' ORDER BY id) FROM log WHERE id > %s),
        (SELECT last_value FROM entries_id_seq), (SELECT last_value FROM log_id_seq)
      """;

  private static CountedPieces pieces;

  @BeforeAll
  static void start(@TempDir Path root) {
    pieces = new CountedPieces(root);
  }

  @AfterAll
  static void stop() {
    pieces.close();
  }

  @ParameterizedTest
  @CsvSource({"a, extended", "b, simple"})
  void theyAnswerAsPostgresDoes(String engine, String mode) throws SQLException, IOException {
    List<String> lines =
        Resources.readLines(Resources.getResource("triggers-in-pieces.txt"), UTF_8).stream()
            .filter(line -> !line.isEmpty() && !line.startsWith("#"))
            .toList();
    Map<String, String> options = Map.of("preferQueryMode", mode);
    try (Postgres postgres = new Postgres();
        Connection oracle = postgres.endpoint().connect(options);
        Connection ours = pieces.cluster().endpoint().connect(options)) {
      List<Client> clients = List.of(new Client(oracle, mode), new Client(ours, mode));
      // Otherwise the order of a write's rows would depend on PostgreSQL's plan.
      clients.getFirst().must("SET enable_indexscan = off", "SET enable_bitmapscan = off");
      SoftAssertions softly = new SoftAssertions();
      List<String> missed = new ArrayList<>();
      boolean hasTables = false;
      for (String line : lines) {
        String sql = line.replaceFirst("^\\+ ", "");
        String logged =
            hasTables ? clients.getFirst().must("SELECT coalesce(max(id), 0) FROM log") : "0";
        int before = pieces.count();
        softly
            .assertThat(PieceAnswersTest.answers(ours, List.of(sql)))
            .as(sql)
            .isEqualTo(PieceAnswersTest.answers(oracle, List.of(sql)));
        if (!line.equals(sql) && pieces.count() == before) {
          missed.add(sql);
        }
        if (sql.startsWith("CREATE TABLE")) {
          clients.getLast().must("ALTER TABLE " + sql.split(" ", -1)[2] + " SET ENGINE " + engine);
        }
        hasTables |= sql.startsWith("CREATE TABLE entries");
        if (hasTables) {
          softly
              .assertThat(clients.getLast().must(STATE.formatted(logged)))
              .as("after " + sql)
              .isEqualTo(clients.getFirst().must(STATE.formatted(logged)));
        }
      }
      // A step that only reads does not wait long for its first check on a cold engine B.
      softly
          .assertThat(missed)
          .as("not run as pieces")
          .hasSizeLessThanOrEqualTo(engine.equals("a") ? 0 : 4);
      softly.assertAll();
    }
  }

  @Test
  void aChangeThroughAnotherProxyHoldsForTheNextStatement() throws SQLException {
    try (Client writer = new Client(pieces.cluster().connect("proxy-1"), "changes");
        Client owner = new Client(pieces.cluster().connect("proxy-2"), "changes")) {
      String function =
          "CREATE OR REPLACE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql"
              + " AS 'BEGIN NEW.n := %s; RETURN NEW; END'";
      String write = "UPDATE marks SET n = -1 WHERE id = 1 RETURNING n";
      owner.must(
          "CREATE TABLE marks (id int PRIMARY KEY, n int)",
          "INSERT INTO marks VALUES (1, 0)",
          function.formatted(0),
          "CREATE TRIGGER mark BEFORE UPDATE ON marks FOR EACH ROW EXECUTE FUNCTION mark()");
      int before = pieces.count();
      for (int round = 1; round <= 20; round++) {
        owner.must(function.formatted(round));
        assertThat(writer.must(write)).isEqualTo(String.valueOf(round));
        owner.must("ALTER TABLE marks DISABLE TRIGGER mark");
        assertThat(writer.must(write)).isEqualTo("-1");
        owner.must("ALTER TABLE marks ENABLE TRIGGER mark");
        assertThat(writer.must(write)).isEqualTo(String.valueOf(round));
      }
      assertThat(pieces.count() - before).isGreaterThanOrEqualTo(40);
    }
  }

  /** A proxy keeps a write's steps for all its sessions, unless they hold something of one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          setting   | IF current_setting('app.who') = 'second' THEN NEW.n := 2; END IF | 1 | 2
          zone      | IF extract(hour FROM to_timestamp(0)) = 0 THEN NEW.n := 2; END IF | 1 | 2
          raised    | IF NEW.id = 2 THEN RAISE '' USING ERRCODE = concat('P000', NEW.id); END IF | 1 | error P0002
          failed    | NEW.n := 1 / (2 - NEW.id) | 1 | error 22012
          assertion | ASSERT 1 / (2 - NEW.id) = 1 | 1 | 1
          """)
  void eachSessionGetsItsOwnAnswerFromTheSameWrite(
      String schema, String body, String toFirst, String toSecond) throws SQLException {
    try (Client first = new Client(pieces.cluster().connect("proxy-1"), schema);
        Client second = new Client(pieces.cluster().connect("proxy-1"), schema)) {
      first.must(
          "CREATE TABLE t (id int PRIMARY KEY, n int)",
          "INSERT INTO t VALUES (1, 0), (2, 0)",
          "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$"
              .formatted(body),
          "CREATE TRIGGER f BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f()",
          "SET app.who = first",
          "SET TimeZone = 'Asia/Tokyo'");
      second.must("SET app.who = second", "SET TimeZone = UTC", "SET plpgsql.check_asserts = off");
      // A proxy stops trying a text that has had to give up, so each case has its own.
      String write = "UPDATE " + schema + ".t SET n = 1 WHERE id = %d RETURNING n";
      int before = pieces.count();
      for (int round = 0; round < 4; round++) {
        assertThat(first.run(write.formatted(1))).isEqualTo(toFirst);
        assertThat(second.run(write.formatted(2))).isEqualTo(toSecond);
      }
      assertThat(pieces.count()).isGreaterThan(before);
      assertThat(first.run("UPDATE t SET n = 1 WHERE n::text = ANY (current_schemas(true))"))
          .isEqualTo("0 rows");
    }
  }
}
