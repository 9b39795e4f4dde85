package turntable.kernel.spill;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;

/**
 * One column that is appended to and then read by row number, from memory or from a few cached
 * pages of a file. One thread uses it.
 */
public final class Shelf {
  private static final int PAGE_ROWS = 1024;

  private final Form form;
  private final @Nullable SpillFile file;
  private final int cachedPages;
  private final LongArrayList positions = new LongArrayList();
  private final LinkedHashMap<Integer, Vector> recent = new LinkedHashMap<>(4, 1, true);
  private VectorBuilder unwritten;

  // The rows that were read last.
  private @Nullable Vector current;
  private int currentStart;

  /** Without a file, every row stays in memory. */
  public Shelf(Form form, @Nullable SpillFile file, int cachedPages) {
    this.form = form;
    this.file = file;
    this.cachedPages = cachedPages;
    unwritten = new VectorBuilder(form, 0);
  }

  public int size() {
    return positions.size() * PAGE_ROWS + unwritten.size();
  }

  public void add(@Nullable Object value) {
    unwritten.append(value);
    writeIfFull();
  }

  public void addInt(int value) {
    unwritten.appendLong(value);
    writeIfFull();
  }

  public void addAll(Vector values) {
    for (int start = 0; start < values.size(); ) {
      int count =
          file == null
              ? values.size()
              : Math.min(values.size() - start, PAGE_ROWS - unwritten.size());
      unwritten.append(values, start, count);
      start += count;
      writeIfFull();
    }
  }

  private void writeIfFull() {
    if (file != null && unwritten.size() == PAGE_ROWS) {
      positions.add(file.end());
      file.write(new Batch(new Vector[] {unwritten.build()}, PAGE_ROWS));
      unwritten = new VectorBuilder(form, PAGE_ROWS);
    }
  }

  public @Nullable Object get(int row) {
    return pageOf(row).get(row - currentStart);
  }

  public int intAt(int row) {
    return (int) ((Vector.Longs) pageOf(row)).values()[row - currentStart];
  }

  public Vector slice(int start, int count) {
    VectorBuilder out = new VectorBuilder(form, count);
    while (out.size() < count) {
      int row = start + out.size();
      Vector page = pageOf(row);
      out.append(
          page, row - currentStart, Math.min(count - out.size(), currentStart + page.size() - row));
    }
    return out.build();
  }

  private Vector pageOf(int row) {
    if (current == null || row < currentStart || row >= currentStart + current.size()) {
      int page = Math.min(row / PAGE_ROWS, positions.size());
      currentStart = page * PAGE_ROWS;
      current =
          page == positions.size() ? unwritten.build() : recent.computeIfAbsent(page, this::read);
      if (recent.size() > cachedPages) {
        recent.pollFirstEntry();
      }
    }
    return current;
  }

  private Vector read(int page) {
    return requireNonNull(file).read(positions.getLong(page)).batch().columns()[0];
  }
}
