package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.Polling.until;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Member;
import turntable.cli.cluster.FreePorts;
import turntable.client.Endpoint;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Network;
import turntable.net.Transport;
import turntable.proxy.ProxyNode;
import turntable.proxy.move.Balance;
import turntable.proxy.settings.ProxySettings;
import turntable.system.TextRows;

/** Sessions that move between proxies, with real sockets and no engines. */
class MovedSessionsTest {
  private static final String HOST = "127.0.0.1";
  private static final String COUNT =
      "SELECT set_config('app.n', (current_setting('app.n')::int + 1)::text, false)";
  private static final int MOVES = 60;

  private record Proxy(ProxyNode node, Member self, Network network) {}

  private final LocalCatalog catalog = new LocalCatalog();
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final int port = FreePorts.block();
  private final Endpoint endpoint =
      new Endpoint(List.of(HOST), port, "books", "admin", "secret", Map.of());
  private final AtomicInteger offers = new AtomicInteger();

  /** Stands between a proxy and the answer to each of its offers. */
  private volatile Supplier<CompletableFuture<?>> answerArrives =
      () -> CompletableFuture.completedFuture(true);

  @AfterEach
  void close() throws Exception {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
  }

  @Test
  void statementsThatWereSentAheadRunOnceHoweverTheyAreCut() throws IOException {
    List<Proxy> proxies = List.of(start("one", null, null), start("two", null, null));
    Random random = new Random(1);
    try (RawClient client = RawClient.loggedIn(endpoint)) {
      client.send(
          RawClient.query("SET app.n = 0"), RawClient.parse("count", COUNT), RawClient.SYNC);
      client.repliesUntil("Z");
      client.repliesUntil("Z");
      byte[] one =
          RawClient.together(
              RawClient.bind("", "count", 0), RawClient.execute("", 0), RawClient.SYNC);
      for (int count = 0; offers.get() < MOVES; ) {
        int ahead = 1 + random.nextInt(random.nextBoolean() ? 3 : 400);
        byte[] bytes = RawClient.together(Collections.nCopies(ahead, one).toArray(byte[][]::new));
        int cut = random.nextInt(bytes.length);
        client.send(Arrays.copyOf(bytes, cut));
        swap(proxies);
        LockSupport.parkNanos(random.nextInt(5_000_000));
        client.send(Arrays.copyOfRange(bytes, cut, bytes.length));
        for (int i = 0; i < ahead; i++) {
          String digits = String.valueOf(++count);
          assertThat(client.repliesUntil("Z"))
              .containsExactly(
                  "2 ",
                  "D 0001%08x%s"
                      .formatted(
                          digits.length(),
                          HexFormat.of().formatHex(digits.getBytes(StandardCharsets.UTF_8))),
                  "C SELECT 1",
                  "Z I");
        }
      }
      client.send(RawClient.message('X'));
      assertThat(client.repliesUntil(RawClient.CLOSED)).containsExactly(RawClient.CLOSED);
    }
  }

  @Test
  void aListenerHearsEachNotificationOnce() throws Exception {
    List<Proxy> proxies = List.of(start("one", null, null), start("two", null, null));
    try (Connection listener = endpoint.connect();
        Connection sender = endpoint.connect()) {
      listener.createStatement().execute("LISTEN n");
      List<String> sent = new ArrayList<>();
      while (offers.get() < 2 * MOVES) {
        sent.add(String.valueOf(sent.size()));
        TextRows.of(sender, "SELECT pg_notify('n', '" + sent.getLast() + "')");
        swap(proxies);
      }
      List<String> heard = new ArrayList<>();
      while (heard.size() < sent.size()) {
        PGNotification[] more = listener.unwrap(PGConnection.class).getNotifications(30_000);
        assertThat(more).isNotEmpty();
        Arrays.stream(more).forEach(each -> heard.add(each.getParameter()));
      }
      assertThat(heard).isEqualTo(sent);
    }
  }

  @Test
  void aSessionStaysIfTheAnswerToItsOfferIsLate() throws Exception {
    List<Proxy> proxies = List.of(start("one", null, null), start("two", null, null));
    CompletableFuture<Boolean> late = new CompletableFuture<>();
    answerArrives = () -> late;
    try (Connection client = endpoint.connect(Map.of("options", "-c app.n=0"))) {
      Proxy home = proxies.get(proxies.getFirst().node().sessionCount() == 1 ? 0 : 1);
      until(() -> {
        swap(proxies);
        return proxies.stream().allMatch(proxy -> proxy.node().sessionCount() == 1);
      });
      assertThat(TextRows.of(client, COUNT)).containsExactly(List.of("1"));
      assertThat(TextRows.of(client, "SELECT count(*) FROM pg_stat_activity"))
          .containsExactly(List.of("1"));
      late.complete(true);
      until(() -> {
        swap(proxies);
        return home.node().sessionCount() == 0;
      });
      assertThat(TextRows.of(client, COUNT)).containsExactly(List.of("2"));
    }
  }

  @Test
  void aSessionWithTlsOutlivesTwoProxiesAndKeepsOnlyTheFirst(@TempDir Path directory)
      throws Exception {
    ProxySettings.Tls tls = LoginTest.certificate(directory, "server");
    Proxy first = start("one", tls, null);
    try (Connection client =
        endpoint.connect(Map.of("options", "-c app.n=0", "sslmode", "require"))) {
      Proxy second = start("one", tls, first);
      first.node().giveWay(_ -> {});
      assertThat(TextRows.of(client, COUNT)).containsExactly(List.of("1"));
      Proxy third = start("one", tls, second);
      second.node().giveWay(_ -> {});
      second.node().close();

      String large = "x".repeat(5 << 20);
      assertThat(TextRows.of(client, "SELECT '" + large + "'")).containsExactly(List.of(large));
      assertThat(TextRows.of(client, COUNT)).containsExactly(List.of("2"));
      assertThat(List.of(first.node().relayed(), third.node().sessionCount()))
          .containsExactly(1L, 1);
      client.abort(Runnable::run);
      until(() -> first.node().relayed() == 0 && third.node().sessionCount() == 0);
    }
  }

  @Test
  void aProxyThatIsLeavingTakesNoSession() throws Exception {
    List<Proxy> proxies = List.of(start("one", null, null), start("two", null, null));
    ProxyNode leaving = proxies.getFirst().node();
    leaving.leave(_ -> {});
    try (Connection client = endpoint.connect(Map.of("options", "-c app.n=0"))) {
      // As the other proxy would hear just before it learns of the leaving.
      until(() -> {
        invite(proxies.getFirst(), proxies.getLast());
        return offers.get() > 0;
      });
      assertThat(TextRows.of(client, COUNT)).containsExactly(List.of("1"));
      leaving.close();
      assertThat(TextRows.of(client, COUNT)).containsExactly(List.of("2"));
    }
  }

  /** Tells each proxy that the other is far emptier. */
  private static void swap(List<Proxy> two) {
    invite(two.getFirst(), two.getLast());
    invite(two.getLast(), two.getFirst());
  }

  private static void invite(Proxy emptier, Proxy fuller) {
    emptier
        .network()
        .send(fuller.self().address(), Balance.TELL, new Balance.Load(emptier.self(), -100));
  }

  private Proxy start(String name, ProxySettings.Tls tls, Proxy predecessor) {
    Network network =
        Network.listen(
            new Address(HOST, 0), "a secret of the whole cluster".getBytes(StandardCharsets.UTF_8));
    opened.push(network);
    Member self = new Member(name, Member.Role.PROXY, network.address(), "zone", 1);
    ProxyNode node =
        new ProxyNode(
            watchingOffers(network),
            network.loops(),
            catalog,
            new ProxySettings(
                self,
                HOST,
                port,
                name.equals("one") ? port + 1 : port + 2,
                "books",
                "admin",
                "secret",
                "cluster",
                10,
                tls),
            predecessor == null ? null : predecessor.self().address(),
            () -> predecessor != null,
            Map::of);
    opened.push(node);
    return new Proxy(node, self, network);
  }

  private Transport watchingOffers(Network network) {
    return new Transport() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, Method<Q, R> method, Q request, Deadline deadline) {
        CompletableFuture<R> reply = network.call(to, method, request, deadline);
        if (!method.name().equals("proxy.offer-session")) {
          return reply;
        }
        offers.incrementAndGet();
        return answerArrives.get().thenCompose(_ -> reply);
      }

      @Override
      public <Q> void send(Address to, Method<Q, ?> method, Q request) {
        network.send(to, method, request);
      }

      @Override
      public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        network.serve(method, handler);
      }
    };
  }
}
