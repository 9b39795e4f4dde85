package turntable.client;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;

/** A PostgreSQL server. With several hosts, connections are spread over them. */
public record Endpoint(
    List<String> hosts,
    int port,
    String database,
    String user,
    String password,
    Map<String, String> settings) {
  private static final int WORKERS =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 4, 24);
  private static final int ATTEMPTS = 10;

  /** One item's share of {@link #forEach}. */
  public interface Task<T> {
    void run(Connection connection, T item) throws SQLException;
  }

  /** Reads the variables that libpq reads. */
  public static Endpoint fromEnvironment(Map<String, String> variables) {
    Map<String, String> tls = new HashMap<>();
    Map.of("PGSSLMODE", "sslmode", "PGSSLROOTCERT", "sslrootcert")
        .forEach((variable, setting) -> {
          if (variables.containsKey(variable)) {
            tls.put(setting, variables.get(variable));
          }
        });
    String user = variables.getOrDefault("PGUSER", System.getProperty("user.name"));
    return new Endpoint(
        List.of(variables.getOrDefault("PGHOST", "127.0.0.1").split(",", -1)),
        Integer.parseInt(variables.getOrDefault("PGPORT", "5432")),
        variables.getOrDefault("PGDATABASE", user),
        user,
        variables.getOrDefault("PGPASSWORD", ""),
        tls);
  }

  /** The same server and user at other addresses, each a host:port. */
  public Endpoint at(List<String> addresses) {
    return new Endpoint(addresses, port, database, user, password, settings);
  }

  /**
   * For the statements of Turntable's own tools. A database's owner chooses its settings, and so
   * could have them call that role's functions, read the past, or fail.
   */
  public Endpoint forOwnStatements() {
    Map<String, String> fixed = new HashMap<>(settings);
    fixed.put(
        "options",
        "-c search_path= -c turntable.as_of= -c default_transaction_read_only=off"
            + " -c default_transaction_isolation=read\\ committed -c statement_timeout=0"
            + " -c idle_in_transaction_session_timeout=0 -c idle_session_timeout=0"
            + " -c turntable.engine=auto");
    return new Endpoint(hosts, port, database, user, password, fixed);
  }

  public Connection connect() throws SQLException {
    return connect(Map.of());
  }

  public Connection connect(Map<String, String> driverSettings) throws SQLException {
    Properties properties = new Properties();
    properties.putAll(
        Map.of(
            "user",
            user,
            "password",
            password,
            "PGDBNAME",
            database,
            "ApplicationName",
            "turntable",
            "loadBalanceHosts",
            "true"));
    // A statement whose proxy's machine has died would otherwise wait for ever.
    properties.put("tcpKeepAlive", "true");
    properties.putAll(settings);
    properties.putAll(driverSettings);
    return DriverManager.getConnection(
        hosts.stream()
            .map(host -> host.contains(":") ? host : host + ":" + port)
            .collect(Collectors.joining(",", "jdbc:postgresql://", "/")),
        properties);
  }

  /** Runs a task for each item over several connections, and stops at the first failure. */
  public <T> void forEach(List<T> items, IntConsumer done, Task<T> task) throws SQLException {
    AtomicInteger next = new AtomicInteger();
    AtomicInteger finished = new AtomicInteger();
    Queue<SQLException> failures = new ConcurrentLinkedQueue<>();
    try (ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int worker = 0;
          worker < Math.min(Math.max(WORKERS, hosts.size()), items.size());
          worker++) {
        workers.execute(() -> {
          try (Connection connection = connect()) {
            for (int i = next.getAndIncrement();
                i < items.size() && failures.isEmpty();
                i = next.getAndIncrement()) {
              task.run(connection, items.get(i));
              done.accept(finished.incrementAndGet());
            }
          } catch (SQLException | RuntimeException e) {
            failures.add(e instanceof SQLException sql ? sql : new SQLException(e));
          }
        });
      }
    }
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
  }

  public static void executeRetrying(Connection connection, String sql) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(sql);
        return;
      } catch (SQLException e) {
        if (!isRefusal(e) || attempt == ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /** The statement had no effect and may be sent again. */
  public static boolean isRefusal(SQLException e) {
    return "40001".equals(e.getSQLState()) || "40P01".equals(e.getSQLState());
  }

  /**
   * The proxy ended the session before it ran the statement. Other causes of this code promise
   * nothing.
   */
  public static boolean isHandOver(SQLException e) {
    return "57P01".equals(e.getSQLState())
        && String.valueOf(e.getMessage()).contains("the proxy is stopping");
  }

  /** The connection is gone, or a commit's outcome is unknown. */
  public static boolean isDoubt(SQLException e) {
    return e.getSQLState() != null
        && (e.getSQLState().startsWith("08") || e.getSQLState().startsWith("57P"));
  }

  @Override
  public String toString() {
    return user + "@" + hosts + ":" + port + "/" + database;
  }
}
