package turntable.system.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static turntable.system.protocol.TwoProxiesTest.run;
import static turntable.system.protocol.TwoProxiesTest.stateAfter;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.client.Endpoint;
import turntable.metadata.Verifier;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Network;
import turntable.proxy.ProxyNode;
import turntable.proxy.settings.ProxySettings;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.system.Shell;
import turntable.system.transactions.Client;

/** Who gets in, and how sessions end. A proxy needs no engine for any of it. */
final class LoginTest {
  private static final String HOST = "127.0.0.1";
  private static final int MAX_CONNECTIONS = 4;

  private volatile Supplier<CompletableFuture<Void>> beforeCommit =
      () -> CompletableFuture.completedFuture(null);
  private final LocalCatalog catalog =
      new LocalCatalog() {
        @Override
        public CompletableFuture<Outcome> commit(
            Commit commit, List<LockTrace> locks, Deadline deadline) {
          return beforeCommit.get().thenCompose(_ -> super.commit(commit, locks, deadline));
        }
      };
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();

  @AfterEach
  void close() throws Exception {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
  }

  @Test
  void onlyTheRightPasswordGetsIn() throws SQLException {
    int port = start(null).sqlPort();
    run(
        connect(port, "admin", "secret"),
        "CREATE USER ann PASSWORD 'pässword'; CREATE USER unset; CREATE ROLE team PASSWORD 'team'");
    Connection ann = connect(port, "ann", "pässword");
    assertThat(refusal(() -> connect(port, "ann", "wrong"))).isEqualTo("28P01");
    assertThat(refusal(() -> connect(port, "nobody", "wrong"))).isEqualTo("28P01");
    assertThat(refusal(() -> connect(port, "unset", "any"))).isEqualTo("28P01");
    assertThat(refusal(() -> connect(port, "team", "team"))).isEqualTo("28000");
    assertThat(
            refusal(() ->
                new Endpoint(List.of(HOST), port, "other", "ann", "pässword", Map.of()).connect()))
        .isEqualTo("3D000");
    assertThat(
            refusal(() ->
                endpoint(port, "ann", "pässword").connect(Map.of("options", "-c role=admin"))))
        .isEqualTo("42501");
    run(ann, "ALTER ROLE ann PASSWORD 'changed'");
    assertThat(refusal(() -> connect(port, "ann", "pässword"))).isEqualTo("28P01");
    assertThat(run(connect(port, "ann", "changed"), "SHOW is_superuser")).isEqualTo("off");
  }

  /** What RESET ALL has made is charged when the BEGIN sets its mode. */
  @Test
  void whatFollowsARefusedBeginDoesNotCommitByItself() throws SQLException {
    Client payer = new Client(connect(start(null).sqlPort(), "admin", "secret"));
    payer.must("SET app.note = '" + "x".repeat(20_000) + "'");
    try (Charge others = MemoryAccount.ofHeap().open("other sessions")) {
      others.overdraw(MemoryAccount.ofHeap().capacity());
      assertThat(payer.run("RESET ALL; BEGIN ISOLATION LEVEL SERIALIZABLE"))
          .isEqualTo("error 40001");
    }
    assertThat(payer.run("CREATE ROLE paid")).isEqualTo("error 25P02");
    assertThat(payer.must("ROLLBACK", "SELECT count(*) FROM pg_roles WHERE rolname = 'paid'"))
        .isEqualTo("0");
  }

  @Test
  void anUnknownRolesSaltDoesNotComeFromThePassword() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), start(null).sqlPort())) {
      int port = socket.getPort();
      byte[] hello = "n,,n=,r=nonce".getBytes(UTF_8);
      socket.getOutputStream().write(RawClient.startup(endpoint(port, "nobody", "")));
      DataInputStream in = new DataInputStream(socket.getInputStream());
      in.readByte();
      in.skipNBytes(in.readInt() - 4L);
      socket.getOutputStream().write(RawClient.message('p', "SCRAM-SHA-256", hello.length, hello));
      in.readByte();
      String challenge = new String(in.readNBytes(in.readInt() - 4), UTF_8);
      byte[] salt = Verifier.decoy("nobody", "secret".getBytes(UTF_8)).salt();
      assertThat(challenge)
          .contains(",s=")
          .doesNotContain(Base64.getEncoder().encodeToString(salt));
    }
  }

  @Test
  void connectingAndTemporaryTablesCanBeRevoked() throws SQLException {
    int port = start(null).sqlPort();
    Connection admin = connect(port, "admin", "secret");
    String database = run(admin, "SELECT current_database()");
    run(admin, "CREATE USER ann PASSWORD 'a'; REVOKE ALL ON DATABASE " + database + " FROM PUBLIC");
    assertThat(refusal(() -> connect(port, "ann", "a"))).isEqualTo("42501");
    run(admin, "GRANT CONNECT ON DATABASE " + database + " TO ann");
    Connection ann = connect(port, "ann", "a");
    assertThat(TwoProxiesTest.stateAfter(ann, "CREATE TEMP TABLE t (a int)")).isEqualTo("42501");
    run(admin, "GRANT TEMP ON DATABASE " + database + " TO PUBLIC");
    assertThat(run(ann, "SELECT has_database_privilege(current_database(), 'TEMP')"))
        .isEqualTo("t");
  }

  @Test
  void passwordsStayOutOfTheActivityView() throws SQLException {
    int port = start(null).sqlPort();
    run(connect(port, "admin", "secret"), "CREATE USER ann PASSWORD 'hunter2'");
    assertThat(
            run(
                connect(port, "admin", "secret"),
                "SELECT string_agg(query, ' ') FROM pg_stat_activity"))
        .contains("CREATE USER")
        .doesNotContain("hunter2");
  }

  @Test
  void connectionsAreLimitedForEachRoleAndInAll() throws SQLException {
    int port = start(null).sqlPort();
    run(
        connect(port, "admin", "secret"),
        "CREATE USER one PASSWORD 'x' CONNECTION LIMIT 1; CREATE USER many PASSWORD 'x'; ALTER ROLE many SET statement_timeout = 20");
    connect(port, "one", "x");
    assertThat(refusal(() -> connect(port, "one", "x"))).isEqualTo("53300");
    connect(port, "many", "x");
    assertThat(stateAfter(connect(port, "many", "x"), "SELECT pg_sleep(600)")).isEqualTo("57014");
    assertThat(refusal(() -> connect(port, "many", "x"))).isEqualTo("53300");
    assertThat(stateAfter(connect(port, "admin", "secret"), "ALTER ROLE admin NOLOGIN"))
        .isEqualTo("55006");
  }

  @Test
  void tlsIsRequiredAndVerifiable(@TempDir Path directory) throws SQLException {
    ProxySettings.Tls ours = certificate(directory, "ours");
    ProxySettings.Tls foreign = certificate(directory, "foreign");
    Endpoint endpoint = endpoint(start(ours).sqlPort(), "admin", "secret");
    try (Connection client =
        endpoint.connect(
            Map.of("sslmode", "verify-full", "sslrootcert", ours.certificateChain().toString()))) {
      assertThat(run(client, "SELECT length(repeat('x', 100000))")).isEqualTo("100000");
    }
    assertThat(refusal(() -> endpoint.connect(Map.of("sslmode", "disable")))).isEqualTo("28000");
    assertThat(
            refusal(() ->
                endpoint.connect(
                    Map.of(
                        "sslmode",
                        "verify-full",
                        "sslrootcert",
                        foreign.certificateChain().toString()))))
        .startsWith("08");
  }

  @Test
  void aCancelRequestFindsItsSessionThroughAnyProxyButOnlyWithItsKey() throws Exception {
    int port = start(null).sqlPort();
    int otherPort = start(null).sqlPort();
    try (RawClient client = RawClient.loggedIn(endpoint(port, "admin", "secret"))) {
      client.send(RawClient.query("SELECT pg_sleep(0.5)"));
      client.cancelThrough(otherPort, 1);
      assertThat(client.repliesUntil("Z")).contains("C SELECT 1");
      client.send(RawClient.query("SELECT pg_sleep(600)"));
      CompletableFuture<List<String>> replies = new CompletableFuture<>();
      replies.completeAsync(
          () -> {
            try {
              return client.repliesUntil("Z");
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          },
          Thread::startVirtualThread);
      while (!replies.isDone()) {
        client.cancelThrough(otherPort, 0);
      }
      assertThat(replies.get()).contains("E 57014");
    }
  }

  @Test
  void aCancelThatIsTooLateForACommitFailsNoMessageBehindIt() throws IOException {
    int port = start(null).sqlPort();
    try (RawClient client = RawClient.loggedIn(endpoint(port, "admin", "secret"))) {
      client.send(RawClient.query("BEGIN; CREATE SCHEMA paid"));
      client.repliesUntil("Z");
      CompletableFuture<Void> sent = new CompletableFuture<>();
      CompletableFuture<Void> cancelled = new CompletableFuture<>();
      beforeCommit =
          () -> {
            sent.complete(null);
            return cancelled;
          };
      client.send(
          RawClient.run("COMMIT"),
          RawClient.message('H'),
          RawClient.message('C', 'P', ""),
          RawClient.message('S'));
      sent.join();
      client.cancelThrough(port, 0);
      cancelled.complete(null);
      assertThat(client.repliesUntil("Z")).containsExactly("1 ", "2 ", "C COMMIT", "3 ", "Z I");
    }
  }

  @Test
  void anIdleTransactionIsEndedInTime() throws IOException {
    try (RawClient client =
        RawClient.loggedIn(endpoint(start(null).sqlPort(), "admin", "secret"))) {
      client.send(RawClient.query("SET idle_in_transaction_session_timeout = 20; BEGIN"));
      assertThat(client.repliesUntil(RawClient.CLOSED))
          .endsWith("Z T", "E 25P03", RawClient.CLOSED);
    }
  }

  private ProxyNode start(ProxySettings.Tls tls) {
    Network network =
        Network.listen(new Address(HOST, 0), "a secret of the whole cluster".getBytes(UTF_8));
    opened.push(network);
    Member self =
        new Member("proxy-" + opened.size(), Member.Role.PROXY, network.address(), "zone", 1);
    ProxyNode proxy =
        new ProxyNode(
            network,
            network.loops(),
            catalog,
            new ProxySettings(
                self, HOST, 0, 0, "books", "admin", "secret", "cluster", MAX_CONNECTIONS, tls));
    opened.push(proxy);
    return proxy;
  }

  private static Endpoint endpoint(int port, String user, String password) {
    return new Endpoint(List.of(HOST), port, "books", user, password, Map.of());
  }

  private Connection connect(int port, String user, String password) throws SQLException {
    Connection connection = endpoint(port, user, password).connect();
    opened.push(connection);
    return connection;
  }

  private static String refusal(Callable<Connection> login) {
    return catchThrowableOfType(SQLException.class, login::call).getSQLState();
  }

  static ProxySettings.Tls certificate(Path directory, String name) {
    ProxySettings.Tls files =
        new ProxySettings.Tls(
            directory.resolve(name + ".crt"), directory.resolve(name + ".key"), true);
    Shell.run(
            Map.of(),
            List.of(
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-subj",
                "/CN=" + name,
                "-addext",
                "subjectAltName=IP:" + HOST,
                "-out",
                files.certificateChain().toString(),
                "-keyout",
                files.privateKey().toString()))
        .checked();
    return files;
  }
}
