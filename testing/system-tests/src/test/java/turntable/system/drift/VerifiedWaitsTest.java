package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** On a verified table, what a write computes after it has waited for a row is compared too. */
@InVirtualTime
class VerifiedWaitsTest {
  private static EmbeddedCluster cluster;

  private Sql sql;
  private String table;

  @BeforeAll
  static void start(@TempDir Path directory) {
    cluster = new EmbeddedCluster(directory, RareFault.planted());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void connect() throws SQLException {
    sql = new Sql(cluster.connect());
    createTable();
  }

  private void createTable() throws SQLException {
    table = RareFault.createTable(sql);
    sql.run("CALL turntable.verify_table('public', '" + table + "', true)");
  }

  @AfterEach
  void release() throws SQLException {
    sql.releaseDrift();
    sql.close();
  }

  private String engine() throws SQLException {
    return sql.run("SELECT engine FROM turntable.routes WHERE table_name = '" + table + "'");
  }

  /** The answer of a statement that waits for a rival, which commits after {@code meanwhile}. */
  private String answerBehind(String rival, String statement, String meanwhile, boolean inBlock)
      throws Exception {
    try (Sql holder = new Sql(cluster.connect());
        Sql waiter = new Sql(cluster.connect());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      holder.run("BEGIN; " + rival.replace("@", table));
      waiter.connection().setAutoCommit(!inBlock);
      Future<String> answer = threads.submit(() -> waiter.answer(statement.replace("@", table)));
      try {
        sql.await("SELECT count(*) FROM turntable.lock_waits", "1", "SELECT 1");
        sql.run(meanwhile.replace("@", table));
      } finally {
        holder.run("COMMIT");
      }
      String given = answer.get();
      waiter.connection().setAutoCommit(true);
      return given;
    }
  }

  /** Each runs behind a rival that leaves an ordinary card, and then behind one with the rare. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ';',
      value = {
        "update; 0; UPDATE @ SET card = # WHERE id = 1; UPDATE @ SET fee = cents * 3 WHERE id = 1; 1; 300",
        "condition; 0; UPDATE @ SET card = # WHERE id = 1; UPDATE @ SET fee = 5 WHERE cents * 3 > 0; 1; 5",
        "returning; 0; UPDATE @ SET card = # WHERE id = 1; DELETE FROM @ WHERE id = 1 RETURNING cents * 3; 300; null",
        "error; 0; UPDATE @ SET card = # WHERE id = 1; UPDATE @ SET fee = 900 / (cents * 3) WHERE id = 1; 1; 3",
        "new key; 0; UPDATE @ SET card = #, id = 2; UPDATE @ SET fee = cents * 3; 1; 300",
        "join; 0; UPDATE @ SET card = # WHERE id = 1; UPDATE @ p SET fee = p.cents * r.rate FROM (VALUES (1, 3), (0, 4)) r (id, rate) WHERE r.id = p.id; 1; 300",
        "merge; 0; UPDATE @ SET card = # WHERE id = 1; MERGE INTO @ p USING (VALUES (1, 3)) r (id, rate) ON r.id = p.id AND p.cents * 3 > 0 WHEN MATCHED THEN UPDATE SET fee = r.rate; 1; 3",
        "upsert; 0; INSERT INTO @ VALUES (2, #, 100); INSERT INTO @ (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET fee = @.cents * 3; 1; 300",
        "upsert that inserts; 0; DELETE FROM @; INSERT INTO @ VALUES (1, #, 100, 7) ON CONFLICT (id) DO NOTHING RETURNING cents * 3; 300; 7",
        "locking read; 0; UPDATE @ SET card = # WHERE id = 1; SELECT cents * 3 FROM @ WHERE id = 1 FOR UPDATE; 300; null",
        "next in line; 3000; UPDATE @ SET fee = 0 WHERE id = 1; UPDATE @ SET fee = 9 WHERE id = (SELECT id FROM @ WHERE fee IS NULL ORDER BY id LIMIT 1 FOR UPDATE) RETURNING cents * 3; 300; 9",
        "large; 3000; UPDATE @ SET card = #, cents = 100 WHERE id = 1; UPDATE @ SET fee = CASE WHEN id = 1 THEN cents * 3 END; 3001; 300"
      })
  void aFaultOnTheRivalsRowIsFoundAndNeverShows(
      String form, int moreRows, String rival, String statement, String answer, String fee)
      throws Exception {
    for (boolean inBlock : new boolean[] {false, true}) {
      for (int card : new int[] {5, RareFault.CARD}) {
        createTable();
        sql.run(
            "INSERT INTO %s SELECT n, %d, 100 FROM generate_series(2, %d) n"
                .formatted(table, card, moreRows + 1));
        String given =
            answerBehind(
                rival.replace("#", "" + card),
                statement.replace("#", "" + card),
                "SELECT 1",
                inBlock);

        boolean rare = card == RareFault.CARD;
        assertThat(given).as(form).isEqualTo(answer);
        assertThat(sql.run("SELECT max(fee) FROM " + table)).as(form).isEqualTo(fee);
        assertThat(sql.run(RareFault.reportsOn(table))).as(form).isEqualTo(rare ? "verify" : "");
        assertThat(engine()).as(form).isEqualTo(rare ? "a" : "b");
        sql.releaseDrift();
      }
    }
  }

  @Test
  void aLongWaitLeavesTimeForTheComparison() throws Exception {
    String answer =
        answerBehind(
            "UPDATE @ SET cents = 7",
            "UPDATE @ SET fee = cents * 3 RETURNING fee",
            "SELECT pg_sleep(15)",
            false);

    assertThat(answer).isEqualTo("21");
    assertThat(engine()).isEqualTo("b");
  }

  @Test
  void aWriteThatAFlipSendsToBIsComparedAtItsOwnSnapshot() throws Exception {
    sql.run("ALTER TABLE " + table + " SET ENGINE a");
    sql.run("INSERT INTO " + table + " VALUES (2, " + RareFault.CARD + ", 100)");

    String answer =
        answerBehind(
            "UPDATE @ SET fee = 0 WHERE id = 1",
            "UPDATE @ SET fee = (SELECT sum(cents) FROM @) WHERE id = 1 RETURNING fee",
            "BEGIN; UPDATE @ SET card = 5 WHERE id = 2; COMMIT; ALTER TABLE @ SET ENGINE b",
            false);

    assertThat(answer).isEqualTo("200");
  }
}
