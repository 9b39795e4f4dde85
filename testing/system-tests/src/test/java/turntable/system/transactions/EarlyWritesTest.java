package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Request;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** A keyed write does not wait for its read point, so its proxy may have missed a change. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@InVirtualTime
class EarlyWritesTest {
  private static final String WRITE = "UPDATE t SET v = 5 WHERE id = 1";

  /** On a busy machine an early write may be wasted, and then its statement sits some out. */
  private static final int MAX_TRIES = 100;

  /** For each write that the first proxy has sent, whether it was early. */
  private final List<Boolean> sent = new CopyOnWriteArrayList<>();

  private EmbeddedCluster cluster;
  private int stories;

  @BeforeAll
  void start(@TempDir Path root) {
    cluster =
        new EmbeddedCluster(
            root,
            (name, network) -> {
              Tap tap = new Tap(network);
              tap.holdRequest(message ->
                  name.equals("proxy-1")
                      && message instanceof Request request
                      && request.work() instanceof Request.Write write
                      && !sent.add(write instanceof KeyedWrite));
              return tap;
            });
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  /**
   * A role writes the table of its second schema, by a group's right. Each @ makes a name its own.
   */
  private final class Story implements AutoCloseable {
    private final String number = "_" + ++stories;
    private final boolean inTransaction;
    private final String write;
    private final Client writer = new Client(cluster.connect("proxy-1"));
    private final Client other = new Client(cluster.connect("proxy-2"));

    Story(boolean inTransaction, String write) throws SQLException {
      this.write = write;
      this.inTransaction = inTransaction;
      change(
          """
          CREATE ROLE team@; CREATE ROLE app@ IN ROLE team@;
          CREATE SCHEMA closed@; CREATE SCHEMA one@; CREATE SCHEMA two@;
          CREATE TABLE closed@.t (id int PRIMARY KEY, v int);
          CREATE TABLE two@.t (id int PRIMARY KEY, v int); INSERT INTO two@.t VALUES (1, 1);
          GRANT USAGE ON SCHEMA one@, two@ TO team@; GRANT ALL ON two@.t, closed@.t TO team@
          """);
      writer.must(
          "SET ROLE app@; SET search_path = none@, closed@, one@, two@".replace("@", number));
    }

    void change(String sql) {
      other.must(sql.replace("@", number));
    }

    String write() {
      if (inTransaction) {
        writer.must("BEGIN");
      }
      sent.clear();
      String answer = writer.run(write);
      if (inTransaction) {
        writer.must("COMMIT");
      }
      return answer;
    }

    void writeUntilEarly(Runnable beforeEach) {
      for (int i = 0; i < MAX_TRIES; i++) {
        beforeEach.run();
        assertThat(write()).isEqualTo("1 rows");
        if (sent.equals(List.of(true))) {
          return;
        }
      }
      throw new AssertionError("no early write went through");
    }

    @Override
    public void close() throws SQLException {
      writer.close();
      other.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void othersDefinitionsDoNotStopIt(boolean inTransaction) throws SQLException {
    try (Story story = new Story(inTransaction, WRITE)) {
      story.writeUntilEarly(() ->
          story.change(
              "DROP TABLE IF EXISTS t, two@.u; CREATE TEMP TABLE t (); CREATE TABLE two@.u ()"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          error 42501 | REVOKE UPDATE ON two@.t FROM team@
          error 42P01 | REVOKE team@ FROM app@
          error 42P01 | REVOKE USAGE ON SCHEMA two@ FROM team@
          error 42P01 | ALTER SCHEMA two@ RENAME TO gone@
          error 42P01 | ALTER TABLE two@.t RENAME TO gone
          error 42501 | CREATE TABLE one@.t (LIKE two@.t)
          0 rows      | GRANT USAGE ON SCHEMA closed@ TO team@
          0 rows      | CREATE SCHEMA none@ AUTHORIZATION app@; ALTER TABLE closed@.t SET SCHEMA none@
          error 23514 | UPDATE two@.t SET v = 1; ALTER TABLE two@.t ADD CHECK (v <> 5)
          error 23503 | UPDATE two@.t SET v = NULL; ALTER TABLE two@.t ADD FOREIGN KEY (v) REFERENCES closed@.t
          """)
  void obeysAChangeToWhatItUsed(String answer, String change) throws SQLException {
    for (boolean inTransaction : List.of(false, true)) {
      try (Story story = new Story(inTransaction, WRITE)) {
        story.writeUntilEarly(() -> {});
        story.change(change);
        assertThat(story.write()).isEqualTo(answer);
      }
    }
  }

  /** After other tables like its own, a write runs in a batch under the plan that they share. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1 | CREATE TABLE one@.t (LIKE two@.t); GRANT ALL ON one@.t TO team@
          7 | CREATE FUNCTION one@.abs(int) RETURNS int LANGUAGE sql AS 'SELECT 7'
          """)
  void aSharedPlanObeysANewNameToo(String stored, String change) throws SQLException {
    String write = "INSERT INTO t VALUES (%d, abs(1))";
    try (Story story = new Story(false, WRITE)) {
      story.writer.must("SET search_path = one@, two@, pg_catalog".replace("@", story.number));
      story.change(
          "CREATE TABLE two@.u (LIKE two@.t INCLUDING ALL); GRANT ALL ON two@.u TO team@;"
              + "CREATE TABLE two@.w (LIKE two@.t INCLUDING ALL); GRANT ALL ON two@.w TO team@");
      for (int id = 2; id < 12; id++) {
        for (String table : id < 6 ? List.of("u", "w") : List.of("t")) {
          story.writer.must(write.formatted(id).replace(" t ", " " + table + " "));
        }
      }
      story.change(change);
      story.writer.must(write.formatted(99));
      assertThat(story.writer.run("SELECT v FROM t WHERE id = 99")).isEqualTo(stored);
    }
  }

  /** The proxy computes these values, and looks up what they name only then. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          error 42501 | currval('o_i_seq')               | REVOKE ALL ON two@.o_i_seq FROM team@
          error 55000 | lastval()                        | DROP TABLE two@.o
          error 42P01 | 'o'::regclass                    | DROP TABLE two@.o
          error 42703 | pg_get_serial_sequence('o', 'i') | ALTER TABLE two@.o RENAME i TO j
          """)
  void obeysAChangeToWhatAFunctionNames(String answer, String value, String change)
      throws SQLException {
    for (boolean inTransaction : List.of(false, true)) {
      try (Story story =
          new Story(inTransaction, "UPDATE t SET v = length(" + value + "::text) WHERE id = 1")) {
        story.change("CREATE TABLE two@.o (i serial); GRANT ALL ON two@.o_i_seq TO team@");
        story.writer.must("SELECT nextval('o_i_seq')");
        story.writeUntilEarly(() -> {});
        story.change(change);
        assertThat(story.write()).isEqualTo(answer);
      }
    }
  }
}
