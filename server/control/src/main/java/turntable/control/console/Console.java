package turntable.control.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Serves the pages. It listens on loopback only, because a browser sends the password with each
 * request.
 */
public final class Console implements AutoCloseable {
  private static final Pattern REPORT = Pattern.compile("/drift/([0-9]{1,18})");
  private static final int THREADS = 4;

  /** Opens a connection to the endpoint as a user. */
  public interface Login {
    Connection connect(String user, String password) throws SQLException;
  }

  private final HttpServer server;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREADS, Thread.ofPlatform().daemon().name("console-", 1).factory());
  private final Html frame;

  public Console(int port, Login login) throws IOException {
    try (InputStream style = requireNonNull(Console.class.getResourceAsStream("console.css"))) {
      frame =
          Html.of(
              "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\"><meta name=\"viewport\" content=\"width=device-width\"><title>Turntable</title><style>%s</style><h1><a href=\"/\">Turntable</a></h1>",
              new Html(new String(style.readAllBytes(), UTF_8)));
    }
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            serve(exchange, login);
          }
        });
    server.setExecutor(threads);
    server.start();
  }

  private void serve(HttpExchange exchange, Login login) throws IOException {
    List<String> credentials = new ArrayList<>();
    // The JDK reads the header and sets the challenge; the proxy is what checks the password.
    new BasicAuthenticator("Turntable", UTF_8) {
      @Override
      public boolean checkCredentials(String user, String password) {
        return !credentials.addAll(List.of(user, password));
      }
    }.authenticate(exchange);
    if (credentials.isEmpty()) {
      send(exchange, 401, Html.of("<p>Log in with your database user and password.</p>"));
      return;
    }
    try (Connection connection = login.connect(credentials.get(0), credentials.get(1))) {
      String path = exchange.getRequestURI().getPath();
      Matcher report = REPORT.matcher(path);
      Pages pages = new Pages(connection);
      Optional<Html> page =
          path.equals("/")
              ? Optional.of(pages.overview())
              : report.matches() ? pages.report(Long.parseLong(report.group(1))) : Optional.empty();
      send(
          exchange,
          page.isPresent() ? 200 : 404,
          page.orElse(Html.of("<p>There is no such page.</p>")));
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      int status =
          state.startsWith("28") || state.equals("08004") ? 401 : state.equals("42501") ? 403 : 503;
      send(
          exchange,
          status,
          Html.of(
              "%s<p>%s</p>",
              status == 503 ? Html.of("<meta http-equiv=\"refresh\" content=\"2\">") : Html.NONE,
              String.valueOf(e.getMessage())));
    }
  }

  private void send(HttpExchange exchange, int status, Html content) throws IOException {
    byte[] body = Html.of("%s<main>%s</main></html>", frame, content).markup().getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "text/html; charset=utf-8");
    exchange
        .getResponseHeaders()
        .set(
            "Content-Security-Policy",
            "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'");
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
