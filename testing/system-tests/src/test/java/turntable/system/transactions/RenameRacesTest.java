package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Of a rename and a definition that has the old name in it, only the first commits. */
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
        "CREATE TABLE own (id int)");
  }

  @AfterEach
  void drop() {
    one.must(sql("DROP SCHEMA IF EXISTS @, @_new CASCADE"));
  }

  private void secondIsRefused(String first, String second) {
    one.must("BEGIN", sql(first));
    other.must("BEGIN", sql(second));
    one.must("COMMIT");
    assertThat(other.run("COMMIT")).isEqualTo("error 40001");
  }

  @ParameterizedTest
  @ValueSource(strings = {SERIAL, VIEW, DEFAULT, NEW_DEFAULT})
  void aSchemaIsRenamedFirst(String definition) {
    secondIsRefused(RENAME, definition);
  }

  @ParameterizedTest
  @ValueSource(strings = {SERIAL, VIEW, DEFAULT, NEW_DEFAULT})
  void aSchemaIsRenamedSecond(String definition) {
    secondIsRefused(definition, RENAME);
  }

  @Test
  void aPartitionIsMadeInTheSchema() {
    one.must("CREATE TABLE whole (id int) PARTITION BY LIST (id)");
    secondIsRefused("CREATE TABLE @.p PARTITION OF whole DEFAULT", RENAME);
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
  @ExpectedToFail("rename-beside-definition")
  void aViewFollowsASchemaThatWasRenamedBeforeItsCommit() {
    one.must("BEGIN", sql(VIEW));
    other.must(sql(RENAME));
    assertThat(one.run("COMMIT")).doesNotStartWith("error");
    assertThat(one.must("SELECT count(*) FROM v")).isEqualTo("0");
  }

  @Test
  void aGrantOnTheSchemaStopsNothing() {
    one.must("BEGIN", sql(SERIAL));
    other.must(sql("GRANT USAGE ON SCHEMA @ TO PUBLIC"));
    one.must("COMMIT");
    assertThat(other.must(sql("INSERT INTO @.n DEFAULT VALUES RETURNING id"))).isEqualTo("1");
  }
}
