package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.ForwardingTransport;
import turntable.system.simulation.InVirtualTime;

/** An engine node's planned stop loses no lock, though its peer is the last to hear of it. */
@InVirtualTime
class LeavingNodeTest {
  private static final List<String> TABLES = IntStream.range(0, 32).mapToObj(i -> "t" + i).toList();

  private volatile Duration lag = Duration.ZERO;

  /** Keeps each new fleet from a node's heartbeats, and behind a relay from its questions too. */
  private final class LateNews extends ForwardingTransport {
    private final boolean behindRelay;
    private volatile @Nullable Deadline due;

    LateNews(Transport network, boolean behindRelay) {
      super(network);
      this.behindRelay = behindRelay;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      CompletableFuture<R> reply = super.call(to, method, request, deadline);
      return request instanceof Request.Heartbeat beat && (behindRelay || beat.own() != null)
          ? reply.thenApply(each ->
              each instanceof Reply.Alive alive && alive.update() != null
                  ? (R) delay(alive, beat.own() != null)
                  : each)
          : reply;
    }

    private Reply delay(Reply.Alive alive, boolean isKept) {
      Deadline until = due == null ? Deadline.after(lag) : due;
      boolean tells = until.passed();
      due = tells && isKept ? null : until;
      return tells
          ? alive
          : new Reply.Alive(null, alive.nextHeartbeatMillis(), alive.edition(), alive.sighting());
    }
  }

  @ParameterizedTest
  @CsvSource({"5000, false", "250, true"})
  void noRivalPassesAnOpenTransaction(int lagMillis, boolean behindRelay, @TempDir Path root)
      throws Exception {
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(
                root,
                (name, network) ->
                    name.equals("engine-a-2") ? new LateNews(network, behindRelay) : network);
        Client holder = new Client(cluster.connect("proxy-1"));
        Client rival = new Client(cluster.connect("proxy-2"))) {
      // Until then a new node asks its peers about every table.
      Thread.sleep(2_000);
      for (String table : TABLES) {
        holder.must("CREATE TABLE " + table + " AS SELECT 0 AS v");
      }
      holder.must("BEGIN");
      TABLES.forEach(table -> holder.must("UPDATE " + table + " SET v = 1"));

      lag = Duration.ofMillis(lagMillis);
      CompletableFuture<Void> left =
          CompletableFuture.runAsync(() -> cluster.leave("engine-a-1"), Thread::startVirtualThread);
      while (!left.isDone()) {
        assertThat(TABLES.stream().map(table -> tryToLock(table, rival)))
            .containsOnly("error 55P03");
      }
      left.join();
      assertThat(TABLES.stream().map(table -> tryToLock(table, rival))).containsOnly("error 55P03");
      holder.must("COMMIT");
    }
  }

  private static String tryToLock(String table, Client client) {
    return client.run("SELECT v FROM " + table + " FOR UPDATE NOWAIT");
  }
}
