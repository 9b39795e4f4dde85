package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.protocol.RawClient.*;
import static turntable.system.protocol.RawClient.FLUSH;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import turntable.system.*;
import turntable.system.ToleratesPauses;

/** Sends the same messages to PostgreSQL and to a proxy, and expects the same replies. */
@ToleratesPauses
final class MessagesTest {
  private static final byte[] SET_UP =
      query(
          "CREATE TEMP TABLE t (id int PRIMARY KEY, name varchar(5)); INSERT INTO t VALUES (1, 'a'), (2, NULL), (3, 'c')");
  private static final byte[] CHECK =
      together(SYNC, query("ROLLBACK"), query("SELECT * FROM t ORDER BY id"), message('X'));
  private static final String SCAN = "SELECT id, name, id * 1.5 FROM t WHERE id > $1 ORDER BY id";
  private static final String LARGE = "SELECT repeat('x', 5000) FROM generate_series(1, 4000)";
  private static final String BINARY_HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0";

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
  Stream<DynamicTest> literals() {
    return Stream.of(
        same(
            "an unnamed statement reads its time once",
            query("SET TIME ZONE 'UTC'"),
            parse("zone", "SET TIME ZONE 'Asia/Tokyo'"),
            parse("", "SELECT extract(epoch FROM timestamptz '2020-01-01')"),
            SYNC,
            bind("", "zone", 0),
            execute("", 0),
            bind("", "", 0),
            execute("", 0)),
        same(
            "an unnamed statement that is bound at once keeps its time",
            query("SET TIME ZONE 'UTC'"),
            parse("zone", "SET TIME ZONE 'Asia/Tokyo'"),
            run("SELECT extract(epoch FROM timestamptz '2020-01-01')"),
            SYNC,
            bind("", "zone", 0),
            execute("", 0),
            bind("", "", 0),
            execute("", 0)));
  }

  @TestFactory
  Stream<DynamicTest> details() {
    return Stream.of(
        same(
            "an error undoes a transaction's settings at once",
            query("SET TIME ZONE 'Europe/Paris'; SET application_name = 'before'"),
            query("BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'"),
            query("SELECT nothing"),
            query("ROLLBACK AND CHAIN; SET application_name = 'undone'"),
            query("SELECT nothing")),
        same(
            "a failed transaction binds no empty statement",
            parse("probe", ""),
            SYNC,
            query("BEGIN"),
            query("SELECT nothing"),
            bind("", "probe", 0),
            execute("", 0)),
        same(
            "a partitioned table is not loaded with FREEZE",
            query("BEGIN; CREATE TABLE parted (k int) PARTITION BY LIST (k)"),
            query("CREATE TABLE rest PARTITION OF parted DEFAULT"),
            query("COPY parted FROM STDIN (FREEZE)"),
            message('c')),
        same(
            "numerics that are not finite, in binary",
            parse("", "SELECT 'inf'::numeric, '-inf'::numeric + id, 'nan'::numeric FROM t"),
            bind("", "", 1),
            execute("", 0)));
  }

  @TestFactory
  Stream<DynamicTest> implicitCommits() {
    String hold =
        "DECLARE k CURSOR WITH HOLD FOR SELECT 1 / (g - 50000) FROM generate_series(1, 60000) g";
    String staging = "CREATE TEMP TABLE s (id int) ON COMMIT DROP";
    byte[] tables =
        query(
            "SELECT relname::text FROM pg_class WHERE relname IN ('s', 't') AND relnamespace = pg_my_temp_schema() ORDER BY 1");
    return Stream.of(
        same("a held cursor fails after a write", query(hold + "; INSERT INTO t VALUES (4)")),
        same(
            "a held cursor fails after writes before one Sync",
            run(hold),
            run("UPDATE t SET name = 'z' WHERE id = 1"),
            SYNC,
            run(hold),
            run("WITH gone AS (DELETE FROM t WHERE id = 2) INSERT INTO t VALUES (4)")),
        same(
            "a held cursor fails after a schema change",
            query(hold + "; CREATE TEMP TABLE s (id int)"),
            query(hold + "; TRUNCATE t"),
            tables),
        same(
            "a table is dropped at an implicit commit",
            query(staging + "; INSERT INTO s VALUES (4); INSERT INTO t SELECT * FROM s"),
            query(staging),
            run(staging),
            SYNC,
            tables),
        same(
            "a table is dropped at a read-only commit, after its cursor is read",
            query("BEGIN; " + staging + "; INSERT INTO s VALUES (4)"),
            query("DECLARE k CURSOR WITH HOLD FOR SELECT * FROM s; SET TRANSACTION READ ONLY"),
            query("COMMIT"),
            query("FETCH ALL k"),
            tables));
  }

  @TestFactory
  Stream<DynamicTest> rowsThatAreNotAskedFor() {
    return Stream.of(
        same(
            "a query that is only bound does nothing",
            query("CREATE TEMP SEQUENCE s; BEGIN"),
            parse("", "SELECT nextval('s') FROM t"),
            bind("p", "", 0),
            parse("", "SELECT set_config('application_name', 'bound', false)"),
            bind("q", "", 0),
            SYNC,
            query("SELECT nextval('s'), current_setting('application_name') = 'bound'"),
            execute("p", 1),
            SYNC,
            query("SELECT nextval('s')")),
        same(
            "a row limit stops the draws of a statement on its own",
            query("CREATE TEMP SEQUENCE s"),
            parse("", "SELECT nextval('s') FROM t"),
            bind("", "", 0),
            execute("", 1),
            SYNC,
            query("SELECT nextval('s')")),
        same(
            "but not the move of a FETCH",
            query("BEGIN; DECLARE k CURSOR FOR SELECT id FROM t ORDER BY id"),
            parse("", "FETCH 2 FROM k"),
            bind("p", "", 0),
            execute("p", 1),
            SYNC,
            query("FETCH k"),
            execute("p", 0),
            SYNC));
  }

  @TestFactory
  Stream<DynamicTest> failedPortals() {
    String late = "SELECT 1 / (g - 20000) FROM generate_series(1, 40000) g";
    byte[] back = query("ROLLBACK TO s");
    return Stream.of(
        same(
            "a cursor stays failed, and is not held",
            query("BEGIN; DECLARE k CURSOR WITH HOLD FOR " + late + "; SAVEPOINT s"),
            query("MOVE 30000 k"),
            back,
            query("FETCH k"),
            back,
            execute("k", 1),
            SYNC,
            back,
            query("COMMIT"),
            query("FETCH k")),
        same(
            "a cursor fails by moving backward",
            query("BEGIN; DECLARE k NO SCROLL CURSOR FOR SELECT id FROM t; MOVE 2 k; SAVEPOINT s"),
            query("MOVE PRIOR k"),
            back,
            query("FETCH k")),
        same(
            "a write that failed does not run again",
            query("BEGIN"),
            parse("", "INSERT INTO t VALUES (1, 'again')"),
            bind("p", "", 0),
            SYNC,
            query("SAVEPOINT s"),
            execute("p", 0),
            SYNC,
            back,
            query("DELETE FROM t"),
            execute("p", 0),
            SYNC,
            query("COMMIT")));
  }

  @TestFactory
  Stream<DynamicTest> transactionBlocks() {
    return Stream.of(
        same(
            "DISCARD TEMP is part of its transaction",
            query("BEGIN; DISCARD TEMP; SELECT * FROM t"),
            query("ROLLBACK"),
            query("DISCARD TEMP; SELECT 1 / 0"),
            query("SELECT count(*) FROM t"),
            query("CLOSE ALL; BEGIN READ ONLY; DISCARD TEMP; COMMIT"),
            query("CREATE TEMP TABLE t (id int)")),
        same(
            "modes can be set until the first query",
            query("BEGIN; LOCK t; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, DEFERRABLE"),
            query("SHOW transaction_isolation; COMMIT"),
            query("BEGIN READ ONLY; SAVEPOINT s; RELEASE s; SET TRANSACTION READ WRITE; COMMIT"),
            query("BEGIN READ ONLY; SAVEPOINT s; SET TRANSACTION READ WRITE"),
            query("ROLLBACK; BEGIN; TRUNCATE t; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")),
        same(
            "a string of several statements is a block",
            query("SELECT 1; LOCK t"),
            query("COMMIT; DECLARE k CURSOR FOR SELECT 1"),
            query("SELECT 1; SET LOCAL TimeZone = 'UTC'"),
            query("COMMIT; VACUUM t"),
            query("VACUUM t; SELECT 1"),
            query("LOCK t")),
        same(
            "statements before one Sync share a transaction",
            run("LOCK t"),
            SYNC,
            run("SELECT 1"),
            run("VACUUM t")),
        same(
            "what must run alone commits without a Sync",
            run("VACUUM t"),
            run("SELECT 1"),
            SYNC,
            run("CREATE UNIQUE INDEX CONCURRENTLY ON t (name)"),
            FLUSH,
            run("INSERT INTO t VALUES (4, 'a')"),
            SYNC,
            query("INSERT INTO t VALUES (4, 'a')"),
            run("DISCARD ALL"),
            run("SELECT 1 / (random() * 0)::int")));
  }

  @TestFactory
  Stream<DynamicTest> extendedQueries() {
    return Stream.of(
        same(
            "describe",
            parse("s", SCAN),
            describe('S', "s"),
            bind("", "s", 1, "1"),
            describe('P', ""),
            execute("", 0),
            SYNC),
        same(
            "in parts",
            parse("", SCAN),
            bind("p", "", 0, "0"),
            execute("p", 2),
            execute("p", 1),
            execute("p", 1),
            execute("p", 0),
            SYNC,
            execute("p", 1)),
        same(
            "a portal keeps the rows of its Bind",
            query("BEGIN"),
            parse("s", SCAN),
            bind("p", "s", 0, "0"),
            bind("q", "s", 0, "1"),
            describe('P', "q"),
            SYNC,
            query("DELETE FROM t"),
            execute("p", 0),
            SYNC,
            query("FETCH ALL q")),
        same(
            "a portal's error waits for its Execute",
            query("BEGIN"),
            parse("", "SELECT 1 / (id - 1) FROM t"),
            bind("p", "", 0),
            SYNC,
            query("DELETE FROM t"),
            execute("p", 0)),
        same(
            "a cursor over a system view and a table",
            query(
                "BEGIN; DECLARE c CURSOR FOR SELECT 0 FROM pg_namespace WHERE nspname = 'pg_catalog' UNION ALL SELECT id FROM t"),
            query("DELETE FROM t"),
            query("FETCH ALL c")),
        same(
            "a COPY commits at the Sync after its data",
            run("COPY t (id) FROM STDIN"),
            SYNC,
            copyData("4\n"),
            message('c'),
            run("INSERT INTO t VALUES (1)")),
        same(
            "empty",
            parse("", " "),
            bind("", "", 0),
            describe('P', ""),
            execute("", 0),
            SYNC,
            query(";")),
        same("two statements", parse("", "SELECT 1; SELECT 2")),
        same(
            "name taken",
            parse("s", "SELECT 1"),
            parse("s", "SELECT 2"),
            SYNC,
            message('C', 'S', "s"),
            message('C', 'P', "none"),
            bind("", "s", 0)),
        same(
            "wrong parameters",
            parse("s", SCAN),
            bind("", "s", 0),
            SYNC,
            bind("", "s", 0, "x"),
            SYNC,
            bind("", "s", 0, "\377"),
            SYNC,
            parse("", "SELECT $2")),
        same(
            "binary parameter",
            message('P', "", "SELECT $1 + 1", (short) 1, 23),
            message('B', "", "", (short) 1, (short) 1, (short) 1, 4, 41, (short) 0),
            execute("", 0)),
        same(
            "an error undoes its batch",
            run("INSERT INTO t VALUES (4)"),
            run("INSERT INTO t VALUES (1)"),
            run("INSERT INTO t VALUES (5)"),
            SYNC,
            run("INSERT INTO t VALUES (6)")),
        same(
            "a batch sees itself",
            run("DELETE FROM t WHERE id = 1"),
            FLUSH,
            run("SELECT count(*) FROM t"),
            run("UPDATE t SET name = 'z' WHERE id = 2 RETURNING id")),
        same(
            "a batch becomes a block",
            run("DELETE FROM t"),
            run("BEGIN"),
            SYNC,
            run("SELECT 1 / count(*) FROM t"),
            SYNC,
            parse("", "SELECT 1"),
            SYNC,
            run("COMMIT")),
        same("a write runs once", run("UPDATE t SET id = id + 10"), execute("", 0), SYNC),
        same(
            "a new table in a batch",
            run("CREATE TEMP TABLE u (a int)"),
            run("INSERT INTO u VALUES (1)"),
            run("TABLE u"),
            SYNC),
        same(
            "changed result",
            parse("s", "SELECT * FROM t"),
            SYNC,
            query("ALTER TABLE t ADD COLUMN extra int"),
            run("SELECT * FROM t WHERE id = 1"),
            SYNC),
        same(
            "settings are reported",
            query("BEGIN; SET TIME ZONE 'Europe/Paris'"),
            query("ROLLBACK"),
            parse("", "SHOW timezone"),
            describe('S', "")),
        same(
            "a cursor in binary",
            query("BEGIN; DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id"),
            describe('P', "c"),
            execute("c", 1),
            parse("", "FETCH ALL FROM c"),
            bind("", "", 1),
            describe('P', ""),
            execute("", 0)),
        same(
            "cut short",
            message('P', "s"),
            SYNC,
            message('B', "", "", (short) 3),
            SYNC,
            message('D', 'X', ""),
            SYNC,
            message('E', "")),
        same("unknown type", message('?')));
  }

  @TestFactory
  Stream<DynamicTest> copies() {
    byte[] done = message('c');
    byte[] text = query("COPY t FROM STDIN");
    byte[] csv = query("COPY t FROM STDIN (FORMAT csv)");
    byte[] binary = query("COPY t FROM STDIN (FORMAT binary)");
    return Stream.of(
        same(
            "cut anywhere",
            csv,
            copyData("4,\"a"),
            copyData("\"\"\r\n\"\r"),
            FLUSH,
            copyData("\n5,\303"),
            copyData("\251"),
            done),
        same("carriage returns", text, copyData("4\ta\r5\tb\r\\.\rignored"), done),
        same(
            "mixed endings",
            text,
            copyData("4\ta\r\n5\tb\n"),
            done,
            csv,
            copyData("4,a\n5,b\r\n"),
            done),
        same("bad marker", text, copyData("4\ta\n\\.x\n"), done),
        same(
            "bad encoding",
            text,
            copyData("4\t\351\n"),
            done,
            query("COPY t FROM STDIN (ENCODING 'latin1')"),
            copyData("4\t\351\n"),
            done,
            query("COPY (SELECT name FROM t WHERE id = 4) TO STDOUT (ENCODING 'latin1')")),
        same("blank line", csv, copyData("4,a\n\n"), done),
        same("client gives up", text, copyData("4\ta\n"), message('f', "no")),
        same("through Execute", run("COPY t FROM STDIN"), SYNC, copyData("4\ta\n"), done, SYNC),
        same(
            "binary",
            binary,
            copyData(BINARY_HEADER + "\0\2\0\0\0\4\0\0\0\11\377\377\377\377\377\377"),
            done),
        same(
            "bad binary",
            binary,
            copyData("PGCOPY"),
            done,
            binary,
            copyData(BINARY_HEADER + "\0\2\0\0\0\4\0"),
            done,
            binary,
            copyData(BINARY_HEADER + "\0\1"),
            done),
        same("binary out", query("COPY (SELECT * FROM t ORDER BY id) TO STDOUT (FORMAT binary)")),
        same("refused before any data", query("COPY nosuch FROM STDIN"), copyData("4\n"), done));
  }

  @TestFactory
  Stream<DynamicTest> longNames() {
    String name = "n".repeat(63);
    byte[] quiet = query("SET client_min_messages = warning; BEGIN");
    return Stream.of(
        same(
            "of a cursor",
            quiet,
            query("DECLARE " + name + "a CURSOR FOR SELECT id FROM t ORDER BY id"),
            describe('P', name + "a"),
            execute(name + "b", 1),
            message('C', 'P', name + "c"),
            execute(name, 1)),
        same(
            "of a portal",
            quiet,
            parse("", SCAN),
            bind(name + "a", "", 0, "0"),
            execute(name + "b", 1),
            SYNC,
            query("FETCH " + name + "c; SELECT name FROM pg_cursors"),
            parse("", SCAN),
            bind(name + "d", "", 0, "0")),
        same(
            "of a statement",
            quiet,
            parse(name + "a", SCAN),
            bind("", name + "b", 0, "1"),
            execute("", 0),
            describe('S', name + "c"),
            SYNC,
            query("EXECUTE " + name + "d (2); SELECT name FROM pg_prepared_statements"),
            message('C', 'S', name + "e"),
            parse(name + "f", SCAN),
            parse(name + "g", SCAN)));
  }

  @TestFactory
  Stream<DynamicTest> staleStatements() {
    return Stream.of(
            "UPDATE t SET name = $1",
            "UPDATE t SET (id, name) = (id, $1)",
            "INSERT INTO t VALUES (4, $1)",
            "INSERT INTO t VALUES (4, $1), (5, $1)",
            "INSERT INTO t SELECT 4, $1",
            "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET name = $1",
            "SELECT name FROM t WHERE id = $1",
            "SELECT id FROM t WHERE name = $1")
        .map(sql ->
            same(
                sql,
                parse("s", sql),
                SYNC,
                query("ALTER TABLE t ALTER name TYPE int USING id"),
                bind("", "s", 0, "1"),
                execute("", 0),
                SYNC,
                bind("", "s", 0, "1"),
                describe('P', ""),
                execute("", 0),
                SYNC,
                query("DEALLOCATE ALL"),
                bind("", "s", 0, "1")));
  }

  @TestFactory
  Stream<DynamicTest> describedAfterAFailure() {
    byte[] failed =
        together(
            query("DECLARE k CURSOR WITH HOLD FOR SELECT 1"),
            query("BEGIN"),
            parse("rows", SCAN),
            parse("shown", "SHOW work_mem"),
            parse("none", "DELETE FROM t WHERE id = $1"),
            bind("rows", "rows", 0, "1"),
            bind("none", "none", 0, "1"),
            SYNC,
            query("SELECT 1 / 0"));
    return Stream.of(
            "S rows", "S shown", "S none", "S nosuch", "P rows", "P none", "P k", "P nosuch")
        .map(what -> same(what, failed, describe(what.charAt(0), what.substring(2))));
  }

  @TestFactory
  Stream<DynamicTest> formatsOfCursors() {
    String rows =
        "SELECT id, name, id * 1.5, ARRAY[id], (id, name), timestamptz '2020-01-01Z' FROM t ORDER BY id";
    byte[] reads =
        together(
            describe('P', "k"),
            execute("k", 1),
            SYNC,
            query("FETCH k; SELECT is_binary FROM pg_cursors"),
            execute("k", 0));
    return Stream.of(
        same(
            "BINARY is for FETCH alone",
            query("BEGIN; DECLARE k BINARY CURSOR FOR " + rows),
            reads),
        same("also when held", query("DECLARE k BINARY CURSOR WITH HOLD FOR " + rows), reads),
        same(
            "Bind's formats are for Execute alone",
            query("BEGIN"),
            parse("", rows),
            bind("k", "", 1),
            reads));
  }

  @TestFactory
  Stream<DynamicTest> parametersOfDomains() {
    byte[] domain =
        query("BEGIN; CREATE DOMAIN amount AS int NOT NULL CONSTRAINT positive CHECK (VALUE > 0)");
    byte[] unused = parse("s", "SELECT $1::amount WHERE false");
    return Stream.of(
        same("are tested on arrival", domain, unused, bind("", "s", 0, "0"), SYNC),
        same("and may pass", domain, unused, bind("", "s", 0, "1"), execute("", 0), SYNC),
        same(
            "by the checks that are left",
            domain,
            unused,
            query("ALTER DOMAIN amount DROP CONSTRAINT positive"),
            bind("", "s", 0, "0"),
            execute("", 0),
            SYNC));
  }

  @Test
  void answersAClientThatHasStoppedSending() throws Exception {
    sameAfterGoodbye("SELECT pg_sleep(0.1); INSERT INTO t VALUES (4)", true);
  }

  @Test
  void answersASlowReaderAfterItsGoodbye() throws Exception {
    sameAfterGoodbye(LARGE, false);
  }

  @Test
  void sendsMuchToAClientThatHasStoppedSending() throws Exception {
    sameAfterGoodbye(LARGE, true);
  }

  private static void sameAfterGoodbye(String sql, boolean stopSending) throws Exception {
    assertThat(repliesAfterGoodbye(EmbeddedCluster.shared(), sql, stopSending))
        .isEqualTo(repliesAfterGoodbye(postgres, sql, stopSending));
  }

  private static List<String> repliesAfterGoodbye(Server server, String sql, boolean stopSending)
      throws Exception {
    try (RawClient client = loggedIn(server.endpoint())) {
      client.send(SET_UP, query(sql), message('X'));
      if (stopSending) {
        client.stopSending();
      }
      List<String> replies = client.repliesUntil("T");
      // Lets the socket fill.
      Thread.sleep(300);
      replies.addAll(client.repliesUntil(CLOSED));
      replies.removeIf(reply -> reply.startsWith("D"));
      return replies;
    }
  }

  @Test
  void reportsTheSameSettings() throws IOException {
    try (RawClient expected = loggedIn(postgres.endpoint());
        RawClient actual = loggedIn(EmbeddedCluster.shared().endpoint())) {
      assertThat(actual.reportedSettings()).hasSize(13).isEqualTo(expected.reportedSettings());
    }
  }

  private static DynamicTest same(String name, byte[]... messages) {
    return DynamicTest.dynamicTest(
        name,
        () ->
            assertThat(replies(EmbeddedCluster.shared(), messages))
                .containsExactlyElementsOf(replies(postgres, messages)));
  }

  private static List<String> replies(Server server, byte[]... messages) throws IOException {
    try (RawClient client = loggedIn(server.endpoint())) {
      client.send(SET_UP, together(messages), CHECK);
      return client.repliesUntil(CLOSED);
    }
  }
}
