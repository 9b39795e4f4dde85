package turntable.table.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.table.Change;
import turntable.table.Snapshot;
import turntable.table.format.Schema;
import turntable.table.index.TableIndex;

/**
 * Checks the rows that commits have written against an index that no write was held to. Two rows
 * that share a key at the end both exist from the later one's commit on, so any snapshot since then
 * shows them.
 */
public final class ChangedRowsCheck {
  /** All the versions through this one are sound, and so many rows of the next. */
  public record Reached(long version, long rows) {}

  /** Smaller changes are read together, up to about this many rows. */
  private static final int LOT_ROWS = 1024;

  /** Looking a row up costs about as much as reading this many in a check of the whole table. */
  private static final int LOOK_UP_COST = 20;

  private final Snapshot newest;
  private final Definition.Key key;
  private final TableIndex index;
  private final boolean unique;
  private final Function<Change, BatchStream> reader;

  /** {@code reader} gives a change's rows as a snapshot's fields, and then whether each is gone. */
  public ChangedRowsCheck(
      Snapshot newest,
      Definition.Index declared,
      boolean unique,
      Function<Change, BatchStream> reader) {
    Definition.Table table = newest.definition();
    key = new Definition.Key("", List.of(), declared);
    Definition.Table keyed =
        new Definition.Table(
            table.columns(), table.primaryKey(), List.of(key), List.of(), table.nextColumnId());
    this.newest = newest.as(keyed);
    index = new Schema(keyed).indexes().of(key);
    this.unique = unique;
    this.reader = reader;
  }

  /**
   * Goes on through {@code changes}, which follow {@code from}, until the deadline. Null if the
   * whole table should be checked again: a row is at fault, or that is the quicker way.
   */
  public @Nullable Reached check(Reached from, List<Change> changes, Deadline deadline) {
    Reached reached = from;
    for (List<Change> lot : lots(changes)) {
      if (rows(lot) > Math.max(LOT_ROWS * LOOK_UP_COST, newest.estimatedRows() / LOOK_UP_COST)) {
        return null;
      }
      try (BatchStream stream = reader.apply(new Change.Several(lot))) {
        long done = 0;
        for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
          for (int row = 0; row < batch.size(); row++) {
            if (++done > reached.rows && !isSound(batch, row)) {
              return null;
            }
            if (lot.size() == 1 && done > reached.rows && deadline.passed()) {
              return new Reached(reached.version, done);
            }
          }
        }
      }
      reached = new Reached(reached.version + lot.size(), 0);
      if (deadline.passed()) {
        break;
      }
    }
    return reached;
  }

  /** The first change, which may be partly done, and each large one stand alone. */
  private static List<List<Change>> lots(List<Change> changes) {
    List<List<Change>> lots = new ArrayList<>();
    long room = 0;
    for (Change change : changes) {
      long rows = rows(List.of(change));
      if (lots.size() < 2 || rows > room) {
        lots.add(new ArrayList<>());
        room = LOT_ROWS;
      }
      lots.getLast().add(change);
      room -= rows;
    }
    return lots;
  }

  private static long rows(List<Change> changes) {
    long rows = 0;
    for (Change change : changes) {
      rows +=
          switch (change) {
            case Change.Rows listed -> listed.rows().size();
            case Change.Files files -> files.rows();
            case Change.Truncate _ -> 0;
            case Change.Several several -> rows(several.changes());
          };
    }
    return rows;
  }

  private boolean isSound(Batch batch, int place) {
    EagerThreads.giveWay();
    Batch one = Batches.slice(batch, place, 1);
    if (Boolean.TRUE.equals(one.columns()[one.columns().length - 1].get(0))) {
      return true;
    }
    List<Object> values;
    try {
      values = index.keyOrFailure(Batches.select(one, index.fieldsRead()));
    } catch (SqlException _) {
      return false;
    }
    return !unique || values == null || newest.findAll(key, values).size() < 2;
  }
}
