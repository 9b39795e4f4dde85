package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One session sets or alters a sequence while another draws from it. */
class SequencesTest extends TwoClients {
  private static final String ON_ENGINE = "INSERT INTO t (v) VALUES (0), (0) RETURNING id";
  private static final String ON_PROXY = "SELECT nextval('t_id_seq') FROM generate_series(1, 2)";

  @BeforeEach
  void fill() {
    other.must(
        "CREATE TABLE t (id serial, v int)", "INSERT INTO t (v) SELECT generate_series(1, 10)");
  }

  @Test
  void setvalTakesEffectAtOnceAndForGood() {
    one.must("BEGIN", "SELECT setval('t_id_seq', 2)");
    assertThat(other.must(ON_ENGINE)).isEqualTo("3, 4");
    one.must("ROLLBACK");
    assertThat(one.must(ON_PROXY)).isEqualTo("5, 6");
  }

  @ParameterizedTest
  @CsvSource({
    "COMMIT, true, '8, 13'",
    "COMMIT, false, '8, 13'",
    "ROLLBACK, true, '11, 12'",
    "ROLLBACK TO s, false, '11, 12'"
  })
  void othersWaitForAnAlteration(String end, boolean onEngine, String values) {
    one.must("BEGIN", "SAVEPOINT s", "ALTER SEQUENCE t_id_seq RESTART 3 INCREMENT 5");
    assertThat(one.must("INSERT INTO t (v) VALUES (0) RETURNING id")).isEqualTo("3");
    assertThat(other.must("SELECT last_value FROM t_id_seq")).isEqualTo("10");
    CompletableFuture<String> draw = other.start(onEngine ? ON_ENGINE : ON_PROXY);
    assertThatThrownBy(() -> draw.get(150, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    one.must(end);
    assertThat(draw.join()).isEqualTo(values);
  }

  @Test
  void aSecondAlterationBuildsOnTheFirst() {
    one.must("BEGIN", "ALTER SEQUENCE t_id_seq INCREMENT 5");
    other.must("BEGIN");
    CompletableFuture<String> restart = other.start("ALTER SEQUENCE t_id_seq RESTART 20");
    assertThatThrownBy(() -> restart.get(150, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    one.must("COMMIT");
    restart.join();
    assertThat(other.must("COMMIT", ON_PROXY)).isEqualTo("20, 25");
  }

  @Test
  void theWaitEndsAtTheLockTimeoutOrWithTheClient() throws SQLException {
    one.must("BEGIN", "ALTER SEQUENCE t_id_seq RESTART");
    other.must("SET lock_timeout = 20");
    assertThat(other.run(ON_ENGINE)).isEqualTo("error 55P03");
    assertThat(other.run("SELECT setval('t_id_seq', 1)")).isEqualTo("error 55P03");
    one.vanish();
    assertThat(other.must("RESET lock_timeout", ON_ENGINE)).isEqualTo("11, 12");
  }
}
