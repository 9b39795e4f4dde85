package turntable.table;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.TableLog;
import turntable.kernel.vector.BatchStream;
import turntable.sql.schema.Definition;
import turntable.table.read.Split;
import turntable.table.upkeep.IndexUpkeep;

/** A node's access to stored tables, with its caches. Calls block. */
public interface Tables {
  /**
   * Exactly this version, which a read point at {@code position} showed. No request is made if it
   * is cached.
   */
  Snapshot at(long tableId, long version, long position, Definition.Table definition);

  /**
   * The newest version that this node has opened or committed, if it did so under this definition.
   * Others may have been committed since.
   */
  @Nullable Snapshot newestSeen(long tableId, Definition.Table definition);

  /** The version that was the head at an earlier position. */
  Snapshot atPosition(long tableId, long position, Definition.Table definition);

  /**
   * The same for the definition of that position, even if the table has since been redefined or
   * dropped. Its version is the position, negated.
   */
  Snapshot asItWas(long tableId, long position, Definition.Table definition);

  /** A split with the same rows, in the files that hold its version now. */
  Split renew(Split split);

  /** A table that is not committed yet. */
  Snapshot empty(long tableId, Definition.Table definition);

  /**
   * Tells the cache of a commit that this node has seen succeed, which saves fetching it, and
   * starts upkeep in the background if that is due. Never blocks.
   */
  void committed(
      long tableId, long version, long position, Change change, Definition.Table definition);

  /** The changes after one version through another, oldest first. */
  List<Change> changesBetween(
      long tableId,
      long afterVersion,
      long throughVersion,
      long position,
      Definition.Table definition);

  /** The retained versions, oldest first, without their changes. */
  List<TableLog.Version> history(long tableId, long position);

  /**
   * Starts a change of any size. Files are named by {@code position}, the statement's read point.
   */
  ChangeWriter writer(long tableId, long position, Definition.Table definition);

  /** One change of the runs that other processes wrote. Null if the ranges of two overlap. */
  Change.@Nullable Files join(
      long tableId, long position, List<byte[]> runs, Definition.Table definition);

  /** Whether even a change of one row must go through {@link #writer}, and not ride in the log. */
  boolean filesOnly();

  /** A change as it is stored in a part, with columns named by id. */
  default byte[] encode(Change change, Definition.Table definition) {
    return encoder(definition).apply(change);
  }

  /** As {@link #encode}, for many changes. Looking the definition up costs more than a row does. */
  Function<Change, byte[]> encoder(Definition.Table definition);

  Change decode(byte[] change, Definition.Table definition);

  /**
   * Whether both changes write some one key, or either empties the table. Changes far apart cost no
   * read.
   */
  boolean overlap(Change first, Change second, Definition.Table definition);

  /**
   * One change with the effect of these in order, as a few runs of files. Merging the result with
   * further changes, again and again, rewrites each row only a logarithmic number of times.
   */
  Change merge(long tableId, long position, List<Change> changes, Definition.Table definition);

  /** A change's rows in key order as a snapshot's fields, then a boolean that marks deletes. */
  BatchStream read(Change change, Definition.Table definition);

  /** Loads the table's metadata, and its pages while the cache has room, up to a tenth of it. */
  void warm(long tableId, long position, Definition.Table definition);

  /** Those of the wanted tables that statements have used, and that are still in the cache. */
  List<UsedTable> used(LongPredicate wanted);

  /** The tables that have had dozens of statements within a second, since the last call. */
  List<UsedTable> takeBusy();

  /**
   * Moves the tail into files if it has grown enough, or in any case if {@code now}, and compacts
   * if needed. Takes no version.
   */
  void upkeep(long tableId, boolean now);

  /** Moves the tail into files, and leaves any compaction to the background. */
  void flush(long tableId, long position);

  /**
   * Whether the indexes that the table had at {@code position} are all built. If not, this node
   * builds them, and the call waits for that no longer than {@code wait}.
   */
  boolean buildIndexes(long tableId, long position, Duration wait);

  /** The builds under way on this node. */
  List<IndexUpkeep.Progress> indexBuilds();
}
