package turntable.kernel.spill;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.sql.memory.Effort;
import turntable.sql.memory.ValueSizes;

/**
 * One column that is appended to and then read by row number, from memory or from a few cached
 * pages of a file. One thread uses it.
 */
public final class Shelf {
  private static final int PAGE_ROWS = 1024;

  /** Wide values end a page early. */
  private static final long PAGE_BYTES = 128 << 10;

  /** Where full pages go. */
  public interface Room {
    /** Whether this many more bytes may stay in memory. */
    boolean tryKeep(long bytes);

    SpillFile file();
  }

  /** Its values, or else where they are in the file. */
  private record Page(@Nullable Vector values, long position, boolean oversized) {}

  private final Form form;
  private final Room room;
  private final int cachedPages;
  private final List<Page> pages = new ArrayList<>();
  private final IntArrayList pageStarts = new IntArrayList();
  private final LinkedHashMap<Long, Vector> recent = new LinkedHashMap<>(4, 1, true);
  private long widestSpilled;

  // The page that is being filled. A value that follows itself is held once, but written each time.
  private VectorBuilder open;
  private int openStart;
  private long bytesToHold;
  private long bytesToWrite;
  private @Nullable Object lastValue;

  // The rows that were read last.
  private @Nullable Vector current;
  private int currentStart;

  public Shelf(Form form, Room room, int cachedPages) {
    this.form = form;
    this.room = room;
    this.cachedPages = cachedPages;
    open = new VectorBuilder(form, 0);
  }

  public int size() {
    return openStart + open.size();
  }

  /** About the most that reading a row back from the file takes. */
  public long widestSpilled() {
    return widestSpilled;
  }

  @SuppressWarnings("ReferenceEquality")
  public void add(@Nullable Object value) {
    open.append(value);
    if (form == Form.BOXED || form == Form.DECIMALS) {
      long bytes = ValueSizes.of(value);
      bytesToWrite += bytes;
      bytesToHold += value == lastValue ? 0 : bytes;
      lastValue = value;
    }
    closeIfFull();
  }

  public void addInt(int value) {
    open.appendLong(value);
    closeIfFull();
  }

  public void addAll(Vector values) {
    for (int start = 0; start < values.size(); ) {
      if (values instanceof Vector.Boxed) {
        add(values.get(start++));
      } else {
        int count = Math.min(values.size() - start, PAGE_ROWS - open.size());
        open.append(values, start, count);
        start += count;
        closeIfFull();
      }
    }
  }

  private void closeIfFull() {
    if (open.size() == PAGE_ROWS || bytesToWrite >= PAGE_BYTES) {
      // Every loop over a window's rows fills a shelf.
      Effort.pause();
      pages.add(store(open.build()));
      pageStarts.add(openStart);
      openStart += open.size();
      open = new VectorBuilder(form, open.size());
      bytesToHold = 0;
      bytesToWrite = 0;
    }
  }

  private Page store(Vector values) {
    if (room.tryKeep(
        bytesToHold + 2 * ValueSizes.OBJECT_BYTES + (long) Long.BYTES * values.size())) {
      return new Page(values, 0, false);
    }
    SpillFile file = room.file();
    long position = file.end();
    file.write(new Batch(new Vector[] {values}, values.size()));
    widestSpilled = Math.max(widestSpilled, bytesToWrite / values.size());
    lastValue = null;
    return new Page(null, position, bytesToWrite > 2 * PAGE_BYTES);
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
      if (row >= openStart) {
        currentStart = openStart;
        current = open.build();
      } else {
        int page = pageNumber(row);
        currentStart = pageStarts.getInt(page);
        current = read(pages.get(page));
      }
    }
    return current;
  }

  private int pageNumber(int row) {
    if (openStart == (long) pages.size() * PAGE_ROWS) {
      return row / PAGE_ROWS;
    }
    int found = Arrays.binarySearch(pageStarts.elements(), 0, pages.size(), row);
    return found < 0 ? ~found - 1 : found;
  }

  private Vector read(Page page) {
    Vector values = page.values != null ? page.values : recent.get(page.position);
    if (values == null) {
      values = room.file().read(page.position).batch().columns()[0];
      recent.put(page.position, values);
      while (recent.size() > (page.oversized ? 1 : cachedPages)) {
        recent.pollFirstEntry();
      }
    }
    return values;
  }
}
