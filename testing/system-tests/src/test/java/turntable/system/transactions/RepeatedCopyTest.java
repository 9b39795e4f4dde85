package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.system.simulation.InVirtualTime;

/** A load that the proxy computes cannot start again once it has read past its first chunk. */
@InVirtualTime
class RepeatedCopyTest extends TappedCluster {
  private static final List<String> ENGINE_A = List.of("engine-a-1", "engine-a-2");
  private static final int ROWS = 1_000;

  private static boolean asks(Object message, Class<? extends Request.Work> work) {
    return message instanceof Request request && work.isInstance(request.work());
  }

  @Test
  void aNewWriterThatSendsItsFirstLotBackCostsItNoRows() throws SQLException {
    two.must(
        "ALTER TABLE t ADD note text",
        "CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
        "CREATE TRIGGER nothing AFTER INSERT ON t EXECUTE FUNCTION nothing()");
    Tap proxy = tap("proxy-1");
    try (Connection loader = cluster.connect("proxy-1")) {
      Tap.Trap first = proxy.holdRequest(message -> asks(message, Request.Write.class));
      CompletableFuture<String> load =
          CompletableFuture.supplyAsync(() -> load(loader), Thread::startVirtualThread);
      first.awaitSprung();
      AtomicInteger reclaims = proxy.count(message -> asks(message, Request.Reclaim.class));
      Tap.Trap again =
          proxy.holdRequest(message -> reclaims.get() > 0 && asks(message, Request.Write.class));
      two.must("UPDATE t SET v = 1 WHERE id = 2");
      ENGINE_A.forEach(cluster::stop);
      ENGINE_A.forEach(cluster::start);
      List<AtomicInteger> sentBack =
          ENGINE_A.stream()
              .map(node ->
                  tap(node).countServed((_, reply) -> reply instanceof Reply.TableWasLocked))
              .toList();
      first.refuse();
      again.awaitSprung();
      // The new writer cannot tell this lock from one that kept the load off its table.
      two.must("BEGIN", "SELECT id FROM t WHERE id = 1 FOR UPDATE", "COMMIT");
      again.open();
      String answer = load.join();
      assertThat(sentBack).as(answer).anyMatch(count -> count.get() > 0);
      assertThat(answer + ": " + two.must("SELECT count(note) FROM t"))
          .isIn("40001: 0", ROWS + " rows: " + ROWS);
      if (answer.equals("40001")) {
        assertThat(load(loader)).isEqualTo(ROWS + " rows");
      }
    }
  }

  /** With three bytes for each letter, the first lot is longer than the first chunk. */
  private String load(Connection loader) {
    String rows =
        IntStream.range(10, 10 + ROWS)
            .mapToObj(id -> id + "\t0\t" + "€".repeat(1_000) + "\n")
            .collect(Collectors.joining());
    try {
      return loader
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY " + schema + ".t FROM STDIN", new StringReader(rows))
          + " rows";
    } catch (SQLException error) {
      return error.getSQLState();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
