package turntable.control.subscription;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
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

  /** What had published each table when it was copied. See {@link Source#memberships}. */
  private final Map<String, List<String>> memberships = new ConcurrentHashMap<>();

  private record Stored(String name, long position, String memberships) {}

  Progress(Sql target, Subscription subscription) throws SQLException {
    table = schemaOf(subscription) + ".progress";
    if (target.texts("SELECT 1 WHERE to_regclass(?) IS NOT NULL", table).isEmpty()) {
      target.run(
          "CREATE SCHEMA IF NOT EXISTS %s; CREATE TABLE %2$s (name text PRIMARY KEY, lsn bigint NOT NULL, memberships text NOT NULL); INSERT INTO %2$s VALUES (?, ?, '')"
              .formatted(schemaOf(subscription), table),
          STREAM,
          subscription.start());
    }
    for (Stored each :
        target.query(
            row -> new Stored(row.getString(1), row.getLong(2), row.getString(3)),
            "SELECT name, lsn, memberships FROM " + table)) {
      positions.put(each.name(), each.position());
      memberships.put(each.name(), List.of(each.memberships().split(" ")));
    }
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

  /** Whether it has been copied, and one of these memberships has lasted ever since. */
  boolean follows(String name, List<String> present) {
    return !Collections.disjoint(memberships.getOrDefault(name, List.of()), present);
  }

  /** Until the stream has reached every copy's position, the tables show different moments. */
  boolean isOfOneMoment() {
    return position() == Collections.max(positions.values());
  }

  boolean hasNoTables() {
    return positions.size() == 1;
  }

  void noteCopy(Sql target, String name, long position, List<String> present) throws SQLException {
    if (copiedAt(name) != null) {
      target.run("DELETE FROM " + table + " WHERE name = ? AND lsn = ?", name, copiedAt(name));
    }
    target.run(
        "INSERT INTO " + table + " VALUES (?, ?, ?)", name, position, String.join(" ", present));
    memberships.put(name, present);
    positions.put(name, position);
  }
}
