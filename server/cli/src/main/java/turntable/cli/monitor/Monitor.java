package turntable.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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

/**
 * Answers /health, /accepting and /metrics for one node. The node tells it of its parts as they
 * start.
 */
public final class Monitor implements AutoCloseable {
  private static final Duration MAX_CATALOG_WAIT = Duration.ofSeconds(2);

  private final List<Consumer<Exposition>> sources = new CopyOnWriteArrayList<>();
  private volatile Supplier<Optional<String>> trouble = () -> Optional.of("starting");
  private volatile @Nullable HttpServer server;
  private volatile BooleanSupplier refilling = () -> false;

  /** As many as the server's limit on connections. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("monitor-", 1).factory());

  /**
   * For a load balancer. To HAProxy, 404 means to send no more clients but leave those that are
   * here.
   */
  private volatile IntSupplier accepting = () -> HttpURLConnection.HTTP_UNAVAILABLE;

  public void listen(String host, int port) throws IOException {
    HttpServer made;
    try {
      made = HttpServer.create(new InetSocketAddress(host, port), 0);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot listen on http_port " + port + ": " + e.getMessage(), e);
    }
    made.createContext(
        "/",
        exchange -> {
          try (exchange) {
            answer(exchange);
          }
        });
    // Not virtual threads: those queue behind statements, and a busy node would pass for a frozen
    // one.
    made.setExecutor(threads);
    made.start();
    server = made;
  }

  public void add(Consumer<Exposition> source) {
    sources.add(source);
  }

  public void refillingUntil(Future<?> done) {
    refilling = () -> !done.isDone();
  }

  public void serving(Catalog catalog, Member self) {
    add(page -> Metrics.ofFleet(page, catalog.fleet()));
    accepting =
        () ->
            catalog.fleet().limps(self)
                ? HttpURLConnection.HTTP_NOT_FOUND
                : HttpURLConnection.HTTP_OK;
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

  private void answer(HttpExchange exchange) throws IOException {
    switch (exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath()) {
      case "GET /health" -> {
        Optional<String> found = trouble.get();
        send(exchange, found.isEmpty() ? 200 : 503, found.orElse("ok") + "\n");
      }
      case "GET /accepting" -> exchange.sendResponseHeaders(accepting.getAsInt(), -1);
      case "GET /metrics" -> {
        Exposition page = new Exposition();
        page.value("healthy", "1 if /health says ok.", trouble.get().isEmpty() ? 1 : 0);
        sources.forEach(source -> source.accept(page));
        send(exchange, 200, page.toString());
      }
      default -> exchange.sendResponseHeaders(404, -1);
    }
  }

  private static void send(HttpExchange exchange, int status, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    HttpServer running = server;
    if (running != null) {
      running.stop(0);
    }
    threads.shutdownNow();
  }
}
