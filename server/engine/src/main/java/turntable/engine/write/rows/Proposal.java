package turntable.engine.write.rows;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Program;
import turntable.table.Row;

/**
 * One row of what a write proposes to do.
 *
 * @param key the stored row's key; null for an insert
 * @param changed the row's columns and then the write's extra ones, as the CHANGED slot holds them
 */
public record Proposal(
    Program.Action action, long id, long stamp, @Nullable RowKey key, @Nullable Object[] changed) {
  /** The action, the row id and the stamp come before the old key. */
  public static final int OLD_KEY = 3;

  public static final int ID = 1;

  /** By when the stored rows were written, as far as stamps and ids tell. */
  public static final Comparator<Proposal> AS_WRITTEN =
      Comparator.comparingLong(Proposal::stamp).thenComparingLong(Proposal::id);

  private static final List<Program.Action> ACTIONS = List.of(Program.Action.values());

  public static Proposal of(@Nullable Object[] row, Layout layout) {
    Program.Action action = actionOf((Long) requireNonNull(row[0]));
    int start = firstColumn(layout);
    @Nullable Object[] changed = Arrays.copyOfRange(row, start, row.length);
    if (action == Program.Action.INSERT) {
      return new Proposal(action, 0, 0, null, changed);
    }
    long id = (Long) requireNonNull(row[ID]);
    List<Object> key =
        layout.hasPrimaryKey() ? List.of(Arrays.copyOfRange(row, OLD_KEY, start)) : List.of(id);
    return new Proposal(
        action, id, (Long) requireNonNull(row[2]), layout.key(RowKey.PRIMARY, key), changed);
  }

  public static Program.Action actionOf(long code) {
    return ACTIONS.get((int) code);
  }

  public static int firstColumn(Layout layout) {
    return OLD_KEY + layout.keyColumns(RowKey.PRIMARY).length;
  }

  public RowKey oldKey() {
    return requireNonNull(key);
  }

  public boolean inserts() {
    return action == Program.Action.INSERT;
  }

  /** Whether the new row has the old one's primary key. */
  public boolean keepsKey(Layout layout) {
    int[] columns = layout.keyColumns(RowKey.PRIMARY);
    for (int i = 0; i < columns.length; i++) {
      if (!Objects.deepEquals(changed[columns[i]], oldKey().values().get(i))) {
        return false;
      }
    }
    return true;
  }

  /** A write with a locking subquery may lock a row first, and change it later. */
  public List<?> rowAndUse() {
    return List.of(id, action == Program.Action.LOCK);
  }

  public Proposal onlyLocked() {
    return new Proposal(Program.Action.LOCK, id, stamp, key, changed);
  }

  public boolean makesNewRow() {
    return inserts() || action == Program.Action.UPDATE;
  }

  /** This insert with the stored row that has its key, as the CONFLICTS slot holds them. */
  public @Nullable Object[] meeting(Row stored, Layout layout) {
    int width = layout.columns();
    @Nullable Object[] both = Arrays.copyOf(layout.fields(stored), 2 * width + 2);
    System.arraycopy(changed, 0, both, width + 2, width);
    return both;
  }

  /** The values that its row was joined to, as the JOINED slot holds them. */
  public @Nullable Object[] asPair(long number, int width) {
    @Nullable Object[] pair =
        Arrays.copyOfRange(changed, changed.length - (width - 2), changed.length + 2);
    pair[width - 2] = id;
    pair[width - 1] = number;
    return pair;
  }

  /** For one that a re-check made of a pair. */
  public int pairNumber() {
    return ((Long) requireNonNull(changed[changed.length - 1])).intValue();
  }

  public Row toRow(long rowId, long newStamp, Layout layout) {
    return new Row(
        rowId, newStamp, action == Program.Action.DELETE, Arrays.copyOf(changed, layout.columns()));
  }
}
