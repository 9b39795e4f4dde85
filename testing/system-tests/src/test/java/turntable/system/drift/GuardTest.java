package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import turntable.catalog.api.Entry;
import turntable.catalog.api.IdSource;
import turntable.cli.cluster.LocalCluster;
import turntable.controlapi.DriftReport;
import turntable.controlapi.Quarantine;
import turntable.controlapi.RecordWriter;
import turntable.demo.FaultyEngineB;
import turntable.metadata.Entries;
import turntable.metadata.Mirror;
import turntable.net.Deadline;
import turntable.proxy.drift.Quarantines;
import turntable.system.EmbeddedCluster;

/** No form of a statement gets past the drift checks. */
class GuardTest {
  private static final FaultyEngineB ENGINE_B = new FaultyEngineB();
  private static final AtomicInteger TABLES = new AtomicInteger();
  private static final String PADDING = " /* " + "x".repeat(70_000) + " */";

  private static final String FINDERS =
      "SELECT DISTINCT found_by FROM turntable.drift WHERE state = 'open'";

  private static EmbeddedCluster cluster;

  private Sql sql;
  private String table;

  @BeforeAll
  static void start(@TempDir Path directory) {
    cluster = new EmbeddedCluster(directory, ENGINE_B);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** A column is named as the table, so that each test has shapes of its own. */
  @BeforeEach
  void connect() throws SQLException {
    sql = new Sql(cluster.connect());
    table = "fees_" + TABLES.incrementAndGet();
    answer("SET turntable.result_cache = off");
    answer("CREATE TABLE @ (id int PRIMARY KEY, cents bigint, @ uuid, n serial)");
    answer("INSERT INTO @ VALUES (1, 100), (2, 200)");
    sql.run("ALTER TABLE " + table + " SET ENGINE b");
  }

  @AfterEach
  void release() throws SQLException {
    ENGINE_B.heal();
    answer("CALL turntable.verify_table('public', '@', false)");
    sql.releaseDrift();
    sql.close();
  }

  private String answer(String statement) {
    return sql.answer(statement.replace("@", table));
  }

  private String owner() {
    return answer("SELECT engine FROM turntable.routes WHERE table_name = '@'");
  }

  private String finders() {
    return answer(FINDERS);
  }

  private void verify() {
    answer("CALL turntable.verify_table('public', '@', true)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongStatementIsCheckedAndQuarantined(boolean firstIsLong) {
    ENGINE_B.plant("max\\(", "min(", false);
    assertThat(answer("SELECT max(cents) FROM @" + (firstIsLong ? PADDING : ""))).isEqualTo("200");
    assertThat(finders()).isEqualTo("witness");
    assertThat(answer("SELECT max(cents) FROM @" + PADDING)).isEqualTo("200");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT cents + 5 FROM @ WHERE id = 1 AND random() < 2",
        "SELECT cents + 5 FROM @ WHERE id = 1 AND gen_random_uuid() IS NOT NULL AND clock_timestamp() > '2001-01-01'",
        "SELECT cents + 5 FROM @ WHERE id = 1 AND nextval('@_n_seq') > 0",
        "SELECT cents + 5 FROM @ WHERE id = 1 AND nextval('@_n_seq') > 2",
        "SELECT string_agg((cents + 5)::text, ',') FROM @ WHERE id = 1",
        "SELECT cents + 5 FROM @ ORDER BY cents LIMIT 1",
        "SELECT min(x) FROM (SELECT cents + 5 x FROM @ LIMIT 70) s",
        "SELECT min(x) FROM (SELECT DISTINCT ON (n) cents + 5 x FROM @) s",
        "SELECT min(x) FROM (SELECT lag(cents + 5) OVER (ORDER BY n) x FROM @) s"
      })
  void aVolatileCallOrATieLeavesTheWitnessCheckOn(String query) {
    ENGINE_B.plant("\\.cents \\+", ".cents -", false);
    assertThat(answer(query)).isEqualTo("105");
    assertThat(finders()).isEqualTo("witness");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE @ SET cents = cents + 5, @ = gen_random_uuid() WHERE id = 1",
        "UPDATE @ SET cents = cents + 5 WHERE id = 1 AND gen_random_uuid() <> gen_random_uuid()",
        "UPDATE @ SET cents = cents + 5 WHERE id = 1 AND nextval('@_n_seq') > 2",
        "UPDATE @ SET cents = CASE WHEN random() <> random() THEN cents + 5 ELSE 105 END WHERE id = 1",
        "INSERT INTO @ (id, cents) VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET cents = @.cents + 5 WHERE excluded.n > 2",
        "INSERT INTO @ SELECT 9, cents + 5 FROM @ WHERE id = 1",
        "BEGIN; CREATE TEMP TABLE stage (n int); UPDATE @ SET cents = cents + 5 WHERE id = 1; COMMIT",
        "BEGIN; ALTER TABLE @ ADD note text; UPDATE @ SET cents = cents + 5 WHERE id = 1; COMMIT",
        "BEGIN; INSERT INTO @ VALUES (9, 100); UPDATE @ SET cents = cents + 5 WHERE id = 9; COMMIT",
        "UPDATE @ SET cents = cents + 5 WHERE id IN (SELECT id FROM @ WHERE cents = 100 LIMIT 1)",
        "WITH a AS (INSERT INTO @ VALUES (3, 0)) UPDATE @ SET cents = cents + 5 WHERE id = 1",
        "UPDATE @ SET cents = cents + 5 WHERE id = 1 -- padded"
      })
  void aVerifiedTableStoresOnlyTheRightAmount(String write) {
    verify();
    ENGINE_B.plant("\\.cents \\+", ".cents -", true);
    String text = write.replace("-- padded", PADDING);
    // The finding voids what the transaction had staged on B.
    if (answer(text).equals("error 40001")) {
      answer("ROLLBACK");
      answer(text);
    }
    ENGINE_B.heal();
    assertThat(answer("SELECT cents FROM @ WHERE cents IN (95, 105)")).isEqualTo("105");
    assertThat(owner()).isEqualTo("a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT cents + 5 FROM @ WHERE id = 1 AND gen_random_uuid() <> gen_random_uuid()",
        "SELECT cents + 5 FROM @ WHERE id = 1 AND nextval('@_n_seq') + 1 = nextval('@_n_seq')",
        "SELECT CASE WHEN random() - random() <> 0 THEN cents + 5 END FROM @ WHERE id = 1",
        "SELECT (SELECT cents + 5 FROM @ WHERE id = 1) FROM @ HAVING count(DISTINCT random()) > 1",
        "SELECT min(cents + 5) FROM @ WHERE (SELECT clock_timestamp() FROM pg_sleep(0.01)) <> (SELECT clock_timestamp() FROM pg_sleep(0.02))",
        "WITH d AS (SELECT id, random() r FROM @) SELECT min(cents + 5) FROM @, d, d e WHERE d.r < e.r",
        "UPDATE @ SET cents = cents + 5 WHERE id = 1 AND random() <> random() RETURNING cents"
      })
  void aWitnessCheckSeesRowsThatNeedTwoDraws(String statement) {
    ENGINE_B.plant("\\.cents \\+", ".cents -", false);
    assertThat(answer(statement)).isEqualTo("105");
    assertThat(finders()).isEqualTo("witness");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT min(cents + 5) FROM @ HAVING avg(cents::float8) > 0",
        "SELECT cents + 5 FROM @ LIMIT 1",
        "SELECT (array_agg(cents + 5))[1] FROM @",
        "SELECT max(x) - 100 FROM (SELECT cents + 5 x FROM @ OFFSET 1) s",
        "SELECT min(cents + 5) * (SELECT g FROM generate_series(1, 3) g LIMIT 1) FROM @",
        "SELECT min(cents + 5) FROM @, generate_series(1, 1000000) g WHERE g = n",
        "WITH RECURSIVE r(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM r WHERE i < 1000) SELECT min(cents + 5) FROM @, r WHERE i = n",
        "INSERT INTO @ SELECT id + 10, cents + 5 FROM @ LIMIT 1 RETURNING cents"
      })
  void aShapeDoesNotPassOnRoundsThatShowNothing(String statement) throws SQLException {
    ENGINE_B.plant("\\.cents \\+", ".cents -", false);
    assertThat(answer(statement)).isEqualTo("105");
    // A read whose check is slow runs on A, and does not wait for the finding.
    sql.await(FINDERS, "witness", "SELECT pg_sleep(0.001)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongListOfRowsIsChecked(boolean faulty) {
    answer("ALTER TABLE @ ADD gross bigint GENERATED ALWAYS AS (cents + 5) STORED");
    String rows =
        IntStream.range(3, 8_000)
            .mapToObj(id -> "(" + id + ", 100)")
            .collect(Collectors.joining(", "));
    if (faulty) {
      ENGINE_B.plant(" \\+ ", " - ", false);
    }
    answer("INSERT INTO @ (id, cents) VALUES " + rows);
    ENGINE_B.heal();
    assertThat(answer("SELECT DISTINCT gross FROM @ WHERE id > 2")).isEqualTo("105");
    assertThat(owner()).isEqualTo(faulty ? "a" : "b");
  }

  @Test
  void whatCanBeVerifiedStaysOnB() {
    verify();
    assertThat(
            answer(
                """
                BEGIN;
                CREATE TEMP TABLE stage AS SELECT id FROM @ LIMIT 9;
                INSERT INTO @ (id, cents, @) SELECT id + 10, 1, gen_random_uuid() FROM stage;
                UPDATE @ SET cents = cents + 1 WHERE id > 10;
                COMMIT
                """))
        .doesNotContain("error");
    assertThat(answer("SELECT sum(cents), max(n), count(DISTINCT @) FROM @")).isEqualTo("304|4|2");
    assertThat(owner()).isEqualTo("b");
    assertThat(finders()).isEmpty();
  }

  @Test
  void enginesMayJoinTheRowsOfAWriteInAnyOrder() throws SQLException {
    String update = "UPDATE @ SET id = id + 100000 FROM generate_series(1, 2) twice";
    // B keeps the plan that it makes for a large table, and A plans for the small one.
    sql.run("BEGIN");
    answer("INSERT INTO @ SELECT g, 0 FROM generate_series(3, 35000) g");
    assertThat(answer(update)).doesNotContain("error");
    sql.run("ROLLBACK");
    verify();
    String outcome = answer(update);
    assertThat(finders()).isEmpty();
    assertThat(outcome).doesNotContain("error");
    assertThat(owner()).isEqualTo("b");
    assertThat(answer("SELECT id FROM @ ORDER BY id").lines()).containsExactly("100001", "100002");
  }

  /** Engine B is made to read the rows backward, which SQL allows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT wait, count(*) FROM @ GROUP BY wait",
        "SELECT wait::text, count(*) FROM @ GROUP BY wait",
        "SELECT wait::interval day FROM @ GROUP BY wait",
        "SELECT DISTINCT rate FROM @",
        "SELECT wait FROM @ ORDER BY wait",
        "SELECT wait, cents FROM @ ORDER BY wait",
        "SELECT max(wait), min(rate) * 2 FROM @",
        "SELECT max(wait) OVER () FROM @",
        "SELECT (SELECT max(rate) FROM @)::text",
        "SELECT array_agg(wait ORDER BY wait), sum(DISTINCT rate) FROM @",
        "SELECT wait FROM @ UNION SELECT wait FROM @",
        "WITH w AS MATERIALIZED (SELECT DISTINCT wait FROM @) SELECT extract(day FROM a.wait) FROM w a, w b",
        "SELECT DISTINCT ROW(wait), jsonb_build_array(rate) FROM @"
      })
  void enginesMayShowEitherOfTwoEqualValues(String query) {
    addEqualValues();
    ENGINE_B.plant(
        "FROM (t[0-9]+) ", "FROM (SELECT * FROM $1 ORDER BY id DESC LIMIT 9999) ", false);
    assertThat(answer(query)).doesNotContain("error");
    assertThat(ENGINE_B.edits()).isPositive();
    verify();
    assertThat(answer(query)).doesNotContain("error");
    assertThat(finders()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT wait, max(cents) FROM @ GROUP BY wait; max\\(; min(; false",
        "SELECT wait, max(cents) FROM @ GROUP BY wait; max\\(; min(; true",
        "SELECT wait::text, max(cents) FROM @ GROUP BY wait; max\\(; min(; false",
        "SELECT w::text, c FROM (SELECT wait w, cents + 5 c FROM @ UNION SELECT wait, 0 FROM @) s; cents \\+; cents -; false",
        "SELECT max(wait) FROM @; max\\(; min(; false",
        "SELECT max(cents * 1.5)::text FROM @; max\\(; min(; true",
        "SELECT max(rate * 1.5) FROM @; 1\\.5; 1.50; false"
      })
  void equalValuesExcuseNothingElse(String query, String right, String wrong, boolean hidden) {
    addEqualValues();
    if (hidden) {
      verify();
    }
    ENGINE_B.plant(right, wrong, hidden);
    answer(query);
    assertThat(finders()).isEqualTo(hidden ? "verify" : "witness");
  }

  private void addEqualValues() {
    answer("ALTER TABLE @ ADD wait interval, ADD rate numeric");
    answer("UPDATE @ SET wait = '1 day', rate = 1.0 WHERE id = 1");
    answer("UPDATE @ SET wait = '24 hours', rate = 1.00 WHERE id = 2");
  }

  @Test
  void whatCannotBeVerifiedRunsOnA() throws Exception {
    verify();
    String tooMany = "SELECT cents + g FROM @, generate_series(1, 60000) g";
    answer("SET turntable.engine = b");
    assertThat(answer(tooMany)).isEqualTo("error 0A000");
    answer("RESET turntable.engine");
    assertThat(answer(tooMany)).hasLineCount(120_000);
    sql.connection()
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + table + " (id, cents) FROM STDIN", new StringReader("7\t1\n"));
    assertThat(owner()).isEqualTo("a");
    assertThat(answer("SELECT count(*) FROM @")).isEqualTo("3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "false; SELECT max(cents) FROM @",
        "false; select MAX(f.cents) from @_twin f",
        "true; SELECT max(cents) FROM @",
        "true; SELECT max(cents) FROM public.@_twin"
      })
  void aQuarantineHoldsInABuildThatPlansItDifferently(boolean rewrittenAnew, String query)
      throws Exception {
    answer("CREATE TABLE @_twin (id int PRIMARY KEY, cents bigint, @ uuid, n serial)");
    answer("INSERT INTO @_twin SELECT * FROM @");
    answer("ALTER TABLE @_twin SET ENGINE b");
    answer("CREATE TABLE @_unlike AS SELECT 7::bigint AS cents, 1 AS other");
    verify();
    ENGINE_B.plant("max\\(", "min(", true);
    assertThat(answer("SELECT max(cents) FROM @")).isEqualTo("200");
    answer("CALL turntable.verify_table('public', '@', false)");
    restateAsAnotherBuild(rewrittenAnew);
    assertThat(answer(query)).isEqualTo("200");
    answer("SET turntable.engine = b");
    assertThat(answer(query)).isEqualTo("error 0A000");
    assertThat(answer("SELECT sum(cents) FROM @")).isEqualTo("300");
    assertThat(answer("SELECT max(cents) FROM @_unlike")).isEqualTo("7");
  }

  @Test
  void aQuarantineCoversAnotherSpellingInABuildThatAlsoRewritesItAnew() throws Exception {
    verify();
    ENGINE_B.plant("max\\(", "min(", true);
    assertThat(answer("SELECT max(cents) FROM @")).isEqualTo("200");
    answer("CALL turntable.verify_table('public', '@', false)");
    restateAsAnotherBuild(true);
    // This makes the shape new to the proxy, as it would be after an upgrade.
    answer("ALTER TABLE @ ADD note text");
    answer("SET turntable.engine = b");
    assertThat(answer("select MAX(f.cents) from @ f")).isEqualTo("error 0A000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesWithoutTheReportedTablesOrTheParametersTypes(boolean dropped) throws Exception {
    answer("CREATE TABLE @_twin (id int PRIMARY KEY, cents bigint, @ uuid, n serial)");
    answer("INSERT INTO @_twin SELECT * FROM @");
    answer("ALTER TABLE @_twin SET ENGINE b");
    verify();
    ENGINE_B.plant("max\\(", "min(", true);
    String types = dropped ? "" : "(float8)";
    answer("PREPARE reported" + types + " AS SELECT max(cents) FROM @ WHERE cents > $1");
    assertThat(answer("EXECUTE reported(1)")).isEqualTo("200");
    answer("CALL turntable.verify_table('public', '@', false)");
    if (dropped) {
      answer("DROP TABLE @");
    }
    restateAsAnotherBuild(true);
    answer("ALTER TABLE @_twin ADD note text");
    answer("PREPARE other" + types + " AS select MAX(f.cents) from @_twin f where f.cents > $1");
    assertThat(answer("EXECUTE other(1)")).isEqualTo("200");
    answer("SET turntable.engine = b");
    assertThat(answer("EXECUTE other(1)")).isEqualTo("error 0A000");
    assertThat(answer("SELECT sum(cents) FROM @_twin WHERE cents > 1")).isEqualTo("300");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesIfTheReportedTextCannotBeBoundAgain(boolean cut) throws Exception {
    answer("CREATE VIEW @_view AS SELECT cents FROM @");
    verify();
    ENGINE_B.plant("max\\(", "min(", true);
    assertThat(answer("SELECT max(cents) FROM " + (cut ? "@" + PADDING : "@_view")))
        .isEqualTo("200");
    answer("CALL turntable.verify_table('public', '@', false)");
    answer("ALTER VIEW @_view RENAME TO @_renamed");
    restateAsAnotherBuild(true);
    answer("ALTER TABLE @ ADD note text");
    answer("SET turntable.engine = b");
    assertThat(answer("select MAX(f.cents) from " + (cut ? "@" : "@_renamed") + " f"))
        .isEqualTo("error 0A000");
    assertThat(answer("SELECT sum(cents) FROM @ WHERE id > 0")).isEqualTo("300");
  }

  @Test
  void anOpenReportDoesNotHaveEveryOneOffShapeChecked() {
    ENGINE_B.plant("max\\(", "min(", false);
    assertThat(answer("SELECT max(cents) FROM @")).isEqualTo("200");
    answer("CREATE TABLE @_a (@_once int)");
    // This harmless edit counts the times that the shape reaches B.
    ENGINE_B.plant(table + "_once", "$0 ", false);
    answer("SELECT @_once FROM @_a");
    assertThat(answer("SELECT count(*) > 0 FROM turntable.needs_engine_a")).isEqualTo("t");
    assertThat(ENGINE_B.edits()).isZero();
  }

  /** As a node of an earlier release may, during an upgrade. */
  @Test
  void aFunctionThatEngineBLacksIsNoDrift() {
    ENGINE_B.plant("pg_call\\('[^(]*", "pg_call('newer", false);
    String query = "SELECT (cents / 4.0)::int FROM @ WHERE id = 1";
    assertThat(answer(query)).isEqualTo("25");
    assertThat(finders()).isEmpty();
    answer("SET turntable.engine = b");
    assertThat(answer(query)).isEqualTo("error 0A000");
  }

  /** Gives the open report a key and a rule that this build does not have. */
  private static void restateAsAnotherBuild(boolean rewrittenAnew) throws Exception {
    boolean committed =
        new LocalCluster(cluster.directory())
            .withCatalog((_, catalog) -> {
              Entries entries =
                  new Mirror(catalog).confirmed(Deadline.after(Duration.ofSeconds(10)));
              Entry bans = Quarantines.recordIn(entries).entry();
              long id = Quarantines.in(entries).bans().getFirst().report();
              Entry report = entries.byName(DriftReport.TYPE.name(String.valueOf(id))).entry();
              DriftReport old = DriftReport.TYPE.read(report);
              long shape = old.shape() + 1;
              return new RecordWriter(catalog, new IdSource(catalog))
                  .commit(
                      Quarantine.TYPE.replace(
                          bans, Quarantine.EMPTY.with(new Quarantine.Ban(id, shape, "renamed"))),
                      DriftReport.TYPE.replace(
                          report,
                          new DriftReport(
                              id,
                              shape,
                              old.historyShape(),
                              old.layer(),
                              old.atMillis(),
                              old.position(),
                              old.tableIds(),
                              old.writes(),
                              old.textA(),
                              rewrittenAnew ? "SELECT * FROM (" + old.textB() + ")" : old.textB(),
                              old.parameters(),
                              old.zone(),
                              List.of("renamed"),
                              "renamed",
                              old.witness(),
                              old.expected(),
                              old.actual(),
                              old.names())));
            });
    assertThat(committed).isTrue();
  }

  @Test
  void anInternalErrorInACheckMakesABlocker() {
    ENGINE_B.plant("\\.cents c", ".id c", false);
    assertThat(answer("DELETE FROM @ WHERE id = 1 RETURNING cents")).isEqualTo("100");
    assertThat(owner()).isEqualTo("a");
  }
}
