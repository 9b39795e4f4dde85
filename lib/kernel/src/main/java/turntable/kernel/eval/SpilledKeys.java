package turntable.kernel.eval;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import turntable.kernel.runtime.Lazy;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.sort.Ordering;
import turntable.kernel.sort.Sorter;
import turntable.kernel.spill.Partitions;
import turntable.kernel.spill.SpillFile;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Vector;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/**
 * Keys without NULLs on disk, in short pages in the order of their hashes. One thread adds them
 * all, and then any may ask.
 */
final class SpilledKeys {
  /** A look-up decodes one page, and memory holds two longs for each. */
  private static final int PAGE_ROWS = 64;

  private final Run run;
  private final List<TypeCodec> codecs;
  private final Sorter sorter;
  private final LongArrayList firstHashes = new LongArrayList();
  private final LongArrayList positions = new LongArrayList();
  private final Lazy<SpillFile> file = new Lazy<>(this::write);

  SpilledKeys(List<SqlType> types, Run run) {
    this.run = run;
    codecs = types.stream().map(Types::codec).toList();
    sorter =
        new Sorter(run, new Ordering(List.of(Ordering.Key.ascending(0, SqlType.INT8))), Sorter.ALL);
  }

  void add(Rows keys) {
    long[] hashes = new long[keys.size()];
    Arrays.setAll(hashes, row -> Partitions.hash(keys, row, codecs, 0));
    sorter.add(
        new Rows(new Vector[] {new Vector.Longs(hashes, null, hashes.length)}, hashes.length)
            .beside(keys));
  }

  private SpillFile write() {
    SpillFile pages = new SpillFile(run);
    sorter
        .finish()
        .forEach(rows -> {
          for (int start = 0; start < rows.size(); start += PAGE_ROWS) {
            Batch page = rows.slice(start, Math.min(PAGE_ROWS, rows.size() - start)).toBatch();
            firstHashes.add(hashes(page)[0]);
            positions.add(pages.end());
            pages.write(page);
          }
        });
    return pages;
  }

  /** The row must have no NULL. */
  boolean contains(Rows keys, int row) {
    SpillFile pages = file.get();
    long hash = Partitions.hash(keys, row, codecs, 0);
    int found = Arrays.binarySearch(firstHashes.elements(), 0, firstHashes.size(), hash);
    int first = found < 0 ? ~found - 1 : found;
    if (first < 0) {
      return false;
    }
    if (holds(pages, first, hash, keys, row)) {
      return true;
    }
    // Different keys with one hash may lie in the pages on either side.
    while (first > 0 && firstHashes.getLong(first) == hash) {
      first--;
    }
    for (int page = first;
        found >= 0 && page < firstHashes.size() && firstHashes.getLong(page) <= hash;
        page++) {
      if (holds(pages, page, hash, keys, row)) {
        return true;
      }
    }
    return false;
  }

  private boolean holds(SpillFile pages, int number, long hash, Rows keys, int row) {
    Batch page = pages.read(positions.getLong(number)).batch();
    long[] hashes = hashes(page);
    for (int candidate = 0; candidate < page.size(); candidate++) {
      boolean equal = hashes[candidate] == hash;
      for (int key = 0; equal && key < codecs.size(); key++) {
        equal =
            codecs
                    .get(key)
                    .compare(
                        requireNonNull(keys.column(key).get(row)),
                        requireNonNull(page.columns()[key + 1].get(candidate)))
                == 0;
      }
      if (equal) {
        return true;
      }
    }
    return false;
  }

  private static long[] hashes(Batch page) {
    return ((Vector.Longs) page.columns()[0]).values();
  }
}
