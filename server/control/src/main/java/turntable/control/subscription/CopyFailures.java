package turntable.control.subscription;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.net.Deadline;

/**
 * Why tables could not be copied. A reason stands while the copy is tried again, since that may
 * fail only at the last row. It ends once the table here is redefined, or the source restarts.
 */
final class CopyFailures {
  /** For what fails before any table's turn, such as the snapshot. */
  private static final String ALL = "";

  /** Shorter waits for the source's transactions are usual. */
  private static final Duration LONG_WAIT = Duration.ofSeconds(10);

  private final Map<String, SQLException> byTable = new ConcurrentHashMap<>();

  /** By table, those under which its copy last failed. */
  private final Map<String, String> circumstances = new ConcurrentHashMap<>();

  /** Null unless the copies wait for their snapshot. */
  private volatile @Nullable Deadline snapshotDue;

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
    snapshotDue = Deadline.after(LONG_WAIT);
    try {
      copies.run();
    } catch (SQLException e) {
      if (!byTable.containsValue(e)) {
        byTable.put(ALL, e);
      }
      throw e;
    } finally {
      snapshotDue = null;
    }
  }

  /** {@code now} gives a text that changes with the table's circumstances, or null if unknown. */
  void watch(Published table, Supplier<@Nullable String> now, Sql.Work copy) throws SQLException {
    snapshotDue = null;
    byTable.remove(ALL);
    String before = circumstances.remove(table.name());
    if (before != null && !before.equals(Objects.requireNonNullElse(now.get(), before))) {
      byTable.remove(table.name());
    }
    try {
      copy.run();
      byTable.remove(table.name());
    } catch (SQLException | RuntimeException | OutOfMemoryError e) {
      SQLException reason = Sql.failureOf(e);
      circumstances.put(table.name(), Objects.requireNonNullElse(now.get(), ""));
      byTable.put(table.name(), reason);
      throw reason;
    }
  }

  /** Why the copies have not begun, if that has taken long. */
  @Nullable String delay() {
    Deadline due = snapshotDue;
    return due != null && due.passed()
        ? "a copy waits for a writing transaction that is still open on the source's server"
        : null;
  }

  /** One that needs a person, if there is any. */
  Optional<SQLException> worst() {
    return byTable.values().stream().min(Comparator.comparing(Follower::isPassing));
  }
}
