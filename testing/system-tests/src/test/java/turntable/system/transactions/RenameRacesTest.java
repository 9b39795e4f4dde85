package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.simulation.InVirtualTime;

/** A definition that is made beside a rename never keeps the old name. */
@InVirtualTime
class RenameRacesTest extends TwoClients {
  private static final String SERIAL = "CREATE TABLE @.n (id serial)";
  private static final String VIEW = "CREATE VIEW v AS TABLE @.t";
  private static final String DEFAULT = "ALTER TABLE own ALTER id SET DEFAULT nextval('@.s')";
  private static final String NEW_DEFAULT = "CREATE TABLE n (id int DEFAULT nextval('@.s'))";
  private static final String RENAME = "ALTER SCHEMA @ RENAME TO @_new";

  private String sql(String text) {
    return text.replace("@", schema + "_renamed");
  }

  @BeforeEach
  void create() {
    one.must(
        sql(
            "CREATE SCHEMA @; CREATE SEQUENCE @.s; CREATE TABLE @.t (id int) PARTITION BY LIST (id)"),
        sql("CREATE TABLE @.plain (id int)"),
        "CREATE TABLE own (id int)",
        "CREATE TABLE whole (id int) PARTITION BY LIST (id)");
  }

  @AfterEach
  void drop() {
    one.must(sql("DROP SCHEMA IF EXISTS @, @_new CASCADE"));
  }

  /**
   * A first that keeps the second waiting loses its locks, and then commits only when run again.
   */
  private void commitBoth(String first, String second) {
    one.must("BEGIN", sql(first));
    other.must("BEGIN", "SET LOCAL lock_timeout = 200");
    String answer = other.run(sql(second));
    if (!answer.equals("error 55P03")) {
      assertThat(answer).doesNotStartWith("error");
      one.must("COMMIT");
      other.must("COMMIT");
      return;
    }
    other.must("ROLLBACK", "ALTER TABLE pg_advisory.locks SET ENGINE a FORCE");
    other.must("BEGIN", sql(second));
    String outcome = one.run("COMMIT");
    other.must("COMMIT");
    assertThat(outcome).isEqualTo("error 40001");
    one.must(sql(second.equals(RENAME) ? first.replace("@", "@_new") : first));
  }

  static List<Arguments> definitions() {
    return List.of(
        arguments(SERIAL, "INSERT INTO @_new.n DEFAULT VALUES RETURNING id"),
        arguments("CREATE VIEW v AS TABLE @.plain", "SELECT count(*) + 1 FROM v"),
        arguments(DEFAULT, "INSERT INTO own DEFAULT VALUES RETURNING id"),
        arguments(NEW_DEFAULT, "INSERT INTO n DEFAULT VALUES RETURNING id"),
        arguments(
            "CREATE TABLE @.p PARTITION OF whole DEFAULT",
            "INSERT INTO @_new.p VALUES (1) RETURNING id"));
  }

  @ParameterizedTest
  @MethodSource("definitions")
  void aSchemaIsRenamedFirst(String definition, String use) {
    commitBoth(RENAME, definition);
    assertThat(one.must(sql(use))).isEqualTo("1");
  }

  @ParameterizedTest
  @MethodSource("definitions")
  void aSchemaIsRenamedSecond(String definition, String use) {
    commitBoth(definition, RENAME);
    assertThat(one.must(sql(use))).isEqualTo("1");
  }

  @Test
  void aViewOfAPartitionedTableFollowsAnEarlierRename() {
    commitBoth(RENAME, VIEW);
    assertThat(one.must("SELECT count(*) FROM v")).isEqualTo("0");
  }

  @Test
  void andIsNotStrandedByALaterOne() {
    one.must("BEGIN", sql(VIEW));
    other.must("BEGIN", sql(RENAME));
    one.must("COMMIT");
    other.must("COMMIT");
    assertThat(one.must("SELECT count(*) FROM v")).isEqualTo("0");
  }

  @Test
  void aCopyOfATypeIsNotStranded() {
    one.must(sql("CREATE TYPE @.e AS ENUM ('a')"), "BEGIN", sql("CREATE TABLE n (k @.e)"));
    other.must(sql(RENAME));
    one.must("COMMIT");
    assertThat(other.must(sql("INSERT INTO n VALUES ('a'::@_new.e) RETURNING k"))).isEqualTo("a");
    assertThat(other.must("SELECT pg_typeof(k)::text FROM n")).isEqualTo(sql("@_new.e"));
  }

  @Test
  void aRenamerStoresNothingThroughAnothersNewDefault() {
    one.must(
        sql("CREATE DOMAIN @.d AS numeric(10, 2)"),
        "BEGIN",
        sql("ALTER DOMAIN @.d RENAME TO old; CREATE DOMAIN @.d AS numeric(10, 0)"));
    other.must(sql("CREATE TABLE n (x numeric DEFAULT 1.55::@.d)"));
    assertThat(one.run("INSERT INTO n DEFAULT VALUES")).isEqualTo("error 40001");
    one.must("COMMIT");
    assertThat(other.must("SELECT count(*) FROM n")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMMIT",
        "INSERT INTO n DEFAULT VALUES",
        "ALTER TYPE @.e ADD VALUE 'c'",
        "TABLE v"
      })
  void aLabelThatIsRenamedAndAddedAgainIsRefusedUntilARetry(String next) {
    String change = sql("ALTER TYPE @.e RENAME VALUE 'a' TO 'b'; ALTER TYPE @.e ADD VALUE 'a'");
    one.must(sql("CREATE TYPE @.e AS ENUM ('a')"), "BEGIN", change);
    other.must(sql("CREATE TABLE n (k @.e DEFAULT 'a'); CREATE VIEW v AS SELECT 'a'::@.e"));
    assertThat(one.run(sql(next))).isEqualTo("error 40001");
    one.must("ROLLBACK", "BEGIN", change, sql(next), "COMMIT");
    assertThat(other.must("INSERT INTO n DEFAULT VALUES RETURNING k")).isEqualTo("b");
  }

  @Test
  void aPartitionsIndexKeepsNoOldNameOfAType() {
    one.must(sql("CREATE TYPE @.e AS ENUM ('a')"), "BEGIN", sql(RENAME));
    other.must(
        sql("CREATE TABLE n (m int, k @.e) PARTITION BY LIST (m)"),
        "CREATE TABLE n1 PARTITION OF n DEFAULT",
        "CREATE UNIQUE INDEX ON n (m) WHERE k = 'a'");
    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
    one.must(sql(RENAME), "ALTER TABLE n DETACH PARTITION n1");
  }

  private String afterWaitingFor(String first, String second) {
    one.must("BEGIN", sql(first));
    CompletableFuture<String> answer = other.start(sql(second));
    one.awaitAnyLockWaitOf(answer, sql(second));
    one.must("COMMIT");
    return answer.join();
  }

  @ParameterizedTest
  @CsvSource({"ALTER SEQUENCE @.s RENAME TO r, 0 rows", "DROP SEQUENCE @.s, error 2BP01"})
  void aSequenceChangesAfterItsNewDefault(String change, String answer) {
    assertThat(afterWaitingFor(DEFAULT, change)).isEqualTo(answer);
    assertThat(other.must("INSERT INTO own DEFAULT VALUES RETURNING id")).isEqualTo("1");
  }

  @Test
  void aDefaultThatComesBackIsNewAgain() {
    one.must(sql(DEFAULT), "ALTER TABLE own ALTER id DROP DEFAULT");
    assertThat(afterWaitingFor(DEFAULT, "ALTER SEQUENCE @.s RENAME TO r")).isEqualTo("0 rows");
    assertThat(other.must("INSERT INTO own DEFAULT VALUES RETURNING id")).isEqualTo("1");
  }

  @Test
  void aGrantOnTheSchemaStopsNothing() {
    one.must("BEGIN", sql(SERIAL));
    other.must(sql("GRANT USAGE ON SCHEMA @ TO PUBLIC"));
    one.must("COMMIT");
    assertThat(other.must(sql("INSERT INTO @.n DEFAULT VALUES RETURNING id"))).isEqualTo("1");
  }
}
