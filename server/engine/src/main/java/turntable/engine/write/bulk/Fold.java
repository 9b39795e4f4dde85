package turntable.engine.write.bulk;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.TableWriter;
import turntable.engine.write.chain.Version;
import turntable.engine.write.lock.RowKey;
import turntable.engine.write.lock.StagedRegion;
import turntable.engineapi.LockMode;
import turntable.table.Change;
import turntable.table.Row;

/**
 * A run of changes and their key locks, as files and one claim. Neither takes memory for each row.
 *
 * @param listed the locks that the claim does not give
 */
record Fold(Change change, StagedRegion region, Map<RowKey, LockMode> listed) {
  /** Past this many, rows that were locked for an update and left alone are written as they are. */
  private static final int MAX_UNCHANGED_ROWS = 10_000;

  /**
   * @param base a version at which all the keys were locked already
   * @param unchanged gives a locked row as it is, under a new stamp, or null if that is not known
   */
  static Fold of(
      TableWriter writer,
      List<Change> changes,
      Map<RowKey, LockMode> locks,
      Version base,
      long position,
      Function<RowKey, @Nullable Row> unchanged) {
    // Rows are quicker to find before they are in files.
    StagedRegion written = new StagedRegion(writer, new Change.Several(changes), base);
    Map<RowKey, LockMode> listed = new LinkedHashMap<>();
    locks.forEach((key, mode) -> {
      if (!written.locks(key, mode)) {
        listed.put(key, mode);
      }
    });

    List<Row> rewritten = new ArrayList<>();
    if (listed.size() > MAX_UNCHANGED_ROWS) {
      listed
          .entrySet()
          .removeIf(lock -> {
            Row row =
                lock.getKey().primary() && lock.getValue() == LockMode.FOR_NO_KEY_UPDATE
                    ? unchanged.apply(lock.getKey())
                    : null;
            return row != null && rewritten.add(row);
          });
    }
    Change merged =
        writer
            .changes()
            .merge(
                Stream.concat(changes.stream(), Stream.of(new Change.Rows(rewritten))).toList(),
                position);
    return new Fold(merged, new StagedRegion(writer, merged, base), listed);
  }

  static @Nullable Row restamped(@Nullable Row row, long stamp) {
    return row == null ? null : new Row(row.id(), stamp, false, row.values());
  }
}
