package turntable.parquet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.jspecify.annotations.Nullable;
import turntable.parquet.page.Damage;

/** The indexes of some chunks' pages, where the writer made them, fetched together. */
final class PageIndexes {
  private final RangedFile file;
  private final Host memory;
  private final Map<Long, byte[]> fetched = new HashMap<>();

  PageIndexes(RangedFile file, Host memory) {
    this.file = file;
    this.memory = memory;
  }

  /** Fetches where the chunks' pages are, and with {@code bounds} also what they hold. */
  void fetch(List<ColumnChunk> chunks, boolean bounds) {
    List<Runnable> reads = new ArrayList<>();
    for (ColumnChunk chunk : chunks) {
      if (chunk.isSetOffset_index_offset() && (!bounds || chunk.isSetColumn_index_offset())) {
        plan(chunk.getOffset_index_offset(), chunk.getOffset_index_length(), reads);
        if (bounds) {
          plan(chunk.getColumn_index_offset(), chunk.getColumn_index_length(), reads);
        }
      }
    }
    file.runAll(reads);
  }

  private void plan(long position, int length, List<Runnable> reads) {
    if (!fetched.containsKey(position)) {
      Objects.checkFromIndexSize(position, length, file.size());
      memory.reserve((long) Thrift.GROWTH * length);
      byte[] bytes = new byte[length];
      fetched.put(position, bytes);
      reads.add(() -> file.read(position, bytes, 0, length));
    }
  }

  @Nullable ColumnIndex bounds(ColumnChunk chunk) {
    byte[] bytes =
        chunk.isSetColumn_index_offset() ? fetched.get(chunk.getColumn_index_offset()) : null;
    return bytes == null ? null : Thrift.parse(new ColumnIndex(), bytes, 0, bytes.length);
  }

  /** For a flat column. Empty if they are not known. */
  List<PageLocation> locations(ColumnChunk chunk) {
    byte[] bytes =
        chunk.isSetOffset_index_offset() ? fetched.get(chunk.getOffset_index_offset()) : null;
    if (bytes == null) {
      return List.of();
    }
    List<PageLocation> pages =
        requireNonNull(Thrift.parse(new OffsetIndex(), bytes, 0, bytes.length).getPage_locations());
    long rows = requireNonNull(chunk.getMeta_data()).getNum_values();
    boolean hasEmptyPage = false;
    for (int page = 0; page < pages.size(); page++) {
      long start = pages.get(page).getFirst_row_index();
      long end = page + 1 < pages.size() ? pages.get(page + 1).getFirst_row_index() : rows;
      if (end < start || (page == 0 && start != 0)) {
        throw Damage.of("its index of pages is out of order");
      }
      hasEmptyPage |= end == start;
    }
    return hasEmptyPage ? List.of() : pages;
  }
}
