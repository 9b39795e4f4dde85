package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.engineapi.Partnership;
import turntable.system.simulation.InVirtualTime;

/** What a row's next holder does ahead of its turn, or ahead of its read point. */
@InVirtualTime
class BusyRowsTest extends TappedCluster {
  private static final String ADD = "UPDATE t SET v = v + 1 WHERE id = 1";
  private static final String OTHER = "UPDATE other SET v = v + 1 WHERE id = 1";
  private static final String BRIEFLY = "SELECT pg_sleep(0.005)";

  private void createOther() {
    one.must(
        "CREATE TABLE other (id int PRIMARY KEY, v int)",
        "INSERT INTO other VALUES (1, 0)",
        "ALTER TABLE other SET ENGINE b");
  }

  /** The piece would be waiting for its first row in PostgreSQL, and so hold nothing. */
  @Test
  void aPieceThatAskedAheadGivesItsPartnersRowToOneThatItWaitsFor() throws SQLException {
    createOther();
    IntStream.range(0, 9).forEach(_ -> two.must(ADD + ";" + OTHER));
    try (Client rival = new Client(cluster.connect("proxy-1"), schema);
        Client lone = new Client(cluster.connect("proxy-2"), schema)) {
      one.must("BEGIN", ADD);
      rival.must("BEGIN", "UPDATE t SET v = v + 1 WHERE id = 2");
      CompletableFuture<String> both = lone.start("UPDATE t SET v = v + 1 WHERE id IN (1, 2)");
      one.awaitLockWaitOf(both);
      CompletableFuture<String> piece = two.start(ADD + ";" + OTHER);
      one.must("SELECT pg_sleep(0.02)");
      var turns =
          Stream.of("engine-a-1", "engine-a-2")
              .map(node -> tap(node).count(Partnership.Turn.class::isInstance))
              .toList();
      one.must("COMMIT", BRIEFLY);
      assertThat(turns.stream().mapToInt(AtomicInteger::get).sum()).isOne();

      rival.must("SET statement_timeout = 500", OTHER);
      assertThat(piece).isNotDone();
      rival.must("COMMIT");
      assertThat(both.join()).isEqualTo("2 rows");
      assertThat(piece.join()).isEqualTo("1 rows");
    }
    assertThat(one.must("SELECT t.v || ' ' || other.v FROM t JOIN other USING (id)"))
        .isEqualTo("12 11");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN NEW",
        "RETURN NULL",
        "RAISE NOTICE 'found %', OLD.v; RETURN NEW",
        "RAISE EXCEPTION 'found %', OLD.v",
        "PERFORM setval('told', OLD.v); RETURN NEW",
        "NEW.v := nextval('told'); RETURN NEW",
        "PERFORM pg_terminate_backend(current_setting('test.rival')::int); RETURN NEW"
      })
  void aTriggerTellsNothingOfACommitThatCameAfterALostLock(String action) throws SQLException {
    createOther();
    one.must(
        "CREATE SEQUENCE told",
        "CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; END $$"
            .formatted(action),
        "CREATE TRIGGER tell BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.v = 7) EXECUTE FUNCTION tell()");
    try (Client rival = new Client(cluster.connect("proxy-1"), schema);
        Connection connection = cluster.connect("proxy-2");
        Statement waiter = connection.createStatement()) {
      waiter.execute("SET search_path = " + schema);
      waiter.execute("SET test.rival = " + rival.must("SELECT pg_backend_pid()"));
      one.must("BEGIN", "UPDATE t SET v = 7 WHERE id = 1");
      waiter.execute("BEGIN");
      waiter.execute(OTHER);
      waiter.execute("UPDATE t SET v = 1 WHERE id = 2");
      CompletableFuture<SQLException> failure =
          CompletableFuture.supplyAsync(
              () -> catchThrowableOfType(SQLException.class, () -> waiter.execute(ADD)),
              Thread::startVirtualThread);
      one.must("SELECT pg_sleep(0.02)");
      rival.must("ALTER TABLE other SET ENGINE a FORCE", OTHER);
      one.must("COMMIT");

      assertThat(failure.join().getSQLState()).isEqualTo("40001");
      assertThat((Object) waiter.getWarnings()).isNull();
      assertThat(rival.must("SELECT nextval('told')")).isEqualTo("1");
    }
  }
}
