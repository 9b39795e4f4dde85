package turntable.control.subscription;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Subscription;
import turntable.sql.SqlState;

/**
 * How far a subscription has got. It is kept in a table, so that it commits with the rows. Each
 * change fails if another has made it first, so two controllers never apply anything twice.
 */
final class Progress {
  /** The row of the stream's position. Each other has the position of a table's copy. */
  private static final String STREAM = "";

  private final String table;
  private final Map<String, Long> positions = new ConcurrentHashMap<>();

  Progress(Sql target, Subscription subscription) throws SQLException {
    table = schemaOf(subscription) + ".progress";
    if (target.texts("SELECT 1 WHERE to_regclass(?) IS NOT NULL", table).isEmpty()) {
      target.run(
          "CREATE SCHEMA IF NOT EXISTS %s; CREATE TABLE %2$s (name text PRIMARY KEY, lsn bigint NOT NULL); INSERT INTO %2$s VALUES (?, ?)"
              .formatted(schemaOf(subscription), table),
          STREAM,
          subscription.start());
    }
    target
        .query(row -> Map.entry(row.getString(1), row.getLong(2)), "SELECT name, lsn FROM " + table)
        .forEach(row -> positions.put(row.getKey(), row.getValue()));
  }

  static void drop(Sql target, Subscription subscription) throws SQLException {
    target.run("DROP SCHEMA IF EXISTS " + schemaOf(subscription) + " CASCADE");
  }

  private static String schemaOf(Subscription subscription) {
    return "turntable_subscription_" + subscription.id();
  }

  /** Every commit before it has been applied. */
  long position() {
    return requireNonNull(positions.get(STREAM));
  }

  void advance(Sql target, long position) throws SQLException {
    String update = "UPDATE " + table + " SET lsn = ? WHERE name = ? AND lsn = ?";
    if (target.run(update, position, STREAM, position()) != 1) {
      throw Sql.refusal(SqlState.SERIALIZATION_FAILURE, "another controller has gone ahead");
    }
    positions.put(STREAM, position);
  }

  /** The table's copy has every commit before this. Null if it has not been copied. */
  @Nullable Long copiedAt(String name) {
    return positions.get(name);
  }

  int tables() {
    return positions.size() - 1;
  }

  void noteCopy(Sql target, String name, long position) throws SQLException {
    target.run("INSERT INTO " + table + " VALUES (?, ?)", name, position);
    positions.put(name, position);
  }
}
