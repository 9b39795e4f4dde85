package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import turntable.system.EmbeddedCluster;

/**
 * What the cases cannot show of triggers: COPY, the short ways to write, flips, and the dry run.
 */
class TriggersTest {
  private static final int CLIENTS = 4;

  @AutoClose private static EmbeddedCluster cluster;
  @AutoClose private static Sql sql;

  @BeforeAll
  static void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory);
    sql = new Sql(cluster.connect());
    sql.run(
        "CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.marks := new.marks + 1; RETURN new; END'");
  }

  @Test
  void aCopyFiresThemForEachRow() throws SQLException, IOException {
    sql.run(
        """
        CREATE TABLE loaded (marks int);
        CREATE VIEW inlet AS SELECT 0 AS marks;
        CREATE FUNCTION pour() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO loaded VALUES (new.*); RETURN new; END';
        CREATE TRIGGER mark BEFORE INSERT ON loaded FOR EACH ROW EXECUTE FUNCTION mark();
        CREATE TRIGGER pour INSTEAD OF INSERT ON inlet FOR EACH ROW EXECUTE FUNCTION pour()
        """);
    try (Connection connection = cluster.connect()) {
      var copy = connection.unwrap(PGConnection.class).getCopyAPI();
      assertThat(copy.copyIn("COPY loaded FROM STDIN", new StringReader("0\n".repeat(5_000))))
          .isEqualTo(5_000);
      assertThat(copy.copyIn("COPY inlet FROM STDIN", new StringReader("0\n0\n"))).isEqualTo(2);
      sql.run(
          "CREATE OR REPLACE FUNCTION pour() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'");
      assertThat(copy.copyIn("COPY inlet FROM STDIN", new StringReader("0\n"))).isEqualTo(1);
    }
    assertThat(sql.answer("SELECT sum(marks) FROM loaded")).isEqualTo("5002");
  }

  @Test
  void aTableDoesNotTakeThePlanOfItsTwinsThatHaveNone() throws SQLException {
    for (int i = 0; i < 5; i++) {
      sql.run("CREATE TABLE twin%d (id int PRIMARY KEY, marks int DEFAULT 0)".formatted(i));
    }
    sql.run("CREATE TRIGGER mark BEFORE INSERT ON twin3 FOR EACH ROW EXECUTE FUNCTION mark()");
    for (int i = 0; i < 5; i++) {
      assertThat(sql.answer("INSERT INTO twin%d VALUES (1) RETURNING marks".formatted(i)))
          .isEqualTo(i == 3 ? "1" : "0");
    }
  }

  /** The transaction that makes the trigger also evens the two counts, so any later miss shows. */
  @Test
  void noWriteThatCommitsAfterANewTriggerMissesIt() throws Exception {
    sql.run(
        "CREATE TABLE counter (id int PRIMARY KEY, n int, marks int); INSERT INTO counter VALUES (1, 0, 0)");
    String write = "UPDATE counter SET n = n + 1 WHERE id = 1";
    AtomicBoolean done = new AtomicBoolean();
    List<Future<Integer>> clients = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int i = 0; i < CLIENTS; i++) {
        String sent = i < CLIENTS / 2 ? write : "BEGIN; " + write + "; COMMIT";
        clients.add(
            threads.submit(() -> {
              try (Sql client = new Sql(cluster.connect())) {
                int count = 0;
                for (; !done.get(); count++) {
                  client.run(sent);
                }
                return count;
              }
            }));
      }
      try {
        for (int round = 0; round < 8; round++) {
          sql.run("SELECT pg_sleep(0.15)");
          sql.run(
              "BEGIN; LOCK TABLE counter IN SHARE ROW EXCLUSIVE MODE; UPDATE counter SET marks = n;"
                  + " CREATE TRIGGER mark BEFORE UPDATE ON counter FOR EACH ROW EXECUTE FUNCTION mark(); COMMIT");
          String then = sql.answer("SELECT n FROM counter");
          sql.run("ALTER TABLE counter SET ENGINE " + (round % 2 == 0 ? "b" : "a"));
          sql.await("SELECT (n > 8 + " + then + ")::text FROM counter", "true", "SELECT 1");
          assertThat(sql.answer("SELECT n - marks FROM counter")).isEqualTo("0");
          sql.run("DROP TRIGGER mark ON counter");
        }
      } finally {
        done.set(true);
      }
    }
    int written = 0;
    for (Future<Integer> client : clients) {
      written += client.get();
    }
    assertThat(sql.answer("SELECT n FROM counter")).isEqualTo(String.valueOf(written));
  }

  @Test
  void theDryRunReadsTheirBodies() throws SQLException {
    sql.run(
        """
        CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE);
        CREATE FUNCTION unfit() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM box_center(NULL) FROM parent WHERE id = old.id; RETURN old; END';
        CREATE FUNCTION fit() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO parent SELECT id FROM added WHERE tg_nargs = 0; RETURN NULL; END';
        CREATE TRIGGER unfit BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION unfit();
        CREATE TRIGGER fit AFTER INSERT ON child REFERENCING NEW TABLE added EXECUTE FUNCTION fit()
        """);
    sql.run(
        "CREATE EXTENSION pgcrypto; CREATE AGGREGATE merged(jsonb) (SFUNC = jsonb_concat, STYPE = jsonb)");
    assertThat(sql.answer("CALL turntable.check_routines()"))
        .doesNotContain("digest", "merged")
        .contains("public.unfit|refused")
        .contains("public.fit|passed");
    for (String table : List.of("child", "parent")) {
      assertThat(
              sql.answer(
                  "CALL turntable.check_statement('DELETE FROM " + table + "', 'u', 'a', 1)"))
          .isEqualTo("error 0A000");
    }
  }
}
