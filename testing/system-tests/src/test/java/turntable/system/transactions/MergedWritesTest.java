package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Upserts and MERGEs that are large enough to be merged with their table a chunk at a time. The
 * table has the even ids up to 80,000, and the source s has every id up to 70,000.
 */
class MergedWritesTest extends TwoClients {
  private static final String UPSERT = "INSERT INTO t SELECT g, 1 FROM s ON CONFLICT (id) ";
  private static final String ADDING = "DO UPDATE SET v = t.v + excluded.v";
  private static final String MERGE =
      "MERGE INTO t USING s ON id = g WHEN MATCHED AND id % 4 = 0 THEN DELETE"
          + " WHEN MATCHED THEN UPDATE SET v = v + 1 WHEN NOT MATCHED THEN INSERT VALUES (g, 1)";
  private static final String TOTALS = "SELECT count(*), sum(v) FROM t";

  private void create(String ids) {
    other.must(
        "CREATE TABLE t (id int PRIMARY KEY, v int NOT NULL CHECK (v < 1000000))",
        "INSERT INTO t SELECT generate_series(2, 80000, 2), 10",
        "CREATE VIEW s AS SELECT " + ids + " AS g FROM generate_series(1, 70000) n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "n;" + UPSERT + ADDING + "; 70000 rows; 75000|470000",
        "n * 7919 % 70000 + 1;" + UPSERT + ADDING + " WHERE t.id % 4 = 0; 52500 rows; 75000|452500",
        "n;" + UPSERT + "DO UPDATE SET id = t.id + t.id / 70000 * 30000; 70000 rows; 75000|435000",
        "n % 60000 + 1;" + UPSERT + "DO NOTHING; 30000 rows; 70000|430000",
        "least(n, 69999);" + UPSERT + "DO NOTHING; 35000 rows; 75000|435000",
        "least(n, 69998);" + UPSERT + ADDING + "; error 21000; 40000|400000",
        "n % 69999;" + UPSERT + ADDING + "; error 21000; 40000|400000",
        "least(n, 69998);" + UPSERT + ADDING + " WHERE false; 34999 rows; 74999|434999",
        "n;"
            + UPSERT
            + "DO UPDATE SET v = 20 * t.id + 1 / (50002 - t.id); error 23514; 40000|400000",
        "n * 7919 % 70000 + 1;" + MERGE + "; 70000 rows; 57500|277500",
        "least(n, 69996);" + MERGE + "; error 21000; 40000|400000",
        "CASE n WHEN 70000 THEN 2 ELSE n END;" + MERGE + "; error 21000; 40000|400000",
        "n % 69999;" + MERGE + "; error 23505; 40000|400000",
      })
  void theOutcomeIsThatOfOneRowAfterAnother(
      String ids, String write, String answer, String totals) {
    create(ids);
    assertThat(one.run(write)).isEqualTo(answer);
    assertThat(other.must(TOTALS)).isEqualTo(totals);
  }

  @ParameterizedTest
  @ValueSource(strings = {UPSERT + ADDING + " WHERE t.id % 4 = 0", MERGE})
  void itsRowsStayLockedThroughFlips(String write) {
    create("n");
    other.must("SET lock_timeout = 30", "DELETE FROM t WHERE id = 8");
    one.must("BEGIN", "INSERT INTO t VALUES (8, 0)", write);
    for (String engine : List.of("a", "b")) {
      other.must("ALTER TABLE t SET ENGINE " + engine, "UPDATE t SET v = 0 WHERE id = 70002");
      other.must("SELECT FROM t WHERE id = 69998 FOR KEY SHARE");
      for (int id : new int[] {8, 69_997, 69_998, 70_000}) {
        assertThat(other.run("INSERT INTO t VALUES (" + id + ", 0) ON CONFLICT (id) " + ADDING))
            .as("id %d on %s", id, engine)
            .isEqualTo("error 55P03");
      }
    }
  }

  /** The rival's first row is locked when the write comes to it. Its second has been committed. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        UPSERT + ADDING + "; UPDATE t SET v = 100 WHERE id = 2 * %d; 75000|470180",
        UPSERT + ADDING + "; INSERT INTO t VALUES (2 * %d + 1, 100); 75000|470200",
        UPSERT + ADDING + " WHERE t.v = 0; UPDATE t SET v = 0 WHERE id = 2 * %d; 75000|434982",
        UPSERT + "DO NOTHING; DELETE FROM t WHERE id = 2 * %d; 75000|434982",
        MERGE + "; UPDATE t SET v = 100 WHERE id = 2 * %d; 57500|277680",
      })
  void itWaitsAtARivalsRowAndThenSeesAllItsChanges(String write, String rival, String totals) {
    create("n");
    other.must("BEGIN", rival.formatted(1));
    CompletableFuture<String> waiting = one.start(write);
    awaitLockWaitOf(waiting);
    other.must(rival.formatted(34_001), "COMMIT");
    assertThat(waiting.join()).endsWith("rows");
    assertThat(other.must(TOTALS)).isEqualTo(totals);
  }
}
