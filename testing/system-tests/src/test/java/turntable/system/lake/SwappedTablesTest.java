package turntable.system.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.protocol.Request;
import turntable.cli.cluster.ClusterDirectory;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.ForwardingTransport;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** A reader at the Iceberg port gets rows that the table of that name has had. */
@ToleratesPauses
class SwappedTablesTest {
  private final AtomicLong watched = new AtomicLong();
  private final AtomicReference<Runnable> beforeItsLog = new AtomicReference<>(() -> {});

  private Transport interrupting(Transport network) {
    return new ForwardingTransport(network) {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, Method<Q, R> method, Q request, Deadline deadline) {
        return request instanceof Request.ReadLog pull
                && pull.afterVersion() == Long.MAX_VALUE
                && pull.tableId() == watched.get()
            ? CompletableFuture.runAsync(
                    beforeItsLog.getAndSet(() -> {}), Thread::startVirtualThread)
                .thenCompose(_ -> super.call(to, method, request, deadline))
            : super.call(to, method, request, deadline);
      }
    };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE live.rates RENAME TO old; ALTER TABLE next.rates SET SCHEMA live; TRUNCATE live.old",
        "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live; DELETE FROM old.rates",
        "DROP TABLE live.rates; ALTER TABLE next.rates SET SCHEMA live"
      })
  void aTableIsSwappedJustAfterItsNameWasLookedUp(String swap, @TempDir Path root)
      throws Exception {
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(
                root,
                (name, network) ->
                    name.startsWith("controller") ? interrupting(network) : network);
        Client admin = new Client(cluster.connect());
        HttpClient http = HttpClient.newHttpClient()) {
      admin.must(
          "CREATE USER reader SUPERUSER PASSWORD 'pw'",
          "CREATE SCHEMA live; CREATE TABLE live.rates AS SELECT generate_series(1, 3) AS n",
          "CREATE SCHEMA next; CREATE TABLE next.rates AS SELECT generate_series(1, 5) AS n");
      watched.set(Long.parseLong(admin.must("SELECT 'live.rates'::regclass::oid")));
      beforeItsLog.set(() -> admin.must(swap));

      URI table =
          URI.create(
              "http://127.0.0.1:%d/v1/namespaces/live/tables/rates"
                  .formatted(cluster.description().icebergPort()));
      String login = Base64.getEncoder().encodeToString("reader:pw".getBytes(UTF_8));
      String answer =
          http.send(
                  HttpRequest.newBuilder(table).header("Authorization", "Basic " + login).build(),
                  HttpResponse.BodyHandlers.ofString())
              .body();

      assertThat(admin.must("SELECT count(*) FROM live.rates")).isEqualTo("5");
      assertThat(ClusterDirectory.JSON.readTree(answer).findPath("total-records").asText())
          .isIn("3", "5");
    }
  }
}
