package turntable.sql.schema;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.syntax.Expression.ColumnId;

/**
 * A trigger, as its table, partition or view holds it.
 *
 * @param id its object id
 * @param parentId for a partition's copy of a row trigger, the id of the original; else 0
 * @param columnIds those of UPDATE OF
 */
public record Trigger(
    long id,
    long parentId,
    String name,
    Timing timing,
    List<Event> events,
    List<Integer> columnIds,
    boolean forEachRow,
    Action action,
    @Nullable Constraint constraint,
    Mode mode,
    @Nullable String comment) {

  /** The ranges that a condition reads. */
  public static final int OLD = 1;

  public static final int NEW = 2;

  /** The id of the one built-in function that a trigger can call. */
  public static final long SUPPRESS_REDUNDANT_UPDATES = 1291;

  public static final String BUILT_IN_NAME = "suppress_redundant_updates_trigger";

  public enum Timing {
    BEFORE,
    AFTER,
    INSTEAD_OF;

    public String sql() {
      return name().replace('_', ' ');
    }
  }

  /** In the order in which a definition lists them. */
  public enum Event {
    INSERT,
    DELETE,
    UPDATE,
    TRUNCATE
  }

  /** In which sessions it fires. */
  public enum Mode {
    ORIGIN,
    REPLICA,
    ALWAYS,
    DISABLED;

    public boolean firesIn(boolean replica) {
      return this == ALWAYS || this == (replica ? REPLICA : ORIGIN);
    }
  }

  /** {@code oldTable} and {@code newTable} are the names of its transition tables. */
  public record Action(
      @Nullable StoredTree condition,
      long functionId,
      List<String> arguments,
      @Nullable String oldTable,
      @Nullable String newTable) {
    public boolean hasTables() {
      return oldTable != null || newTable != null;
    }
  }

  /**
   * What a constraint trigger has besides.
   *
   * @param id the object id of the constraint
   * @param name it stays when the trigger is renamed
   * @param fromOid the table that FROM names, or 0
   */
  public record Constraint(long id, String name, KeyRules.Timing timing, long fromOid) {}

  public boolean isDeferrable() {
    return constraint != null && constraint.timing != KeyRules.Timing.NOT_DEFERRABLE;
  }

  public boolean isInitiallyDeferred() {
    return constraint != null && constraint.timing == KeyRules.Timing.INITIALLY_DEFERRED;
  }

  public boolean uses(int columnId) {
    return columnIds.contains(columnId)
        || (action.condition != null
            && action.condition.all(ColumnId.class).anyMatch(each -> each.column() == columnId));
  }

  /** The ids of its function and of the table in FROM. */
  public Stream<Long> namedEntries() {
    return Stream.of(action.functionId, constraint == null ? 0 : constraint.fromOid)
        .filter(each -> each != 0);
  }

  public Trigger withName(String changed) {
    return new Trigger(
        id,
        parentId,
        changed,
        timing,
        events,
        columnIds,
        forEachRow,
        action,
        constraint,
        mode,
        comment);
  }

  public Trigger with(Mode changed) {
    return new Trigger(
        id,
        parentId,
        name,
        timing,
        events,
        columnIds,
        forEachRow,
        action,
        constraint,
        changed,
        comment);
  }

  public Trigger withComment(@Nullable String changed) {
    return new Trigger(
        id,
        parentId,
        name,
        timing,
        events,
        columnIds,
        forEachRow,
        action,
        constraint,
        mode,
        changed);
  }

  /** Its copy for a partition. */
  public Trigger passedDown(LongSupplier ids) {
    return new Trigger(
        ids.getAsLong(),
        id,
        name,
        timing,
        events,
        columnIds,
        forEachRow,
        action,
        constraint == null
            ? null
            : new Constraint(ids.getAsLong(), name, constraint.timing, constraint.fromOid),
        mode,
        null);
  }

  /** The same, once its table's columns have other ids. */
  public Trigger renumbered(UnaryOperator<Integer> column) {
    StoredTree condition =
        action.condition == null
            ? null
            : action.condition.map(
                ColumnId.class,
                old -> new ColumnId(old.range(), column.apply(old.column()), old.part()));
    return new Trigger(
        id,
        parentId,
        name,
        timing,
        events,
        columnIds.stream().map(column).toList(),
        forEachRow,
        new Action(
            condition, action.functionId, action.arguments, action.oldTable, action.newTable),
        constraint,
        mode,
        comment);
  }
}
