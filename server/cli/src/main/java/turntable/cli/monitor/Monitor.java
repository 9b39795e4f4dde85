package turntable.cli.monitor;

import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.net.http.Exchange;
import turntable.net.http.HttpPort;

/**
 * Answers /health, /accepting and /metrics for one node. The node tells it of its parts as they
 * start.
 */
public final class Monitor implements AutoCloseable {
  private static final Duration MAX_CATALOG_WAIT = Duration.ofSeconds(2);

  private static final int MAX_THREADS = 256;
  private static final int MAX_REQUEST_BYTES = 1 << 13;

  private record Page(int status, String text) {}

  private final List<Consumer<Exposition>> sources = new CopyOnWriteArrayList<>();
  private volatile Supplier<Optional<String>> trouble = () -> Optional.of("starting");
  private volatile @Nullable HttpPort server;
  private volatile BooleanSupplier refilling = () -> false;

  /** Not virtual threads: those queue behind statements. */
  private final ExecutorService threads =
      new ThreadPoolExecutor(
          0,
          MAX_THREADS,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("monitor-", 1).factory());

  /**
   * For a load balancer. To HAProxy, 404 means to send no more clients but leave those that are
   * here.
   */
  private volatile IntSupplier accepting = () -> HttpURLConnection.HTTP_UNAVAILABLE;

  public void listen(String host, int port) {
    server =
        new HttpPort(
            new HttpPort.Settings(
                "http_port", new InetSocketAddress(host, port), MAX_REQUEST_BYTES, null),
            this::serve);
  }

  public void add(Consumer<Exposition> source) {
    sources.add(source);
  }

  public void refillingUntil(Future<?> done) {
    refilling = () -> !done.isDone();
  }

  public void serving(Transport transport, Catalog catalog, Member self) {
    add(page -> Metrics.ofFleet(page, catalog.fleet()));
    Isolation isolation = new Isolation(transport, catalog, self);
    accepting =
        () -> {
          if (isolation.wasFound()) {
            return HttpURLConnection.HTTP_UNAVAILABLE;
          }
          return catalog.fleet().limps(self)
              ? HttpURLConnection.HTTP_NOT_FOUND
              : HttpURLConnection.HTTP_OK;
        };
    trouble =
        () -> {
          try {
            Transport.await(catalog.readPoint(new long[0], Deadline.after(MAX_CATALOG_WAIT)));
          } catch (RpcException _) {
            return Optional.of("no majority of the catalog answers");
          }
          if (refilling.getAsBoolean()) {
            return Optional.of("refilling");
          }
          return catalog.fleet().members().contains(self)
              ? Optional.empty()
              : Optional.of("not in the fleet");
        };
  }

  public void stopping() {
    accepting = () -> HttpURLConnection.HTTP_NOT_FOUND;
    trouble = () -> Optional.of("stopping");
  }

  private void serve(Exchange exchange) {
    var _ =
        answer(exchange.method() + " " + exchange.uri().getRawPath())
            .exceptionally(_ -> new Page(503, ""))
            .thenAccept(page ->
                exchange.send(
                    page.status(), "text/plain; version=0.0.4; charset=utf-8", page.text()));
  }

  private CompletableFuture<Page> answer(String request) {
    return switch (request) {
      case "GET /health" -> CompletableFuture.supplyAsync(this::health, threads);
      case "GET /metrics" -> CompletableFuture.supplyAsync(this::metrics, threads);
      case "GET /accepting" ->
          CompletableFuture.completedFuture(new Page(accepting.getAsInt(), ""));
      default -> CompletableFuture.completedFuture(new Page(404, ""));
    };
  }

  private Page health() {
    Optional<String> found = trouble.get();
    return new Page(found.isEmpty() ? 200 : 503, found.orElse("ok") + "\n");
  }

  private Page metrics() {
    Exposition page = new Exposition();
    page.value("healthy", "1 if /health says ok.", trouble.get().isEmpty() ? 1 : 0);
    sources.forEach(source -> source.accept(page));
    return new Page(200, page.toString());
  }

  @Override
  public void close() {
    HttpPort running = server;
    if (running != null) {
      running.close();
    }
    threads.shutdownNow();
  }
}
