package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import turntable.catalog.state.Limits;
import turntable.system.EmbeddedCluster;

/** Each way of reading conflicts with a change to what it read, and not with one next to that. */
class SerializableTest extends TwoClients {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE";
  private static final String WRITE = "INSERT INTO notes VALUES (1)";
  private static final String COMMITTED = "0 rows";
  private static final String REFUSED = "error 40001";

  @BeforeEach
  void makeTables() {
    other.must(
        """
        SET lock_timeout = 10000;
        CREATE TABLE t (id int PRIMARY KEY, code varchar(9) UNIQUE, n numeric(9,2), note text);
        INSERT INTO t SELECT g, 'c' || g, g * 10, '' FROM generate_series(1, 5) g;
        CREATE TABLE lines (t int REFERENCES t, k smallint, n int, PRIMARY KEY (t, k));
        INSERT INTO lines VALUES (1, 1, 0), (1, 2, 0), (2, 1, 0);
        CREATE TABLE heap AS SELECT g AS n FROM generate_series(1, 3) g;
        CREATE TABLE notes (n numeric);
        CREATE TABLE once (id serial PRIMARY KEY, key text UNIQUE);
        INSERT INTO once (key) VALUES ('a');
        CREATE VIEW v AS SELECT id AS key, n FROM t;
        CREATE TABLE whole (k int, n int) PARTITION BY LIST (k);
        CREATE TABLE part1 PARTITION OF whole FOR VALUES IN (1);
        CREATE TABLE part2 PARTITION OF whole FOR VALUES IN (2);
        CREATE FUNCTION n_of(x int) RETURNS numeric LANGUAGE plpgsql
          AS 'BEGIN RETURN (SELECT n FROM t WHERE id = x); END';
        CREATE FUNCTION stable_n_of(x int) RETURNS numeric STABLE LANGUAGE sql
          AS 'SELECT n FROM t WHERE id = x'
        """);
  }

  @ParameterizedTest
  @Execution(ExecutionMode.CONCURRENT)
  @CsvFileSource(
      resources = "/transactions/serializable-reads.txt",
      delimiterString = " | ",
      quoteCharacter = '`')
  void aReadConflictsWithWhatChangesItsAnswer(String read, String harmless, String harmful) {
    assertThat(commitAfter(read, harmless, false)).isEqualTo(COMMITTED);
    assertThat(commitAfter(read, harmful, false)).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @Execution(ExecutionMode.CONCURRENT)
  @CsvFileSource(
      resources = "/transactions/serializable-reads.txt",
      delimiterString = " | ",
      quoteCharacter = '`')
  void alsoAfterAnEarlierQueryAndThroughFlips(String read, String harmless, String harmful) {
    String flip = "; ALTER TABLE t SET ENGINE ";
    assertThat(commitAfter(read, harmless + flip + "b", true)).isEqualTo(COMMITTED);
    assertThat(commitAfter(read, harmful + flip + "a", true)).isEqualTo(REFUSED);
  }

  private String commitAfter(String read, String change, boolean queriesFirst) {
    one.must(BEGIN);
    if (queriesFirst) {
      one.must("SELECT 1");
    }
    for (String statement : read.split("; ", -1)) {
      assertThat(one.run(statement)).doesNotMatch("error (?!23).*");
    }
    other.must(change.split("; "));
    one.must(WRITE);
    return one.run("COMMIT");
  }

  @Test
  void oneThatChangesNothingHasItsPlaceAtItsSnapshot() {
    one.must(BEGIN, "SELECT sum(n) FROM t", "SELECT FROM t WHERE id = 1 FOR UPDATE");
    other.must("UPDATE t SET n = 0 WHERE id = 2");
    assertThat(one.must("DELETE FROM t WHERE id = 9", "SELECT sum(n) FROM t")).isEqualTo("150.00");
    assertThat(one.run("COMMIT")).isEqualTo(COMMITTED);
  }

  @Test
  void unlessAnErrorHasShownItANewerRow() {
    one.must(BEGIN, "SELECT count(*) FROM heap", "SAVEPOINT s");
    other.must("INSERT INTO t VALUES (9)");
    assertThat(one.run("INSERT INTO t VALUES (9)")).isEqualTo("error 23505");
    one.must("ROLLBACK TO s");
    assertThat(one.run("COMMIT")).isEqualTo(REFUSED);
  }

  @Test
  void aKeyThatWasSeenFreeAndIsTakenAsksForARetry() {
    one.must(BEGIN, "SELECT FROM t WHERE id = 9");
    other.must("INSERT INTO t VALUES (9)");
    assertThat(one.run("INSERT INTO t VALUES (9)")).isEqualTo(REFUSED);
  }

  @Test
  void copyIsARead() throws Exception {
    Connection connection = EmbeddedCluster.shared().connect("proxy-1");
    try (Client copier = new Client(connection, schema)) {
      copier.must(BEGIN, WRITE);
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY t TO STDOUT", Writer.nullWriter());
      other.must("UPDATE t SET note = 'x' WHERE id = 5");
      assertThat(copier.run("COMMIT")).isEqualTo(REFUSED);
    }
  }

  /** Each reads row 1, and then waits for row 2. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET n = (SELECT n FROM t WHERE id = 1) WHERE id = 2",
        "UPDATE t SET n = n_of(1) WHERE id = 2",
        "WITH u AS (UPDATE t SET n = (SELECT n FROM t WHERE id = 1) WHERE id = 2) INSERT INTO notes VALUES (1)",
        "BEGIN; UPDATE t SET n = s.n FROM t s WHERE s.id = 1 AND t.id = 2; COMMIT",
        "SELECT copy_n()",
        "SELECT set_n(n) FROM t WHERE id = 1",
        "DO 'BEGIN PERFORM copy_n(); END'",
        "CALL commit_and_copy()"
      })
  void theSessionsDefaultHoldsForWhatIsSentAlone(String statement) {
    other.must(
        "CREATE FUNCTION set_n(x numeric) RETURNS void LANGUAGE sql AS 'UPDATE t SET n = x WHERE id = 2'",
        "CREATE FUNCTION copy_n() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM set_n(n_of(1)); END'",
        "CREATE PROCEDURE commit_and_copy() LANGUAGE plpgsql AS 'BEGIN COMMIT; PERFORM copy_n(); END'",
        "BEGIN",
        "SELECT FROM t WHERE id = 2 FOR UPDATE");
    one.must("SET default_transaction_isolation = serializable");
    CompletableFuture<String> answer = one.start(statement);
    other.awaitLockWaitOf(answer);
    other.must("UPDATE t SET n = 11 WHERE id = 1", "COMMIT");
    assertThat(answer.join()).isEqualTo(REFUSED);
    assertThat(one.must(statement, "SELECT n FROM t WHERE id = 2")).isEqualTo("11.00");
  }

  @Test
  void itsOwnSchemaChangesAreNoConflict() {
    one.must(
        BEGIN,
        "CREATE TABLE u AS TABLE t",
        "SELECT FROM u, heap, t WHERE t.id = 1",
        "DROP TABLE heap",
        "ALTER TABLE t ADD late int DEFAULT 1, ALTER code TYPE int USING id",
        "SELECT FROM t WHERE code = 1 AND late = 1",
        "SAVEPOINT s",
        "CREATE TABLE gone (id int PRIMARY KEY)",
        "INSERT INTO gone SELECT count(*) FROM gone",
        "ROLLBACK TO s");
    assertThat(one.run("COMMIT")).isEqualTo(COMMITTED);
  }

  @Test
  void itMayOutlastTheCatalogsMemoryOfKeys() throws SQLException {
    try (Client stale = new Client(EmbeddedCluster.shared().connect("proxy-1"), schema)) {
      one.must(BEGIN, "SELECT n FROM t WHERE id = 1", WRITE);
      stale.must(BEGIN, "SELECT n FROM t WHERE id = 2", WRITE);
      other.must("UPDATE t SET n = 0 WHERE id = 2");
      for (int keys = 0; keys <= Limits.DEFAULT.recentKeys(); keys += 1_000) {
        other.must(
            "INSERT INTO once (id) SELECT g + %d FROM generate_series(2, 1001) g".formatted(keys));
      }
      assertThat(List.of(one.run("COMMIT"), stale.run("COMMIT")))
          .containsExactly(COMMITTED, REFUSED);
    }
  }

  @Test
  void manyRangesAreCheckedAgainstManyRows() {
    String ranges =
        IntStream.range(0, 300)
            .mapToObj(
                i -> "(SELECT n FROM t WHERE id > -%d AND id < -%d)".formatted(3 * i + 2, 3 * i))
            .collect(Collectors.joining(", ", "SELECT ", ""));
    String load =
        "INSERT INTO t SELECT generate_series(10, 20000); INSERT INTO t VALUES (-300), (-302)";
    assertThat(commitAfter(ranges, load, false)).isEqualTo(COMMITTED);
    assertThat(
            commitAfter(ranges, "DELETE FROM t WHERE id > 9; INSERT INTO t VALUES (-301)", false))
        .isEqualTo(REFUSED);
  }

  @Test
  void aConditionMeetsALabelThatItDoesNotKnow() {
    other.must("CREATE TYPE mood AS ENUM ('a', 'c', 'd')", "CREATE TABLE moods (m mood)");
    String read = "SAVEPOINT s; SELECT FROM moods WHERE m < 'c'; ROLLBACK TO s";
    assertThat(commitAfter(read, "INSERT INTO moods VALUES ('d')", false)).isEqualTo(COMMITTED);
    String change = "ALTER TYPE mood ADD VALUE 'e' BEFORE 'c'; INSERT INTO moods VALUES ('e')";
    assertThat(commitAfter(read, change, false)).isEqualTo(REFUSED);
  }

  @Test
  void aStreamOfHarmlessWritesDoesNotStarveIt() {
    other.must(
        "CREATE PROCEDURE churn(x int) LANGUAGE plpgsql AS 'BEGIN WHILE (SELECT count(*) < 30 FROM notes) LOOP"
            + " UPDATE t SET n = n + 1 WHERE id = x; COMMIT; END LOOP; END'");
    List<CompletableFuture<String>> churns =
        IntStream.rangeClosed(2, 5)
            .mapToObj(
                id -> CompletableFuture.supplyAsync(() -> churn(id), Thread::startVirtualThread))
            .toList();
    try {
      for (int i = 0; i < 30; i++) {
        one.must(BEGIN, "SELECT sum(n) FROM t WHERE id < 2", WRITE, "COMMIT");
      }
    } finally {
      other.must("INSERT INTO notes SELECT generate_series(1, 30)");
      churns.forEach(CompletableFuture::join);
    }
  }

  private String churn(int id) {
    try (Client client = new Client(EmbeddedCluster.shared().connect("proxy-2"), schema)) {
      return client.must("CALL churn(" + id + ")");
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }
}
