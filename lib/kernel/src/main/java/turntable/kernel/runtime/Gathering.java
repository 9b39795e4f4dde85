package turntable.kernel.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;

/**
 * Joins a stream's batches into ones that grow to a limit. A reader that stops early has then
 * waited for few rows more than it took.
 */
public final class Gathering implements RowStream {
  private static final int GROWTH = 8;
  private static final long MAX_BYTES = 4 << 20;

  private final RowStream input;
  private final int maxRows;
  private final long maxBytes;
  private int enough = 1;

  public Gathering(RowStream input, int maxRows) {
    this(input, maxRows, MAX_BYTES);
  }

  public Gathering(RowStream input, int maxRows, long maxBytes) {
    this.input = input;
    this.maxRows = maxRows;
    this.maxBytes = maxBytes;
  }

  @Override
  public @Nullable Rows next() {
    Rows rows = input.next();
    return rows == null ? null : withMore(rows);
  }

  /** Rows that the caller took from the input itself, and those that follow them. */
  public Rows withMore(Rows first) {
    Rows rows = first.size() < enough ? gather(first) : first;
    enough = (int) Math.min((long) GROWTH * rows.size(), maxRows);
    return rows;
  }

  private Rows gather(Rows first) {
    List<Batch> parts = new ArrayList<>();
    long size = 0;
    long bytes = 0;
    for (Rows rows = first;
        rows != null;
        rows = size < enough && bytes < maxBytes ? input.next() : null) {
      parts.add(rows.kept().toBatch());
      size += rows.size();
      bytes += Batches.bytes(parts.getLast());
    }
    return Rows.of(Batches.concat(parts));
  }
}
