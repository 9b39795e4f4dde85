package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.protocol.FleetUpdate;
import turntable.catalog.protocol.Reply;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** A node that stops limping gets its tables back with their locks, whoever hears of it first. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
@InVirtualTime
class EndOfLimpTest {
  private static final String LIMPER = "engine-a-1";
  private static final List<String> NODES = List.of(LIMPER, "engine-a-2", "proxy-1", "proxy-2");
  private static final int TABLES = 12;

  private final Map<String, News> news = new ConcurrentHashMap<>();
  private EmbeddedCluster cluster;
  private int round;

  /** Gives one node the fleet of the round that it has heard of. In odd rounds a node limps. */
  private static final class News implements Transport {
    private record Told(int round, CompletableFuture<Void> heard) {}

    private final Transport network;
    private volatile Told told = new Told(0, new CompletableFuture<>());
    private volatile Told given = told;

    News(Transport network) {
      this.network = network;
    }

    CompletableFuture<Void> tell(int round) {
      told = new Told(round, new CompletableFuture<>());
      return told.heard();
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      CompletableFuture<R> reply = network.call(to, method, request, deadline);
      return request instanceof turntable.catalog.protocol.Request.Heartbeat
          ? reply.thenApply(each -> each instanceof Reply.Alive alive ? (R) edit(alive) : each)
          : reply;
    }

    /** The leader knows no such version, so it always sends the whole fleet. */
    private Reply edit(Reply.Alive alive) {
      FleetUpdate real = alive.update();
      given.heard().complete(null);
      given = told;
      return real == null
          ? alive
          : new Reply.Alive(
              new FleetUpdate(
                  real.version() + 1_000L * (given.round() + 1),
                  real.complete(),
                  real.joined(),
                  real.left(),
                  given.round() % 2 == 1 ? List.of(LIMPER) : List.of(),
                  Map.of(),
                  real.homes()),
              alive.nextHeartbeatMillis(),
              alive.edition(),
              alive.sighting());
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      network.send(to, method, request);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      network.serve(method, handler);
    }
  }

  @BeforeAll
  void start(@TempDir Path root) throws InterruptedException {
    cluster =
        new EmbeddedCluster(
            root,
            (name, network) ->
                NODES.contains(name) ? news.compute(name, (_, _) -> new News(network)) : network);
    // Until then a new node asks its peers about every table.
    Thread.sleep(2_000);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  private void tell(Iterable<String> nodes) {
    Set<CompletableFuture<Void>> heard = ConcurrentHashMap.newKeySet();
    nodes.forEach(node -> heard.add(news.get(node).tell(round)));
    heard.forEach(CompletableFuture::join);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "engine-a-1 engine-a-2 proxy-1 proxy-2",
        "engine-a-2 proxy-1 proxy-2",
        "engine-a-1 proxy-1 proxy-2",
        "engine-a-1 proxy-2",
        "proxy-2"
      })
  void noLockIsLost(String firstToHear) throws SQLException {
    round++;
    tell(NODES);
    List<String> tables = IntStream.range(0, TABLES).mapToObj(i -> "t" + i).toList();
    try (Client reader = new Client(cluster.connect("proxy-1"), "limp_" + round);
        Client late = new Client(cluster.connect("proxy-1"), "limp_" + round);
        Client locker = new Client(cluster.connect("proxy-2"), "limp_" + round)) {
      tables.forEach(table -> reader.must("CREATE TABLE " + table + " (id int)"));
      reader.must("BEGIN");
      tables.forEach(table -> reader.must("TABLE " + table));

      round++;
      tell(List.of(firstToHear.split(" ", -1)));
      assertThat(tables.stream().map(table -> tryToLock(table, locker)))
          .containsOnly("error 55P03");
      assertThat(tables.stream().map(table -> tryToLock(table, late))).containsOnly("error 55P03");
      tell(NODES);
      assertThat(tables.stream().map(table -> tryToLock(table, locker)))
          .containsOnly("error 55P03");
    }
  }

  private static String tryToLock(String table, Client client) {
    client.must("BEGIN");
    String answer = client.run("LOCK " + table + " NOWAIT");
    client.must("ROLLBACK");
    return answer;
  }
}
