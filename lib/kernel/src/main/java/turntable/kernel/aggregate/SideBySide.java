package turntable.kernel.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;

/** The columns of streams that have the same number of rows, in batches of any sizes. */
final class SideBySide implements RowStream {
  private final List<RowStream> streams;
  private final @Nullable Rows[] unsent;

  SideBySide(List<RowStream> streams) {
    this.streams = streams;
    unsent = new Rows[streams.size()];
  }

  @Override
  public @Nullable Rows next() {
    int count = Integer.MAX_VALUE;
    for (int i = 0; i < unsent.length; i++) {
      Rows rows = unsent[i] == null ? streams.get(i).next() : unsent[i];
      unsent[i] = rows;
      count = Math.min(count, rows == null ? 0 : rows.size());
    }
    Rows all = null;
    for (int i = 0; count > 0 && i < unsent.length; i++) {
      Rows rows = requireNonNull(unsent[i]);
      all = all == null ? rows.slice(0, count) : all.beside(rows.slice(0, count));
      unsent[i] = count == rows.size() ? null : rows.slice(count, rows.size() - count);
    }
    return all;
  }
}
