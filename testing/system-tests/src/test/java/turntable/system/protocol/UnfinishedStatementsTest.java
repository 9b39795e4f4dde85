package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.protocol.RawClient.*;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;
import turntable.system.ToleratesPauses;

/** Statements that are only bound, are suspended, or end in a malformed message. */
@ToleratesPauses
final class UnfinishedStatementsTest {
  private static final String ALL = "SELECT * FROM t ORDER BY id";
  private static final String RAISE = "UPDATE t SET n = n + 1 WHERE id < 3 RETURNING 0";
  private static final byte[] READ = together(bind("", "read", 0), execute("", 0));
  private static final byte[] BAD_SYNC = message('S', 'x');
  private static final AtomicInteger SCHEMAS = new AtomicInteger();

  private static Postgres postgres;

  @BeforeAll
  static void start() {
    postgres = new Postgres();
  }

  @AfterAll
  static void stop() {
    postgres.close();
  }

  @TestFactory
  Stream<DynamicTest> aSuspendedWriteIsHidden() {
    return Stream.of(
        inTurn("from one read", RAISE, ALL, ALL),
        inTurn(
            "from a read by key",
            "BEGIN",
            "UPDATE t SET n = 5 WHERE id = 1 RETURNING n",
            "SELECT n FROM t WHERE id = 1",
            "COMMIT"),
        inTurn("unlike an earlier one", "DELETE FROM t WHERE id = 2", RAISE, ALL),
        inTurn(
            "with the next one",
            "INSERT INTO t VALUES (4, 0) RETURNING 0",
            "DELETE FROM t WHERE id = 3 RETURNING 0",
            RAISE,
            ALL),
        inTurn("from a cursor", "BEGIN", RAISE, "DECLARE k CURSOR FOR " + ALL, "FETCH ALL k"),
        inTurn("from a copy", RAISE, "COPY (" + ALL + ") TO STDOUT"),
        inTurn("but not from a block of code", RAISE, "DO $$BEGIN UPDATE t SET n = n * 2; END$$"),
        inTurn(
            "though its keys are taken",
            "INSERT INTO t VALUES (4, 0) RETURNING 0",
            "INSERT INTO t VALUES (4, 0)"),
        same(
            "unless it checks a foreign key",
            query("CREATE TABLE u (id int REFERENCES t)"),
            pipeline("INSERT INTO u VALUES (1) RETURNING 0", "TABLE u")),
        same("from one of a string", pipeline(RAISE), query(ALL + ";" + ALL)),
        same("past a suspended read", pipeline(RAISE), bind("", "read", 0), execute("", 1), READ),
        same("until a Parse", pipeline(RAISE), run(ALL)),
        same("until a Sync", pipeline("BEGIN", RAISE), SYNC, READ),
        same("until it completes", pipeline(RAISE), execute("", 0), READ));
  }

  @TestFactory
  Stream<DynamicTest> aWriteThatMeetsHiddenRowsIsRefused() {
    return Stream.of(
            "UPDATE t SET n = n + 1 WHERE id = 1",
            "DELETE FROM t",
            "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 9",
            "SELECT * FROM t WHERE id = 1 FOR UPDATE",
            "INSERT INTO t SELECT 9, sum(n) FROM t")
        .map(write ->
            DynamicTest.dynamicTest(
                write,
                () ->
                    assertThat(replies(EmbeddedCluster.shared(), "", pipeline(RAISE, write)))
                        .contains("E 0A000")));
  }

  @TestFactory
  Stream<DynamicTest> aMalformedMessageCommitsNothing() {
    byte[] write = run("UPDATE t SET n = 7 WHERE id = 1");
    return Stream.of(
        same("a lone write", write, BAD_SYNC),
        same("a piece", write, run("DELETE FROM t WHERE id = 2"), BAD_SYNC),
        same("a block", run("BEGIN"), write, BAD_SYNC, run("COMMIT")),
        same("a schema change", run("TRUNCATE t"), BAD_SYNC),
        same("a Flush", write, message('H', 'x'), run("DELETE FROM t WHERE id = 2")));
  }

  @TestFactory
  Stream<DynamicTest> anExportThatFailsKeepsNoWrite() {
    return Stream.of(
            "WITH u AS (UPDATE t SET n = 1 WHERE id = 1 RETURNING chr(8364)) TABLE u",
            "WITH d AS (DELETE FROM t RETURNING id) SELECT chr(8364) FROM d",
            "SELECT emptied()")
        .map(write ->
            same(
                write,
                query(
                    "CREATE FUNCTION emptied() RETURNS text LANGUAGE sql AS 'DELETE FROM t; SELECT chr(8364)'"),
                query("COPY (" + write + ") TO STDOUT (ENCODING latin1)")));
  }

  @TestFactory
  Stream<DynamicTest> whatDoesNotReadRowsStillWaitsForTheTable() {
    return Stream.of(
        behind("LOCK t", "a bound read", bind("", "read", 0)),
        behind("LOCK t", "a bound read in a block", query("BEGIN"), bind("", "read", 0)),
        behind("LOCK t", "a read that is closed", bind("p", "read", 0), message('C', 'P', "p")),
        behind("LOCK t", "a bound write", bind("", "write", 0)),
        behind("LOCK t IN SHARE MODE", "only the write", bind("", "read", 0), bind("", "write", 0)),
        behind("LOCK t", "a described read", bind("", "read", 0), describe('P', "")),
        behind("LOCK t", "a size", run("SELECT pg_relation_size('t')")),
        behind("LOCK t", "the indexes' size", run("SELECT pg_indexes_size('t')")),
        same("but not for its own lock", query("BEGIN; LOCK t; SELECT pg_relation_size('t') > 0")));
  }

  /** Parses all first. Each write that returns rows is suspended after one. */
  private static byte[] pipeline(String... statements) {
    byte[] parses = {};
    byte[] runs = {};
    for (int i = 0; i < statements.length; i++) {
      parses = together(parses, parse("s" + i, statements[i]));
      runs =
          together(
              runs, bind("", "s" + i, 0), execute("", statements[i].contains("RETURNING") ? 1 : 0));
    }
    return together(parses, runs);
  }

  private static DynamicTest inTurn(String name, String... statements) {
    return same(name, pipeline(statements));
  }

  private static DynamicTest same(String name, byte[]... messages) {
    return behind("", name, messages);
  }

  private static DynamicTest behind(String lock, String name, byte[]... messages) {
    return DynamicTest.dynamicTest(
        name,
        () ->
            assertThat(replies(EmbeddedCluster.shared(), lock, messages))
                .containsExactlyElementsOf(replies(postgres, lock, messages)));
  }

  private static List<String> replies(Server server, String lock, byte[]... messages)
      throws IOException {
    String schema = "unfinished_" + SCHEMAS.incrementAndGet();
    try (RawClient client = loggedIn(server.endpoint());
        RawClient holder = loggedIn(server.endpoint())) {
      client.send(
          run("CREATE SCHEMA " + schema),
          run("SET search_path = " + schema),
          run("SET lock_timeout = " + (lock.isEmpty() ? 0 : 200)),
          run("CREATE TABLE t (id int PRIMARY KEY, n int)"),
          run("INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)"),
          parse("read", ALL),
          parse("write", RAISE),
          SYNC);
      assertThat(client.repliesUntil("Z")).noneMatch(reply -> reply.startsWith("E"));
      holder.send(query("SET search_path = " + schema + "; BEGIN; " + lock));
      assertThat(holder.repliesUntil("Z")).endsWith("Z T");
      client.send(
          together(messages),
          SYNC,
          query("ROLLBACK"),
          query(lock.isEmpty() ? ALL : ""),
          message('X'));
      return client.repliesUntil(CLOSED);
    }
  }
}
