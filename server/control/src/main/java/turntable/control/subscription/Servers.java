package turntable.control.subscription;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutor;
import turntable.client.Endpoint;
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

  /**
   * A source's own settings must not end our work, or change how types are named. Compiling our
   * queries of its catalogs would take a hundred times as long as running them.
   */
  private static final String PLAIN_SOURCE =
      "SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN"
          + " ('lock_timeout', 'idle_session_timeout', 'transaction_timeout', 'quote_all_identifiers', 'jit')";

  private static final Map<String, String> LINK =
      Map.of("tcpKeepAlive", "true", "loginTimeout", "20");

  /** With the subscription's own number, the advisory lock that marks a session as its holder. */
  private static final int MARK = 0x7475726e;

  interface Task<T> {
    void run(Sql source, T table) throws SQLException;
  }

  final Subscription subscription;
  private final Subscriptions.Cluster cluster;
  private final OtherControllers others;
  private final Set<Connection> opened = Collections.newSetFromMap(new WeakHashMap<>());
  private volatile boolean tookOver;
  private final AtomicBoolean tookOverSource = new AtomicBoolean();
  private volatile boolean closed;

  /** How long a snapshot may wait for one of the source's transactions. Zero is for ever. */
  volatile Duration snapshotPatience = Duration.ZERO;

  Servers(Subscription subscription, Subscriptions.Cluster cluster, OtherControllers others) {
    this.others = others;
    this.subscription = subscription;
    this.cluster = cluster;
  }

  /** The first one ends the subscription's earlier sessions. */
  Sql target() throws SQLException {
    requireFree();
    Sql target = adopt(cluster.connect(subscription.owner(), subscription.database()));
    String application = Subscription.APPLICATION + " " + subscription.id();
    target.run(
        "SET session_replication_role = replica; SET application_name = "
            + Identifiers.literal(application));
    if (!tookOver) {
      // The sessions of a frozen controller would keep their locks for as long as it stays so.
      target.run(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = ? AND usename = current_user AND pid <> pg_backend_pid()",
          application);
      tookOver = true;
    }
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
    all.putAll(LINK);
    requireFree();
    Endpoint endpoint = ConnectionString.parse(subscription.connection());
    Sql source = adopt(ConnectionString.connect(endpoint, all));
    source.run(PLAIN_SOURCE);
    BoundedMessages.impose(
        source.connection(),
        settings.containsKey("replication"),
        in ->
            new WatchedInput(in, source, () -> new Sql(ConnectionString.connect(endpoint, LINK))));
    if (!tookOverSource.getAndSet(true)) {
      ifAllowed(
          source,
          "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND classid = %d AND objid = %d AND objsubid = 2");
    }
    return source;
  }

  /** A subscription needs no right to these. Without it, a frozen controller costs only time. */
  private void ifAllowed(Sql source, String aboutMark) throws SQLException {
    try {
      source.run(aboutMark.formatted(MARK, ownNumber()));
    } catch (SQLException e) {
      if (!Sql.is(e, SqlState.INSUFFICIENT_PRIVILEGE)) {
        throw e;
      }
    }
  }

  /** Marks a session that keeps locks or a slot on the source, for the next controller to end. */
  Sql holding(Sql source) throws SQLException {
    ifAllowed(source, "SELECT pg_try_advisory_lock_shared(%d, %d)");
    return source;
  }

  private int ownNumber() {
    return Objects.hash(subscription.id(), subscription.slot()) & Integer.MAX_VALUE;
  }

  /** A first connection ends earlier sessions, which must not be those of a live command. */
  private void requireFree() throws SQLException {
    if (!tookOver && !tookOverSource.get()) {
      others.requireNoCommand(subscription);
    }
    requireOpen();
  }

  boolean isOpen() {
    return !closed;
  }

  void requireOpen() throws SQLException {
    if (closed) {
      throw Sql.refusal(SqlState.QUERY_CANCELED, "the command was given up");
    }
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
  <T> void forEach(Collection<T> tables, Snapshot snapshot, Task<T> task) throws SQLException {
    Queue<T> left = new ConcurrentLinkedQueue<>(tables);
    Queue<SQLException> failures = new ConcurrentLinkedQueue<>();
    try (ExecutorService workers = Executors.newCachedThreadPool()) {
      for (int i = 0; i < Math.min(TABLES_AT_ONCE, tables.size()); i++) {
        workers.execute(() -> {
          try (Sql source = holding(source())) {
            source.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
            source.run("SET TRANSACTION SNAPSHOT " + Identifiers.literal(snapshot.name()));
            for (T table; failures.isEmpty() && (table = left.poll()) != null; ) {
              task.run(source, table);
            }
          } catch (SQLException | RuntimeException | OutOfMemoryError e) {
            failures.add(Sql.failureOf(e));
          }
        });
      }
    }
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
  }

  /** A statement that waits does not notice that its client has gone, and would keep its slot. */
  private static void cancel(QueryExecutor session) {
    try {
      session.sendQueryCancel();
    } catch (SQLException _) {
      // The server is out of reach.
    }
  }

  @Override
  public void close() {
    closed = true;
    synchronized (opened) {
      for (Connection connection : opened) {
        try {
          if (!connection.isClosed()) {
            QueryExecutor session = connection.unwrap(BaseConnection.class).getQueryExecutor();
            connection.abort(Runnable::run);
            Thread.startVirtualThread(() -> cancel(session));
          }
        } catch (SQLException _) {
          // It was broken already.
        }
      }
    }
  }
}
