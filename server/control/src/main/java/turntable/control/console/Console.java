package turntable.control.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import turntable.control.console.SignIns.SignIn;
import turntable.net.http.Exchange;
import turntable.net.http.HttpPort;

/** Serves the pages. It listens on loopback only, because it has no TLS. */
public final class Console implements AutoCloseable {
  private static final Pattern REPORT = Pattern.compile("/drift/([0-9]{1,18})");
  private static final Map<String, String> FILES =
      Map.of("/console.css", "text/css", "/console.js", "text/javascript");

  /** The pages to which a sign-in may lead back. */
  private static final Pattern OWN_PAGE = Pattern.compile("/(tables?|drift/[0-9]+)?(\\?[!-~]*)?");

  private static final int TURNS = 8;
  private static final int MAX_REQUEST_BYTES = 1 << 16;

  /**
   * Opens a connection to the endpoint as a user, in the first database unless one is named. It
   * must not wait long for a silent proxy.
   */
  public interface Login {
    Connection connect(String user, String password, @Nullable String database) throws SQLException;
  }

  /**
   * A page, or the way to the one at {@code location}. A live one keeps itself fresh, and its
   * alarms stay in view.
   */
  private record Response(
      int status, Html alarms, Html content, boolean live, @Nullable String location) {
    static Response page(int status, Html content) {
      return new Response(status, Html.NONE, content, false, null);
    }

    static Response leadingTo(String location) {
      return new Response(303, Html.NONE, Html.NONE, false, location);
    }

    static Response problem(int status, String text) {
      return problem(status, text, Html.NONE);
    }

    static Response problem(int status, String text, Html form) {
      Html content =
          Html.of("%s%s<p><a href=\"/\">Back to the front page</a></p>", Html.alarm(text), form);
      return page(status, Html.section("problem", "That did not work", true, content));
    }
  }

  private final HttpPort server;

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("console-", 1).factory());

  private final Semaphore turns = new Semaphore(TURNS, true);

  /** Anybody can try to sign in, so those requests neither queue nor take turns. */
  private final Semaphore attempts = new Semaphore(TURNS);

  private final SignIns signIns = new SignIns();
  private final Clicks<Response> clicks = new Clicks<>();

  /** What each user's last action did, where the page would not show it otherwise. */
  private final Cache<SignIn, Overview.Outcome> outcomes =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  /** As the front page last found. The nodes are also shown without it. */
  private volatile boolean canDoWithoutA;

  private final Login login;
  private final Supplier<NodeHealth> health;

  /** Browsers share cookies between ports, and one machine may have several clusters. */
  private final String cookie;

  public Console(int port, Login login, Supplier<NodeHealth> health) {
    this.login = login;
    this.health = health;
    cookie = "turntable-" + port;
    server =
        new HttpPort(
            new HttpPort.Settings(
                "console_port",
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                MAX_REQUEST_BYTES,
                null),
            exchange ->
                threads.execute(() -> {
                  try (exchange) {
                    serve(exchange);
                  }
                }));
  }

  private void serve(Exchange exchange) {
    String path = exchange.uri().getPath();
    String type = FILES.get(path);
    if (type != null) {
      try (InputStream file =
          requireNonNull(Console.class.getResourceAsStream(path.substring(1)))) {
        send(exchange, 200, type, new String(file.readAllBytes(), UTF_8));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return;
    }
    Optional<SignIn> user = Optional.empty();
    Response response;
    try {
      WebRequest request = WebRequest.read(exchange);
      user = signIns.find(request.cookies().getOrDefault(cookie, ""));
      response = respond(request, user, exchange.responseHeaders());
      user = response.status() == 401 ? Optional.empty() : user;
    } catch (IllegalArgumentException _) {
      response = Response.problem(400, "The request is wrongly encoded.");
    }
    if (response.location() != null) {
      exchange.responseHeaders().set("Location", response.location());
    }
    Html page =
        Html.of(
            "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\"><meta name=\"viewport\" content=\"width=device-width\"><title>Turntable</title><link rel=\"stylesheet\" href=\"/console.css\">%s<header><h1><a href=\"/\">Turntable</a></h1>%s</header><main><div id=\"notices\"><p id=\"stale\" class=\"alarm\" role=\"alert\" hidden></p>%s</div><div id=\"sections\">%s</div></main></html>",
            response.live() ? Html.of("<script src=\"/console.js\" defer></script>") : Html.NONE,
            user.map(each ->
                    Html.of(
                        "<form method=\"post\" action=\"/sign-out\">%s%s <button>Sign out</button></form>",
                        each.tokenField(), each.user()))
                .orElse(Html.NONE),
            response.alarms(),
            response.content());
    send(exchange, response.status(), "text/html", page.markup());
  }

  private Response respond(WebRequest request, Optional<SignIn> user, HttpHeaders headers) {
    if (request.post() && request.fromElsewhere()) {
      return Response.problem(403, "The request came from another site.");
    }
    if (request.post() && request.path().equals("/sign-in")) {
      if (!attempts.tryAcquire()) {
        return signInForm(request, 503, Html.alarm("Too many people are signing in. Try again."));
      }
      try {
        return signIn(request, headers);
      } finally {
        attempts.release();
      }
    }
    if (user.isEmpty()) {
      return signInForm(request, 401, signIns.whyEnded(request.cookies().getOrDefault(cookie, "")));
    }
    if (request.post() && !user.get().hasToken(request.field("token"))) {
      return Response.problem(403, "The form is not from this sign-in. Load the page again.");
    }
    if (request.post() && request.path().equals("/sign-out")) {
      signIns.end(user.get(), Html.NONE);
      return Response.leadingTo("/");
    }
    turns.acquireUninterruptibly();
    try {
      return request.post()
          ? clicks.once(user.get(), request, () -> answer(request, user.get()))
          : answer(request, user.get());
    } finally {
      turns.release();
    }
  }

  private Response signIn(WebRequest request, HttpHeaders headers) {
    String user = request.field("user");
    String password = request.field("password");
    try (Connection connection = login.connect(user, password, null)) {
      if (!isAdministrator(new Views(connection, request))) {
        return signInForm(request, 403, notAdministrator(user));
      }
    } catch (SQLException e) {
      return signInForm(request, isRefusedLogin(e) ? 401 : 503, Html.alarm(explain(e)));
    }
    headers.set(
        "Set-Cookie",
        cookie + "=" + signIns.add(user, password).id() + "; Path=/; HttpOnly; SameSite=Strict");
    return Response.leadingTo(pageWanted(request));
  }

  private static boolean isAdministrator(Views views) throws SQLException {
    return views.rows("SHOW is_superuser").getFirst().get("is_superuser").equals("on");
  }

  private static Html notAdministrator(String user) {
    return Html.alarm("Only administrators may use the console, and " + user + " is not one.");
  }

  private static String pageWanted(WebRequest request) {
    String page = request.post() ? request.field("next") : request.address();
    return OWN_PAGE.matcher(page).matches() ? page : "/";
  }

  private Response endSignIn(WebRequest request, SignIn user, Html reason) {
    signIns.end(user, reason);
    return signInForm(request, 401, reason);
  }

  private static Response signInForm(WebRequest request, int status, Html problem) {
    return Response.page(
        status,
        Html.section(
            "sign-in",
            "Sign in with your database user",
            true,
            Html.of(
                "%s<form method=\"post\" action=\"/sign-in\"><input type=\"hidden\" name=\"next\" value=\"%s\"><label>User <input name=\"user\" value=\"%s\" required autofocus></label><label>Password <input name=\"password\" type=\"password\" required></label><button>Sign in</button></form>",
                problem, pageWanted(request), request.post() ? request.field("user") : "")));
  }

  private Response answer(WebRequest request, SignIn user) {
    boolean front = !request.post() && request.path().equals("/");
    NodeHealth nodes = health.get();
    // The page asks for the nodes on their own too, so that silent proxies cannot hide them.
    boolean onlyNodes = request.path().equals("/nodes");
    if (onlyNodes
        ? signIns.wasProvedLately(user) || !nodes.allowsLogins()
        : front && !nodes.catalogAnswers()) {
      return frontPage(nodes, Html.NONE, Html.NONE);
    }
    try (Connection connection = login.connect(user.user(), user.password(), null)) {
      Views views = new Views(connection, request);
      if (!isAdministrator(views)) {
        return endSignIn(request, user, notAdministrator(user.user()));
      }
      signIns.noteProved(user);
      if (front) {
        Overview.Page parts = new Overview(views, user, outcomes.getIfPresent(user)).read();
        canDoWithoutA = parts.canDoWithoutA();
        return frontPage(nodes, parts.alarms(), parts.sections());
      }
      return onlyNodes
          ? frontPage(nodes, Html.NONE, Html.NONE)
          : otherPage(request, views, user).orElse(Response.problem(404, "There is no such page."));
    } catch (SQLException e) {
      if (isRefusedLogin(e)) {
        return endSignIn(request, user, Html.alarm(explain(e)));
      }
      return front || onlyNodes
          ? frontPage(nodes, Html.alarms("trouble", Stream.of(explain(e))), Html.NONE)
          : Response.problem(
              String.valueOf(e.getSQLState()).startsWith("08") ? 503 : 409,
              explain(e),
              request.path().equals(Action.MIGRATE.path())
                  ? Overview.moveForm(
                      user, request.field("tables"), request.field("engine"), Html.NONE)
                  : Html.NONE);
    }
  }

  private Response frontPage(NodeHealth nodes, Html alarms, Html sections) {
    return new Response(
        200,
        Html.of(
            "<div id=\"alarms\">%s%s</div>%s",
            nodes.alarms(canDoWithoutA),
            nodes.lacksStorage() ? Html.of("<p id=\"no-storage\" hidden></p>") : Html.NONE,
            alarms),
        Html.of("%s%s", sections, Html.section("nodes", "Nodes", true, nodes.table())),
        true,
        null);
  }

  private Response act(Action action, Views views, SignIn user) throws SQLException {
    WebRequest request = views.request();
    Optional<Replacement> replacement =
        action == Action.MIGRATE ? Replacement.unconfirmed(views) : Optional.empty();
    if (replacement.isPresent()) {
      return Response.page(409, replacement.get().question(user, request));
    }
    outcomes.invalidate(user);
    try {
      action.run(views, request.fields());
    } catch (SQLException e) {
      if (!action.cameTooLate(e)) {
        throw e;
      }
      String text =
          "Nothing was changed at %tT UTC. The reason then: %s"
              .formatted(LocalTime.now(ZoneOffset.UTC), explain(e));
      outcomes.put(user, new Overview.Outcome(action, text));
    }
    if (action == Action.DISMISS) {
      outcomes.put(
          user, new Overview.Outcome(action, "You have dismissed " + request.field("what")));
    }
    return Response.leadingTo("/#" + action.section());
  }

  private Optional<Response> otherPage(WebRequest request, Views views, SignIn user)
      throws SQLException {
    if (request.post()) {
      Optional<Action> action = Action.at(request.path());
      return action.isPresent() ? Optional.of(act(action.get(), views, user)) : Optional.empty();
    }
    TablePages tables =
        new TablePages(database -> login.connect(user.user(), user.password(), database), request);
    Matcher report = REPORT.matcher(request.path());
    Optional<Html> page =
        switch (request.path()) {
          case "/tables" -> Optional.of(tables.search(views, request.field("name").strip()));
          case "/table" ->
              Optional.of(
                  tables.table(
                      request.field("database"), request.field("schema"), request.field("name")));
          default ->
              report.matches()
                  ? new DriftPage(views).of(Long.parseLong(report.group(1)))
                  : Optional.empty();
        };
    return page.map(content -> Response.page(200, content));
  }

  private static boolean isRefusedLogin(SQLException e) {
    return String.valueOf(e.getSQLState()).startsWith("28") || "08004".equals(e.getSQLState());
  }

  static String explain(SQLException e) {
    // With 28000 the password was right, and the server says what else is wrong.
    if (isRefusedLogin(e) && !"28000".equals(e.getSQLState())) {
      return "The user or the password is wrong.";
    }
    if ("42501".equals(e.getSQLState())) {
      return "Only administrators may use the console.";
    }
    return e instanceof PSQLException failure && failure.getServerErrorMessage() != null
        ? failure.getServerErrorMessage().getMessage() + "."
        : "No proxy answered in time. If an action was sent, look whether it took effect.";
  }

  private static void send(Exchange exchange, int status, String type, String body) {
    HttpHeaders headers = exchange.responseHeaders();
    headers.set(
        "Content-Security-Policy",
        "default-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'");
    headers.set("Cache-Control", "no-store");
    exchange.send(status, type + "; charset=utf-8", body);
  }

  @Override
  public void close() {
    server.close();
    threads.shutdownNow();
  }
}
