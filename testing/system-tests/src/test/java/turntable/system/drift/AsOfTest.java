package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.blob.BlobStore;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.NodeDescription;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.table.TableHistory;
import turntable.table.upkeep.TailFlusher;

/** Reading the past. Each test has tables of its own. */
@ToleratesPauses
class AsOfTest {
  private static EmbeddedCluster cluster;
  private Sql now;
  private Sql then;

  @BeforeAll
  static void start(@TempDir Path directory) {
    cluster = new EmbeddedCluster(directory);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void connect() throws SQLException {
    now = new Sql(cluster.connect("proxy-1"));
    then = new Sql(cluster.connect("proxy-2"));
  }

  @AfterEach
  void disconnect() throws SQLException {
    now.close();
    then.close();
  }

  /** The statement that goes back to this moment. */
  private String mark() throws SQLException {
    now.run("SELECT pg_sleep(0.002)");
    return "SET turntable.as_of = '" + now.run("SELECT now()") + "'";
  }

  private void expectOnBothEngines(String query, String rows) throws SQLException {
    for (String engine : List.of("a", "b", "auto")) {
      then.run("SET turntable.engine = " + engine);
      assertThat(then.run(query)).isEqualTo(rows);
    }
  }

  @Test
  void readsRowsAndDefinitionsOfThenAfterUpkeepAndRestarts() throws Exception {
    now.run(
        """
        CREATE TYPE mood AS ENUM ('sad');
        CREATE TABLE kept (id int PRIMARY KEY, note text, amount numeric(8,2), m mood);
        CREATE INDEX ON kept (note);
        INSERT INTO kept VALUES (1, 'one', 12, 'sad'), (2, 'two', 0.5, NULL);
        CREATE TABLE slim (id int, gone text); INSERT INTO slim VALUES (1, 'here');
        CREATE TABLE dropped AS SELECT n FROM generate_series(1, 5000) n;
        CREATE FUNCTION twice(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $1 * (SELECT count(*) FROM kept); END';
        CREATE VIEW v AS SELECT twice(id) FROM kept\
        """);
    String back = mark();
    for (String change :
        List.of(
            "DELETE FROM kept WHERE id = 2",
            "DROP VIEW v; DROP FUNCTION twice; DROP INDEX kept_note_idx",
            "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'",
            "ALTER TABLE kept DROP note, ADD extra int DEFAULT 7, ALTER amount TYPE int",
            "ALTER TABLE kept SET ENGINE b",
            "ALTER TABLE kept RENAME TO renamed",
            "ALTER TABLE slim DROP gone",
            "DROP TABLE dropped; CREATE TABLE dropped (other text)")) {
      now.run(change);
    }
    flush("slim");
    flush("renamed");
    disconnect();
    List<String> nodes = cluster.description().nodes().stream().map(NodeDescription::name).toList();
    nodes.reversed().forEach(cluster::stop);
    nodes.stream()
        .map(node ->
            CompletableFuture.runAsync(() -> cluster.start(node), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    connect();

    then.run(back);
    expectOnBothEngines("SELECT * FROM kept ORDER BY id", "1|one|12.00|sad\n2|two|0.50|null");
    expectOnBothEngines("SELECT id FROM kept WHERE note = 'two'", "2");
    expectOnBothEngines("TABLE slim", "1|here");
    expectOnBothEngines("SELECT count(*), max(n) FROM dropped", "5000|5000");
    expectOnBothEngines("SELECT * FROM v ORDER BY 1", "2\n4");
    assertThat(then.answer("TABLE renamed")).isEqualTo("error 42P01");
    assertThat(
            then.run("SELECT count(*) FROM information_schema.columns WHERE table_name = 'slim'"))
        .isEqualTo("2");
    then.run(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK dropped IN ACCESS SHARE MODE; DECLARE c CURSOR FOR SELECT n FROM dropped ORDER BY n");
    assertThat(then.run("FETCH 2 c")).isEqualTo("1\n2");
    assertThat(then.run("TABLE slim")).isEqualTo("1|here");
    now.run("SET lock_timeout = '5s'; TRUNCATE slim");
    then.run("COMMIT");
    then.run("RESET turntable.as_of");
    assertThat(then.run("TABLE renamed")).isEqualTo("1|12|glad|7");
    assertThat(then.run("TABLE slim")).isEmpty();
  }

  @Test
  void temporaryTablesDoNotCrowdOutThePastOfOthers() throws Exception {
    now.run("CREATE TABLE lasting AS SELECT 1 AS id");
    now.run("CREATE TEMP TABLE churn (id int PRIMARY KEY, up int REFERENCES churn)");
    String back = mark();
    now.run("DROP TABLE lasting");
    for (int i = 0; i < 40; i++) {
      now.run("DROP TABLE churn; CREATE TEMP TABLE churn (id serial)");
      now.run("COMMENT ON TABLE churn IS '" + "x".repeat(1 << 20) + "'");
    }
    then.run(back);
    expectOnBothEngines("TABLE lasting", "1");
    assertThat(then.run("SELECT count(*) FROM pg_constraint WHERE conname ~ 'churn'"))
        .isEqualTo("0");
    // Its own names could come to mean lasting tables.
    assertThat(now.answer(back)).isEqualTo("error 72000");
  }

  @Test
  void thePastHasNoLaterEventTrigger() throws Exception {
    String back = mark();
    now.run("CREATE FUNCTION later() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'");
    now.run("CREATE EVENT TRIGGER later ON ddl_command_end EXECUTE FUNCTION later()");
    then.run(back);
    String shown = then.answer("SELECT count(*) FROM pg_event_trigger");
    now.run("DROP FUNCTION later CASCADE");
    assertThat(shown).isEqualTo("0");
  }

  @Test
  void thePastHasTheDatabasesTriggersAndDefaultsOfThenAndItsRightsOfToday() throws Exception {
    now.run("CREATE DATABASE audited");
    try (Sql there = new Sql(cluster.endpoint().connect(Map.of("PGDBNAME", "audited")))) {
      there.run(
          """
          CREATE ROLE reviewer;
          CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
          CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION audit()\
          """);
      String back = mark();
      there.run(
          """
          DROP FUNCTION audit CASCADE;
          ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reviewer;
          REVOKE TEMPORARY ON DATABASE audited FROM PUBLIC\
          """);
      there.run(back);
      assertThat(there.run("SELECT evtfoid::regproc FROM pg_event_trigger")).isEqualTo("audit");
      assertThat(there.run("SELECT count(*) FROM pg_default_acl")).isEqualTo("0");
      assertThat(there.run("SELECT has_database_privilege('reviewer', 'audited', 'TEMPORARY')"))
          .isEqualTo("f");
    } finally {
      now.run("DROP DATABASE audited WITH (FORCE)");
    }
  }

  private void flush(String table) throws Exception {
    long id = Long.parseLong(now.run("SELECT '" + table + "'::regclass::oid"));
    new LocalCluster(cluster.directory())
        .withCatalog((transport, catalog) -> {
          try (BlobStore store = cluster.directory().openStore(transport, catalog);
              TailFlusher flusher =
                  new TailFlusher(catalog, store, TailFlusher.DEFAULT_TOTAL_BYTES)) {
            flusher.flush(List.of(id));
            return assertThat(
                    catalog
                        .tableLog(
                            id,
                            0,
                            catalog
                                .readPoint(new long[0], TableHistory.deadline())
                                .join()
                                .position(),
                            TableHistory.deadline())
                        .join()
                        .orElseThrow()
                        .tailBytes())
                .isZero();
          }
        });
  }

  @Test
  void changesNothing() throws SQLException {
    now.run("CREATE TABLE fixed (id serial PRIMARY KEY); INSERT INTO fixed DEFAULT VALUES");
    then.run("CREATE TEMP TABLE scratch (id int)");
    then.run(mark());
    for (String write :
        List.of(
            "INSERT INTO fixed VALUES (5)",
            "DELETE FROM fixed WHERE id = 1",
            "DELETE FROM fixed WHERE id = 1; INSERT INTO fixed VALUES (6)",
            "WITH d AS (DELETE FROM fixed RETURNING id) TABLE d",
            "INSERT INTO scratch TABLE fixed",
            "SELECT * FROM fixed FOR UPDATE",
            "SELECT nextval('fixed_id_seq')",
            "SELECT setval('fixed_id_seq', 9)",
            "DO 'BEGIN DELETE FROM fixed; END'",
            "EXPLAIN ANALYZE DELETE FROM fixed",
            "TRUNCATE fixed",
            "DROP TABLE fixed",
            "ALTER TABLE fixed SET ENGINE b",
            "CREATE ROLE ghost",
            "CALL turntable.migrate('b', '*')")) {
      assertThat(then.answer(write)).as(write).isEqualTo("error 25006");
    }
    then.run("DISCARD ALL");
    assertThat(
            then.run("INSERT INTO fixed DEFAULT VALUES RETURNING id, (SELECT count(*) FROM fixed)"))
        .isEqualTo("2|1");
  }

  @Test
  void aTransactionHasOneMoment() throws SQLException {
    now.run("CREATE TABLE once (id int)");
    String back = mark();
    now.run("INSERT INTO once VALUES (1)");
    assertThat(then.answer("BEGIN; TABLE once; " + back + "; TABLE once")).isEqualTo("error 25001");
    then.run("ROLLBACK");
    then.run("BEGIN; " + back.replace("SET", "SET LOCAL"));
    assertThat(then.run("TABLE once")).isEmpty();
    assertThat(then.answer("RESET turntable.as_of; DELETE FROM once")).isEqualTo("error 25001");
    then.run("ROLLBACK");
    assertThat(then.run("TABLE once")).isEqualTo("1");
  }

  @Test
  void anEarlierLockDoesNotShowThePresent() throws SQLException {
    now.run("CREATE TABLE held AS SELECT 'old' AS state");
    String back = mark().replace("SET", "SET LOCAL");
    now.run("UPDATE held SET state = 'new'");
    for (String isolation : List.of("READ COMMITTED", "REPEATABLE READ")) {
      for (String mode : List.of("ROW EXCLUSIVE", "SHARE", "EXCLUSIVE", "ACCESS EXCLUSIVE")) {
        then.run("BEGIN ISOLATION LEVEL " + isolation + "; LOCK held IN " + mode + " MODE");
        then.run(back);
        assertThat(then.run("TABLE held")).as(isolation + ", " + mode).isEqualTo("old");
        then.run("COMMIT");
      }
    }
  }

  @Test
  void explainNamesNoVersion() throws SQLException {
    now.run("CREATE TABLE explained (id int)");
    then.run(mark());
    assertThat(then.run("EXPLAIN TABLE explained"))
        .contains("epoch 1, as it was at the read point");
  }

  @Test
  void refusesTimesThatItCannotShow() throws SQLException {
    Map.of(
            "2001-01-01",
            "72000",
            now.run("SELECT now() - interval '50 minutes'"),
            "72000",
            now.run("SELECT now() + interval '1 minute'"),
            "22023",
            "infinity",
            "22023",
            "soon",
            "22007")
        .forEach((time, state) ->
            assertThat(then.answer("SET turntable.as_of = '" + time + "'"))
                .as(time)
                .isEqualTo("error " + state));
  }

  @Test
  void takesTodaysOwner() throws SQLException {
    now.run(
        """
        CREATE ROLE former; CREATE ROLE heir; CREATE ROLE demoted SUPERUSER;
        CREATE TABLE secret AS SELECT 1 AS id; CREATE TABLE erased (id int);
        ALTER TABLE secret OWNER TO former; ALTER TABLE erased OWNER TO former;
        CREATE VIEW window_on AS TABLE secret; GRANT SELECT ON secret, window_on TO PUBLIC;
        CREATE FUNCTION peek() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE secret); END'\
        """);
    String back = mark();
    now.run("DELETE FROM secret; DROP TABLE erased");
    then.run(back + "; SET ROLE former");
    assertThat(then.run("TABLE secret")).isEqualTo("1");
    now.run("ALTER TABLE secret OWNER TO heir; ALTER ROLE demoted NOSUPERUSER");
    for (String role : List.of("former", "demoted")) {
      then.run("SET ROLE " + role);
      for (String read :
          List.of(
              "TABLE secret",
              "TABLE window_on",
              "TABLE erased",
              "SELECT peek()",
              "DECLARE c CURSOR WITH HOLD FOR TABLE secret",
              "COPY secret TO STDOUT")) {
        assertThat(then.answer(read)).as(role + ": " + read).isEqualTo("error 42501");
      }
    }
    then.run("SET ROLE heir");
    assertThat(then.run("TABLE secret")).isEqualTo("1");
  }

  @Test
  void everyMomentIsOneSnapshotWhileTablesMove() throws Exception {
    now.run("CREATE TABLE debit AS SELECT 0 AS n; CREATE TABLE credit AS SELECT 0 AS n");
    List<String> moments = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      moments.add(mark());
      now.run("UPDATE debit SET n = n - 1; UPDATE credit SET n = n + 1");
      now.run("ALTER TABLE debit SET ENGINE " + (i % 2 == 0 ? "b" : "a"));
      if (i % 7 == 0) {
        flush("credit");
      }
    }
    for (int i = 0; i < moments.size(); i++) {
      then.run(moments.get(i));
      assertThat(then.run("SELECT * FROM debit, credit")).isEqualTo(-i + "|" + i);
    }
  }
}
