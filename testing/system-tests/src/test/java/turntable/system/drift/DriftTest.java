package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.demo.FaultyEngineB;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** Faults planted in what engine B runs must be found, and right answers must raise no alarm. */
@InVirtualTime
class DriftTest {
  private static final FaultyEngineB ENGINE_B = new FaultyEngineB();
  private static final AtomicInteger TABLES = new AtomicInteger();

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

  @BeforeEach
  void connect() throws SQLException {
    sql = new Sql(cluster.connect());
    sql.run("SET TIME ZONE 'America/New_York'; SET turntable.result_cache = off");
    table = "payments_" + TABLES.incrementAndGet();
    sql.createPayments(table);
    sql.createPayments(table + "_on_a");
    sql.run("ALTER TABLE " + table + " SET ENGINE b");
  }

  @AfterEach
  void release() throws SQLException {
    ENGINE_B.heal();
    sql.releaseDrift();
    sql.close();
  }

  private String reports() {
    return "SELECT found_by FROM turntable.drift WHERE tables = 'public." + table + "'";
  }

  /** An edit that does not even compile would be caught whatever the witness tables held. */
  private void assertEngineBCouldRun(String fault) throws SQLException {
    assertThat(sql.run(reports().replace("found_by", "rows_b")))
        .as(fault)
        .doesNotMatch("error (?!22).*");
  }

  private String engine() throws SQLException {
    return sql.run("SELECT engine FROM turntable.routes WHERE table_name = '" + table + "'");
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "planted.csv", delimiter = ';', numLinesToSkip = 1)
  void witnessTablesCatchItBeforeAnyClientSeesIt(
      String fault, String pattern, String replacement, String statement) throws SQLException {
    ENGINE_B.plant(pattern, replacement, false);
    String answer = sql.answer(statement.replace("@", table));
    assertThat(ENGINE_B.edits()).as("edits made by " + fault).isPositive();
    ENGINE_B.heal();
    assertThat(sql.run(reports())).isEqualTo("witness");
    assertEngineBCouldRun(fault);
    assertThat(answer).isEqualTo(sql.answer(statement.replace("@", table + "_on_a")));
    assertThat(sql.run("SELECT * FROM " + table + " ORDER BY id"))
        .isEqualTo(sql.run("SELECT * FROM " + table + "_on_a ORDER BY id"));
    assertThat(engine()).isEqualTo(statement.startsWith("SELECT") ? "b" : "a");
  }

  /**
   * These were written without sight of the checks. A few hang on values that only real rows have.
   */
  @ParameterizedTest
  @ValueSource(strings = {"planted-blind.csv", "planted-blind-2.csv"})
  void everyBlindFaultIsCaughtAndNineInTenBeforeAnyClientSeesThem(String list) throws SQLException {
    List<Fault> faults = Fault.read(list).toList();
    List<Fault> leftToSamples = new ArrayList<>();
    for (Fault fault : faults) {
      table = "payments_" + TABLES.incrementAndGet();
      sql.createPayments(table);
      sql.run("ALTER TABLE " + table + " SET ENGINE b");
      ENGINE_B.plant(fault.pattern(), fault.replacement(), false);
      sql.answer(fault.on(table));
      assertThat(ENGINE_B.edits()).as("edits made by " + fault).isPositive();
      if (!sql.run(reports()).equals("witness")) {
        leftToSamples.add(fault);
        sql.await(reports(), "sample", fault.writes() ? "SELECT 1" : fault.on(table));
      }
      assertEngineBCouldRun(fault.name());
      ENGINE_B.heal();
      sql.releaseDrift();
    }
    assertThat(leftToSamples).hasSizeLessThanOrEqualTo(faults.size() / 10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT merchant, array_agg(amount ORDER BY day DESC) FROM @ GROUP BY 1 ORDER BY 1",
        "SELECT json_agg(status ORDER BY at DESC) FROM @ WHERE merchant = 3",
        "SELECT jsonb_agg(qty ORDER BY big / 2 DESC) FILTER (WHERE status = 'paid') FROM @",
        "SELECT json_object_agg(id, fee ORDER BY local DESC) FROM @",
        "SELECT jsonb_object_agg(merchant, id ORDER BY day DESC) FROM @ WHERE merchant = 2",
        "SELECT md5(string_agg(status, ',' ORDER BY day DESC)) FROM @",
        "SELECT ARRAY(SELECT qty FROM @ ORDER BY day DESC)",
        "SELECT id, (SELECT array_agg(b.id ORDER BY b.day DESC) FROM @ b WHERE b.merchant = a.merchant) FROM @ a ORDER BY id",
        "SELECT array_agg(qty ORDER BY day DESC) FROM @ WHERE amount > 5",
        "SELECT * FROM (WITH p AS MATERIALIZED (SELECT id, day FROM @) SELECT array_agg(id ORDER BY day DESC) FROM p) s"
      })
  void witnessTablesCatchAListInTheWrongOrder(String query) throws SQLException {
    witnessTablesCatchItBeforeAnyClientSeesIt("reversed list", "'df'", "'al'", query);
  }

  @Test
  void witnessTablesCatchAnUpdateThatTruncates() throws SQLException {
    witnessTablesCatchItBeforeAnyClientSeesIt(
        "truncated fee",
        "pg_call\\('\\*[^']*', r\\d+\\.amount, :p\\d+\\)",
        "pg_call('trunc(numeric, int4) numeric', $0, 4)",
        "UPDATE @ SET fee = amount * 0.02175 WHERE merchant = 3");
  }

  /** B is made to break ties by a further key, in each direction, which is as right as A's way. */
  @ParameterizedTest
  @CsvSource({"al, merchant", "df, qty"})
  void tiesInAListRaiseNoAlarm(String direction, String key) throws SQLException {
    for (String list :
        List.of(
            "string_agg(id::text, ',' ORDER BY #)",
            "array_agg(id ORDER BY #)",
            "json_agg(id ORDER BY #)",
            "json_object_agg(coalesce(#, 0), id ORDER BY coalesce(#, 0))",
            "jsonb_object_agg(coalesce(#, 0), id ORDER BY #)")) {
      String query = "SELECT " + list.replace("#", key) + " FROM " + table;
      ENGINE_B.plant(
          "'al'(, .*)\\) c0 FROM (\\S+) (r\\d+)",
          "'al" + direction + "'$1, $3.id) c0 FROM $2 $3",
          false);
      String answer = sql.run(query);
      assertThat(ENGINE_B.edits()).as(list).isPositive();
      assertThat(sql.run(reports())).as(list).isEmpty();
      if (direction.equals("df")) {
        assertThat(answer).as(list).isNotEqualTo(sql.run(query + "_on_a"));
      }
      // On a verified table such a difference is no drift either, but it is left to A.
      sql.run("CALL turntable.verify_table('public', '" + table + "', true)");
      assertThat(sql.run(query)).as(list).isEqualTo(sql.run(query + "_on_a"));
      assertThat(sql.run(reports())).as(list).isEmpty();
      sql.run("CALL turntable.verify_table('public', '" + table + "', false)");
    }
  }

  @Test
  void samplesCatchAFaultOnARareValueAndEveryProxyObeys() throws SQLException {
    ENGINE_B.plant("sum\\((r\\d+)\\.qty\\)", "sum(IF($1.big = 77000231, 0, $1.qty))", false);
    String query = "SELECT sum(qty) FROM " + table;
    sql.await(reports(), "sample", query);
    for (String proxy : List.of("proxy-1", "proxy-2")) {
      try (Sql other = new Sql(cluster.connect(proxy))) {
        assertThat(other.run(query)).isEqualTo(sql.run(query + "_on_a"));
        other.run("SET turntable.engine = 'b'");
        assertThat(other.answer(query)).isEqualTo("error 0A000");
      }
    }
  }

  @Test
  @ExpectedToFail(value = "unsampled-drift", withExceptions = AssertionError.class)
  void noClientSeesAFaultOnARareValue() throws SQLException {
    ENGINE_B.plant("sum\\((r\\d+)\\.qty\\)", "sum(IF($1.big = 77000231, 0, $1.qty))", false);
    String query = "SELECT sum(qty) FROM " + table;
    sql.run("SET turntable.engine = 'b'");
    String first = sql.answer(query);
    sql.run("RESET turntable.engine");
    sql.await(reports(), "sample", query);
    assertThat(first).isIn("error 0A000", sql.answer(query + "_on_a"));
  }

  @Test
  void samplesCatchAStatementThatOnlyEverFailsOnB() throws SQLException {
    ENGINE_B.plant("(r\\d+\\.big) \\* (\\w+)", "CAST(CAST($1 * $2 AS INT) AS BIGINT)", true);
    String query = "SELECT id, big * 100 FROM " + table;
    assertThat(sql.answer(query)).isEqualTo("error 22003");
    sql.await(reports(), "sample", query);
    assertThat(sql.run(query)).isEqualTo(sql.run(query + "_on_a"));
  }

  @Test
  void aSampledWriteMovesItsTableBackAndNamesItsCommits() throws SQLException {
    ENGINE_B.plant("\\.big \\+", ".big -", true);
    sql.await(reports(), "sample", "UPDATE " + table + " SET big = big + 5 WHERE id = 1");
    sql.await(
        "SELECT engine FROM turntable.routes WHERE table_name = '" + table + "'", "a", "SELECT 1");
    assertThat(
            Long.parseLong(
                sql.run(
                    "SELECT count(*) FROM turntable.commits c JOIN turntable.drift d ON d.commit_shape = c.shape WHERE c.engine = 'b' AND c.table_name = '"
                        + table
                        + "'")))
        .isPositive();
  }

  @Test
  void aWriteThatAFlipSendsToBIsCheckedFirst() throws Exception {
    String update = "UPDATE @ SET big = big + 7 + qty WHERE id = 1 RETURNING big";
    String expected = sql.run(update.replace("@", table + "_on_a"));
    sql.run("ALTER TABLE " + table + " SET ENGINE a");
    // Witness tables miss this fault, so no check made ahead of the flip can have banned the shape.
    sql.run("CALL turntable.verify_table('public', '" + table + "', true)");
    ENGINE_B.plant("\\.big \\+", ".big -", true);
    try (Sql holder = new Sql(cluster.connect());
        Sql writer = new Sql(cluster.connect());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      holder.run("BEGIN; SELECT 1 FROM " + table + " WHERE id = 1 FOR UPDATE");
      Future<String> answer = threads.submit(() -> writer.run(update.replace("@", table)));
      try {
        sql.await("SELECT count(*) FROM turntable.lock_waits", "1", "SELECT 1");
        sql.run("ALTER TABLE " + table + " SET ENGINE b");
      } finally {
        holder.run("ROLLBACK");
      }
      assertThat(answer.get()).isEqualTo(expected);
    }
    assertThat(sql.run(reports())).isEqualTo("verify");
    assertThat(engine()).isEqualTo("a");
  }

  @Test
  void aVerifiedTableNeverGivesTheWrongAnswer() throws SQLException {
    sql.run("CALL turntable.verify_table('public', '" + table + "', true)");
    ENGINE_B.plant("max\\(", "min(", true);
    assertThat(sql.run("SELECT max(big) FROM " + table)).isEqualTo("80000240");
    assertThat(sql.run(reports())).isEqualTo("verify");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void aKeyedWriteIsVerifiedOnceAnotherProxyHasAskedForThat(String form) throws SQLException {
    String write = "UPDATE " + table + " SET qty = merchant * 7 WHERE id = ";
    ENGINE_B.plant("\\.merchant \\*", ".merchant -", true);
    try (Sql writer = new Sql(cluster.connect("proxy-1"));
        Sql other = new Sql(cluster.connect("proxy-2"))) {
      // Row 7 has no merchant, so the fault does not show while the write comes to start early.
      for (int i = 0; i < 10; i++) {
        writer.run(form.formatted(write + 7));
      }
      other.run("CALL turntable.verify_table('public', '" + table + "', true)");
      writer.run(form.formatted(write + 5));
    }
    assertThat(sql.run("SELECT qty FROM " + table + " WHERE id = 5")).isEqualTo("35");
    assertThat(sql.run(reports())).isEqualTo("verify");
  }

  /** Each fault is in a query other than the write's main one. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ';',
      value = {
        "upsert; \\.qty \\+; .qty -; INSERT INTO @ (id, qty) VALUES (2, 5), (900, 1) ON CONFLICT (id) DO UPDATE SET qty = @.qty + excluded.qty",
        "returning; \\.big \\*; .big +; DELETE FROM @ WHERE id = 3 RETURNING big * 3",
        "upsert's returning; \\.big \\*; .big +; INSERT INTO @ (id) VALUES (4) ON CONFLICT (id) DO UPDATE SET qty = 0 RETURNING big * 3",
        "constraint; \\.merchant <; .merchant >; UPDATE @ SET merchant = 99 WHERE id = 5"
      })
  void aVerifiedWriteIsComparedInAllThatItDoes(
      String fault, String pattern, String replacement, String write) throws SQLException {
    for (String name : List.of(table, table + "_on_a")) {
      sql.run("ALTER TABLE " + name + " ADD CONSTRAINT small CHECK (merchant < 50)");
    }
    sql.run("CALL turntable.verify_table('public', '" + table + "', true)");
    ENGINE_B.plant(pattern, replacement, true);
    String answer = sql.answer(write.replace("@", table));
    ENGINE_B.heal();
    assertThat(sql.run(reports())).as(fault).isEqualTo("verify");
    assertEngineBCouldRun(fault);
    assertThat(answer).isEqualTo(sql.answer(write.replace("@", table + "_on_a")));
    assertThat(sql.run("SELECT * FROM " + table + " ORDER BY id"))
        .isEqualTo(sql.run("SELECT * FROM " + table + "_on_a ORDER BY id"));
  }

  @Test
  void tiesLimitsFloatSumsAndClocksRaiseNoAlarm() throws SQLException {
    sql.run("CALL turntable.verify_table('public', '" + table + "', true)");
    for (String query :
        List.of(
            "SELECT id FROM @ LIMIT 5",
            "SELECT id, status FROM @ ORDER BY merchant LIMIT 7",
            "SELECT merchant, sum(risk / 7), avg(risk) FROM @ GROUP BY 1",
            "SELECT a.id, b.id FROM @ a JOIN @ b USING (merchant) LIMIT 3",
            "SELECT DISTINCT ON (merchant) id FROM @ ORDER BY merchant",
            "SELECT string_agg(status, ',') FROM @",
            "SELECT id, row_number() OVER (ORDER BY merchant) FROM @",
            "SELECT id, now() - at, random() FROM @",
            "SELECT id FROM @ WHERE at < now() ORDER BY random() LIMIT 2",
            "UPDATE @ SET qty = 1 WHERE id IN (SELECT id FROM @ ORDER BY merchant LIMIT 3) RETURNING id",
            "WITH few AS MATERIALIZED (SELECT id FROM @ LIMIT 2) DELETE FROM @ WHERE id IN (SELECT id FROM few) RETURNING id, now()",
            "INSERT INTO @ (id, risk) SELECT 500, sum(risk / 7) FROM @ ON CONFLICT (id) DO UPDATE SET risk = excluded.risk RETURNING risk * 3",
            "UPDATE @ SET at = now(), risk = random() WHERE id < 5")) {
      sql.run(query.replace("@", table));
    }
    assertThat(sql.run(reports())).isEmpty();
    assertThat(engine()).isEqualTo("b");
  }
}
