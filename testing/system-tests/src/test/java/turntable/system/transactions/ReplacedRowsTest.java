package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Request;
import turntable.system.simulation.InVirtualTime;

/** A write by key that is seen to wait for a row never changes the one that replaces it. */
@InVirtualTime
class ReplacedRowsTest extends TappedCluster {
  private static final String REPLACE =
      "BEGIN; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 0)";

  /** Ends a transaction that cannot run as a piece. */
  private static final String ONE_BY_ONE = "SHOW search_path; COMMIT";

  private void sendEarly(String write) {
    AtomicInteger early =
        tap("proxy-1")
            .count(message ->
                message instanceof Request request
                    && (request.work() instanceof KeyedWrite
                        || request.work() instanceof Request.RunPiece));
    while (early.get() < 10) {
      one.must(write);
    }
  }

  @ParameterizedTest
  @CsvSource({"v + 1, COMMIT", "5, COMMIT", "v + 1," + ONE_BY_ONE, "5," + ONE_BY_ONE})
  void norDoesOneBehindAnIncrementOfABusyRow(String value, String end) throws SQLException {
    one.must("CREATE TABLE busy (id int PRIMARY KEY, v int)", "INSERT INTO busy VALUES (1, 0)");
    String write =
        "BEGIN; UPDATE busy SET v = v + 1 WHERE id = 1; UPDATE t SET v = %s WHERE id = 1; %s"
            .formatted(value, end);
    sendEarly(write);
    try (Client third = new Client(cluster.connect("proxy-2"), schema)) {
      two.must(REPLACE);
      third.must("BEGIN", "UPDATE busy SET v = v + 1 WHERE id = 1");
      CompletableFuture<String> written = one.start(write);
      two.awaitLockWaitOf(written);
      third.must("COMMIT");
      while (!isListed() && !written.isDone()) {
        Thread.onSpinWait();
      }
      two.must("COMMIT");
      assertThat(written.join()).doesNotStartWith("error");
      assertThat(two.must("SELECT v FROM t WHERE id = 1")).isEqualTo("0");
    }
  }

  private boolean isSoonListed() {
    return IntStream.range(0, 20).anyMatch(_ -> isListed());
  }

  private boolean isListed() {
    return !two.must("SELECT count(*) FROM turntable.lock_waits WHERE table_name = 't'")
        .equals("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT", "BEGIN; %s; " + ONE_BY_ONE})
  void norDoesOneWhoseReadPointIsLate(String form) {
    String write = form.formatted("UPDATE t SET v = 1 WHERE id = 1");
    sendEarly(write);
    two.must(REPLACE);
    Tap.Trap late =
        tap("proxy-1").holdRequest(turntable.catalog.protocol.Request.Heads.class::isInstance);
    CompletableFuture<String> written = one.start(write);
    late.awaitSprung();
    boolean listed = isSoonListed();
    two.must("COMMIT");
    late.open();
    assertThat(written.join()).doesNotStartWith("error");
    assertThat(listed && two.must("SELECT v FROM t WHERE id = 1").equals("1"))
        .as("it was listed as waiting for the old row, and changed the new one")
        .isFalse();
  }

  /** One that was not seen to wait may meet the new row, but never a mix of both. */
  @Test
  void aPieceWhoseReadPointIsLateChangesJustWhatItReports() {
    String write =
        "UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v; UPDATE t SET v = v + 1 WHERE id = 2";
    sendEarly(write);
    two.must("UPDATE t SET v = 100", REPLACE);
    AtomicInteger pieces =
        tap("proxy-1")
            .count(message ->
                message instanceof Request request && request.work() instanceof Request.RunPiece);
    Tap.Trap late =
        tap("proxy-1").holdRequest(turntable.catalog.protocol.Request.Heads.class::isInstance);
    CompletableFuture<String> written = one.start(write);
    late.awaitSprung();
    boolean listed = isSoonListed();
    two.must("COMMIT");
    late.open();
    String missed = " leaves 0, 101";
    assertThat(written.join() + " leaves " + two.must("SELECT v FROM t ORDER BY id"))
        .isIn(listed ? List.of(missed) : List.of(missed, "1 leaves 1, 101"));
    assertThat(pieces).hasPositiveValue();
  }
}
