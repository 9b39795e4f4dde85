package turntable.table.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.table.cache.DataFile;
import turntable.table.cache.FileStore;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.index.AccessPaths;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;

/** Tells about how many rows a scan would read, from the bounds of files and pages. */
public record ScanSize(FileStore store, Schema schema, List<Restriction> restrictions) {
  /** Pages are counted only in this many files of a run, as that means opening them. */
  private static final int MAX_OPENED_FILES = 3;

  /** It may stop counting at {@code enough}. */
  public long upTo(List<Layer> layers, long enough) {
    List<Restriction> stored = schema.stored(restrictions);
    KeyRanges ranges = KeyRanges.of(KeyRange.covering(schema, stored));
    if (ranges == null) {
      return 0;
    }
    long rows = 0;
    Pruner pruner = Pruner.besideKeyRanges(schema, stored);
    for (int i = 0; i < layers.size() && rows < enough; i++) {
      rows +=
          LayerReader.requireKey(layers.get(i), schema) instanceof Run run
              ? in(run, ranges.hull(), pruner, enough - rows)
              : layers.get(i).rows();
    }
    return ranges.first().isOneKey()
        ? Math.min(rows, (long) AccessPaths.FETCH_COST * ranges.all().size())
        : rows;
  }

  private long in(Run run, KeyRange range, Pruner pruner, long enough) {
    if (run.isForeign()) {
      return new ForeignWalk(store, run, pruner).rowsIn(range, enough);
    }
    Supplier<@Nullable Segment> files = store.dataFiles(run.root(), range, pruner);
    List<Segment> first = new ArrayList<>();
    long rows = 0;
    for (Segment file = files.get(); file != null; file = files.get()) {
      first.add(file);
      rows += file.rows();
      if (first.size() > MAX_OPENED_FILES && rows >= enough) {
        break;
      }
    }
    return first.size() > MAX_OPENED_FILES
        ? rows
        : first.stream().mapToLong(file -> inPages(store.open(file), range, pruner)).sum();
  }

  private static long inPages(DataFile file, KeyRange range, Pruner pruner) {
    long rows = 0;
    for (int page = file.firstPage(range, 0), end = file.endPage(range); page < end; page++) {
      rows += pruner.mayMatch(file.index(), page) ? file.index().rowsIn(page) : 0;
    }
    return rows;
  }
}
