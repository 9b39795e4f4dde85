package turntable.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Moves a schema's tables with the SQL that an administrator would use. */
public final class Move {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_LOSSES_IN_A_ROW = 40;

  /** Long enough for a controller, or the catalog, to be started again. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Only a frozen proxy neither answers nor refuses a short query in this time. */
  public static final Map<String, String> FOR_SHORT_QUERIES = Map.of("socketTimeout", "15");

  /** One row of turntable.migrations. */
  public record Status(
      long id, String state, long moved, long total, double secondsLeft, String note) {
    public boolean running() {
      return state.equals("running");
    }
  }

  private Move() {}

  /** Starts a migration and follows it until it is no longer running. */
  public static Status run(
      Endpoint endpoint, String engine, String pattern, Consumer<Status> progress)
      throws SQLException {
    long before;
    try (Connection connection = endpoint.connect();
        PreparedStatement call = connection.prepareStatement("CALL turntable.migrate(?, ?)")) {
      before = newest(connection);
      call.setString(1, engine);
      call.setString(2, pattern);
      call.execute();
    }
    return follow(
        endpoint,
        progress,
        PATIENCE,
        "id > ? AND undoes IS NULL AND engine = lower(?) AND tables = ?",
        before,
        engine,
        pattern);
  }

  /** Flips each table by a statement of its own, on several connections and with no pause. */
  public static void oneByOne(Endpoint endpoint, String engine, String schema, IntConsumer done)
      throws SQLException {
    List<String> flips = new ArrayList<>();
    try (Connection connection = endpoint.connect();
        PreparedStatement query =
            connection.prepareStatement(
                "SELECT format('ALTER TABLE %I.%I SET ENGINE %I', schemaname, tablename, ?::text) FROM pg_tables WHERE schemaname = ?")) {
      query.setString(1, engine);
      query.setString(2, schema);
      for (ResultSet rows = query.executeQuery(); rows.next(); ) {
        flips.add(rows.getString(1));
      }
    }
    endpoint.forEach(flips, done, Endpoint::executeRetrying);
  }

  /** Does {@code pause}, {@code resume} or {@code undo} to the newest, and follows the outcome. */
  public static Status steer(Endpoint endpoint, String action, Consumer<Status> progress)
      throws SQLException {
    long id;
    try (Connection connection = endpoint.connect()) {
      id = newest(connection);
      Endpoint.executeRetrying(
          connection, "CALL turntable.steer_migration(" + id + ", '" + action + "')");
    }
    return follow(endpoint, progress, PATIENCE, "id = ?", action.equals("undo") ? id + 1 : id);
  }

  /** Follows the migration that is now the newest. */
  public static Status follow(Endpoint endpoint, Consumer<Status> progress) throws SQLException {
    return follow(endpoint, progress, PATIENCE);
  }

  /** It fails once no controller has been seen for the time of its {@code patience}. */
  public static Status follow(Endpoint endpoint, Consumer<Status> progress, Duration patience)
      throws SQLException {
    long id;
    try (Connection connection = endpoint.connect(FOR_SHORT_QUERIES)) {
      id = newest(connection);
    }
    return follow(endpoint, progress, patience, "id = ?", id);
  }

  /** Zero if there has been none. */
  private static long newest(Connection connection) throws SQLException {
    try (PreparedStatement query =
            connection.prepareStatement("SELECT coalesce(max(id), 0) FROM turntable.migrations");
        ResultSet row = query.executeQuery()) {
      row.next();
      return row.getLong(1);
    }
  }

  /** Stays with the first that meets the condition, also while proxies restart. */
  private static Status follow(
      Endpoint endpoint,
      Consumer<Status> progress,
      Duration patience,
      String condition,
      Object... values)
      throws SQLException {
    long giveUpAt = System.nanoTime() + patience.toNanos();
    for (int losses = 0; ; LockSupport.parkNanos(POLL_NANOS)) {
      try (Connection connection = endpoint.connect(FOR_SHORT_QUERIES)) {
        for (; ; LockSupport.parkNanos(POLL_NANOS)) {
          Optional<Status> status = first(connection, condition, values);
          losses = 0;
          status.ifPresent(progress);
          if (status.isPresent() && !status.get().running()) {
            return status.get();
          }
          if (status.isPresent() && seesController(connection)) {
            giveUpAt = System.nanoTime() + patience.toNanos();
          } else if (System.nanoTime() - giveUpAt > 0) {
            throw new SQLException(
                "no controller is seen to run; the migration goes on once one does, and migrate then follows it",
                "55000");
          }
        }
      } catch (SQLException e) {
        if (!Endpoint.isDoubt(e)
            || ++losses > MAX_LOSSES_IN_A_ROW
            || System.nanoTime() - giveUpAt > 0) {
          throw e;
        }
      }
    }
  }

  private static boolean seesController(Connection connection) throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement("SELECT FROM turntable.nodes WHERE role = 'controller'")) {
      return query.executeQuery().next();
    } catch (SQLException e) {
      if (!Endpoint.isRefusal(e)) {
        throw e;
      }
      return false;
    }
  }

  /** Empty if the cluster refused to say just now. */
  private static Optional<Status> first(Connection connection, String condition, Object[] values)
      throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT id, state, moved, total, seconds_left, note FROM turntable.migrations WHERE "
                + condition
                + " ORDER BY id LIMIT 1")) {
      for (int i = 0; i < values.length; i++) {
        query.setObject(i + 1, values[i]);
      }
      ResultSet row = query.executeQuery();
      if (!row.next()) {
        throw new IllegalArgumentException("there has been no migration");
      }
      return Optional.of(
          new Status(
              row.getLong(1),
              row.getString(2),
              row.getLong(3),
              row.getLong(4),
              row.getDouble(5),
              row.getString(6)));
    } catch (SQLException e) {
      if (!Endpoint.isRefusal(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** When each table of the schema flipped, in microseconds, by its name. */
  public static Map<String, List<Long>> flipTimes(Connection connection, String schema)
      throws SQLException {
    Map<String, List<Long>> times = new HashMap<>();
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT table_name, (extract(epoch FROM moved_at) * 1000000)::bigint FROM turntable.moves WHERE table_schema = ?")) {
      query.setString(1, schema);
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          times.computeIfAbsent(rows.getString(1), _ -> new ArrayList<>()).add(rows.getLong(2));
        }
      }
    }
    return times;
  }
}
