package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Where nothing is rolled back, PostgreSQL skips no serial value. The older of a piece's tables
 * leads, so by its choice of a table a test has the partner draw, the leader, or the only writer.
 */
class PieceSerialsTest extends TappedCluster {
  @BeforeEach
  void createTables() {
    one.must(
        "CREATE TABLE entries (id serial PRIMARY KEY, v int CHECK (v >= 0))",
        "CREATE TABLE later (id int PRIMARY KEY, v int)",
        "INSERT INTO t VALUES (0, 0)",
        "INSERT INTO entries VALUES (0, 0)",
        "INSERT INTO later VALUES (0, 0)",
        "ALTER TABLE entries SET ENGINE b");
  }

  private static String payment(String table, int amount) {
    return "UPDATE %s SET v = v + 1 WHERE id = 0; INSERT INTO entries (v) VALUES (%d) RETURNING id"
        .formatted(table, amount);
  }

  /** The flip comes between the piece's run and its commit. */
  private void payThroughAFlip(String table) {
    Tap.Trap answers = holdAnswersOfPiece();
    CompletableFuture<String> payment = two.start(payment(table, 1));
    answers.awaitSprung();
    one.must("ALTER TABLE entries SET ENGINE a");
    answers.open();
    payment.join();
  }

  private String ids() {
    return one.must("SELECT string_agg(id::text, ' ' ORDER BY id) FROM entries WHERE id > 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "later", "entries"})
  void aFlipSkipsNone(String table) {
    two.must(payment(table, 1));
    payThroughAFlip(table);
    assertThat(ids()).isEqualTo("1 2");
  }

  @Test
  @ExpectedToFail(value = "serial-gaps", withExceptions = AssertionError.class)
  void norIfOthersUseTheSequence() {
    two.must(payment("entries", 1), "SELECT nextval('entries_id_seq')", payment("entries", 1));
    payThroughAFlip("entries");
    assertThat(ids()).isEqualTo("1 3 4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "later", "entries"})
  void aFailedPieceUsesItsValueAndOthersDrawsAreSeen(String table) {
    two.must(payment(table, 1), payment(table, 1));
    assertThat(two.start(payment(table, -1)).join()).contains("23514");
    two.must(payment(table, 1));
    assertThat(one.must("SELECT nextval('entries_id_seq')")).isEqualTo("5");
    two.must(payment(table, 1));
    one.must("SELECT setval('entries_id_seq', 20)");
    two.must(payment(table, 1));
    assertThat(two.must("SELECT lastval()")).isEqualTo("21");
    assertThat(ids()).isEqualTo("1 2 4 6 21");
  }
}
