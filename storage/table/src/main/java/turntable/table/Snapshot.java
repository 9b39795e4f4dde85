package turntable.table;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.kernel.DataSource;
import turntable.kernel.OrderedRows;
import turntable.kernel.Restriction;
import turntable.sql.schema.Definition;
import turntable.table.read.Split;
import turntable.table.read.SplitReader;

/**
 * A table's rows at one version. As a data source it has the table's columns, then the row id and
 * the stamp.
 */
public interface Snapshot extends DataSource {
  long tableId();

  /** The committed version underneath any changes laid on top. */
  long version();

  Definition.Table definition();

  /** The live row with this key. */
  @Nullable Row find(List<Object> key);

  /**
   * Whether {@link #find} may have to fetch a page that neighbouring calls are unlikely to share.
   */
  boolean isDearToFind(List<Object> key);

  /**
   * Runs work that will {@link #find} these primary keys one by one, on this thread, in this or
   * another snapshot of the table. They are then looked up together.
   */
  <T extends @Nullable Object> T withKeysAtHand(List<List<Object>> keys, Supplier<T> work);

  /** The live row with these values in one of the definition's unique keys. */
  @Nullable Row findUnique(Definition.Key constraint, List<Object> values);

  /** As {@link #findUnique}, for a key that the rows have not been held to. */
  List<Row> findAll(Definition.Key constraint, List<Object> values);

  /** For EXPLAIN: the index that a scan would use, or with {@code wanted} a scan in order. */
  Definition.@Nullable Index indexFor(
      int[] fields, List<Restriction> restrictions, OrderedRows.@Nullable Wanted wanted);

  /**
   * Plans a {@link #scan} as one to {@code maxSplits} parts, in key order. Another call may cut
   * elsewhere, so a reader must take all its parts from one.
   */
  List<Split> split(int[] fields, List<Restriction> restrictions, int maxSplits);

  /**
   * About how many rows a scan would read, after pruning. It may stop counting at {@code enough}.
   */
  long rowsToScan(List<Restriction> restrictions, long enough);

  /** Reads this snapshot's splits through the node's cache. */
  SplitReader splitReader();

  /** This snapshot with a change laid on top, in time proportional to the change. */
  Snapshot with(Change change);

  /** False only if no change that was laid on it writes this primary key. It reads no file. */
  boolean mayHaveStaged(List<Object> key);

  /** Whether a change that was laid on it writes or deletes the row with this primary key. */
  boolean hasStaged(List<Object> key);

  /** The changes that were laid on it, over an empty table. */
  Snapshot onlyStaged();

  /** The same rows under a definition that adds, drops or renames columns. */
  Snapshot as(Definition.Table definition);
}
