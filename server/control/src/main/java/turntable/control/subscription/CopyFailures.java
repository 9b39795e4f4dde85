package turntable.control.subscription;

import java.sql.SQLException;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Why tables could not be copied. A reason stands while the copy is tried again, since that may
 * fail only at the last row.
 */
final class CopyFailures {
  /** For what fails before any table's turn, such as the snapshot. */
  private static final String ALL = "";

  private final Map<String, SQLException> byTable = new ConcurrentHashMap<>();

  /** Forgets the tables that no longer need a copy. */
  void keepOnly(Collection<Published> uncopied) {
    if (uncopied.isEmpty()) {
      byTable.clear();
    }
    byTable
        .keySet()
        .removeIf(name ->
            !name.equals(ALL) && uncopied.stream().noneMatch(table -> table.name().equals(name)));
  }

  void watchAll(Sql.Work copies) throws SQLException {
    try {
      copies.run();
    } catch (SQLException e) {
      if (!byTable.containsValue(e)) {
        byTable.put(ALL, e);
      }
      throw e;
    }
  }

  void watch(Published table, Sql.Work copy) throws SQLException {
    byTable.remove(ALL);
    try {
      copy.run();
      byTable.remove(table.name());
    } catch (SQLException | RuntimeException | OutOfMemoryError e) {
      SQLException reason = Sql.failureOf(e);
      byTable.put(table.name(), reason);
      throw reason;
    }
  }

  /** One that needs a person, if there is any. */
  Optional<SQLException> worst() {
    return byTable.values().stream().min(Comparator.comparing(Follower::isPassing));
  }
}
