package turntable.control.subscription;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import turntable.controlapi.Subscription;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;

/** Opens one subscription's connections. Closing it cuts them all, from any thread. */
final class Servers implements AutoCloseable {
  private static final int TABLES_AT_ONCE = 4;

  /** With these, a value has the same text on both servers. */
  private static final String SAME_TEXT =
      "SET TimeZone = 'UTC'; SET IntervalStyle = postgres; SET extra_float_digits = 3;"
          + " SET bytea_output = hex; SET search_path = ''; SET row_security = off;"
          + " SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0;"
          + " SET default_transaction_read_only = off;"
          + " SET default_transaction_isolation = 'read committed'";

  interface Task {
    void run(Sql source, Table table) throws SQLException, IOException;
  }

  final Subscription subscription;
  private final Subscriptions.Cluster cluster;
  private final Set<Connection> opened = Collections.newSetFromMap(new WeakHashMap<>());
  private volatile boolean closed;

  Servers(Subscription subscription, Subscriptions.Cluster cluster) {
    this.subscription = subscription;
    this.cluster = cluster;
  }

  Sql target() throws SQLException {
    Sql target = adopt(cluster.connect(subscription.owner(), subscription.database()));
    target.run("SET session_replication_role = replica");
    return target;
  }

  Sql source() throws SQLException {
    return source(Map.of());
  }

  Sql replication() throws SQLException {
    return source(
        Map.of(
            "replication",
            "database",
            "assumeMinServerVersion",
            "12",
            "preferQueryMode",
            "simple"));
  }

  private Sql source(Map<String, String> settings) throws SQLException {
    Map<String, String> all = new HashMap<>(settings);
    all.putAll(Map.of("tcpKeepAlive", "true", "loginTimeout", "20"));
    return adopt(ConnectionString.parse(subscription.connection()).connect(all));
  }

  private Sql adopt(Connection connection) throws SQLException {
    synchronized (opened) {
      opened.add(connection);
    }
    if (closed) {
      close();
    }
    Sql sql = new Sql(connection);
    sql.run(SAME_TEXT);
    return sql;
  }

  /** Runs a task for each table, several at once, on the source as it was at the snapshot. */
  void forEach(Collection<Table> tables, Snapshot snapshot, Task task) throws SQLException {
    Queue<Table> left = new ConcurrentLinkedQueue<>(tables);
    Queue<SQLException> failures = new ConcurrentLinkedQueue<>();
    try (ExecutorService workers = Executors.newCachedThreadPool()) {
      for (int i = 0; i < Math.min(TABLES_AT_ONCE, tables.size()); i++) {
        workers.execute(() -> {
          try (Sql source = source()) {
            source.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
            source.run("SET TRANSACTION SNAPSHOT " + Identifiers.literal(snapshot.name()));
            for (Table table; failures.isEmpty() && (table = left.poll()) != null; ) {
              table.requireSameFiles(source);
              task.run(source, table);
            }
          } catch (SQLException e) {
            failures.add(e);
          } catch (IOException | RuntimeException | OutOfMemoryError e) {
            failures.add(Sql.refusal(SqlState.INTERNAL_ERROR, "%s", e));
          }
        });
      }
    }
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
  }

  @Override
  public void close() {
    closed = true;
    synchronized (opened) {
      for (Connection connection : opened) {
        try {
          connection.abort(Runnable::run);
        } catch (SQLException _) {
          // It was broken already.
        }
      }
    }
  }
}
