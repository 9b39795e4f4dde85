package turntable.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.indexes.InterceptingTransport;
import turntable.system.simulation.InVirtualTime;
import turntable.system.transactions.Client;

/** Reads that an engine is slow to get to wait in their proxy, and hold up only their like. */
@InVirtualTime
class CrowdOfReadsTest {
  private static final int CROWD = 300;

  /** Each of two nodes has its places, and may be sent a proxy's fill before any read is slow. */
  private static final int MOST_SENT = 2 * (64 + 48);

  private static final String REPORT = "SELECT sum(n) FROM t";

  private volatile CompletableFuture<Boolean> engineFree = new CompletableFuture<>();
  private final AtomicInteger held = new AtomicInteger();
  private final AtomicInteger heldAlone = new AtomicInteger();
  private final List<Client> clients = new ArrayList<>();
  private volatile boolean holding;

  private Transport slowed(Transport network) {
    return new InterceptingTransport(network) {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, Method<Q, R> method, Q request, Deadline deadline) {
        int reads =
            switch (request) {
              case ReadBatch batch -> batch.reads().size();
              case Request run when run.terms().session() != 0 -> 1;
              default -> 0;
            };
        if (holding && reads > 0) {
          held.addAndGet(reads);
          heldAlone.addAndGet(request instanceof Request ? 1 : 0);
          return engineFree.thenCompose(_ -> network.call(to, method, request, deadline));
        }
        return network.call(to, method, request, deadline);
      }
    };
  }

  @Test
  void partOfACrowdIsKeptBackAndThenAnswered(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(
            root, (name, network) -> name.equals("proxy-1") ? slowed(network) : network)) {
      for (int i = 0; i < CROWD; i++) {
        connect(cluster);
      }
      Client other = connect(cluster);
      other.must("CREATE TABLE t (n int)", "INSERT INTO t VALUES (3), (4)", REPORT);

      holding = true;
      List<CompletableFuture<String>> answers =
          clients.subList(0, CROWD).stream().map(client -> client.start(REPORT)).toList();
      Thread.sleep(1_500);
      holding = false;
      assertThat(held).hasValueBetween(1, MOST_SENT);
      assertThat(other.must("SELECT max(n) FROM t")).isEqualTo("4");

      engineFree.complete(true);
      assertThat(answers).map(CompletableFuture::join).containsOnly("7");
      for (Client client : clients) {
        client.close();
      }
    }
  }

  @Test
  void aCrowdThatWaitsStaysInBatches(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(
            root, (name, network) -> name.equals("proxy-1") ? slowed(network) : network)) {
      connect(cluster).must("CREATE TABLE t (n int)", "INSERT INTO t VALUES (3), (4)");
      for (int i = 1; i < CROWD; i++) {
        connect(cluster).must(REPORT);
      }
      holding = true;
      // The first crowd spills over to the other node, which has yet to be sent the plan.
      holdUpACrowd();
      held.set(0);
      heldAlone.set(0);
      holdUpACrowd();
      assertThat(held).hasValueGreaterThanOrEqualTo(CROWD);
      assertThat(heldAlone).hasValue(0);
      for (Client client : clients) {
        client.close();
      }
    }
  }

  private void holdUpACrowd() throws InterruptedException {
    engineFree = new CompletableFuture<>();
    List<CompletableFuture<String>> answers = new ArrayList<>();
    for (Client client : clients) {
      answers.add(client.start(REPORT));
      Thread.sleep(2);
    }
    assertThat(held).as("the others wait in the proxy").hasValueLessThan(CROWD);
    engineFree.complete(true);
    assertThat(answers).map(CompletableFuture::join).containsOnly("7");
  }

  private Client connect(EmbeddedCluster cluster) throws SQLException {
    clients.add(new Client(cluster.connect("proxy-1")));
    clients.getLast().must("SET turntable.result_cache = off");
    return clients.getLast();
  }
}
