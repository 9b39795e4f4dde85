package turntable.kernel;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.type.SqlType;

/** Rows held in memory, already in the order of the source's key if it has one. It never seeks. */
public final class MemorySource implements DataSource {
  private final List<Batch> batches;

  public MemorySource(List<Batch> batches) {
    this.batches = List.copyOf(batches);
  }

  public static MemorySource ofRows(List<SqlType> types, List<@Nullable Object[]> rows) {
    List<Batch> batches = new ArrayList<>();
    for (int start = 0; start < rows.size(); start += Batches.ROWS) {
      batches.add(
          Batches.of(types, rows.subList(start, Math.min(rows.size(), start + Batches.ROWS))));
    }
    return new MemorySource(batches);
  }

  @Override
  public long estimatedRows() {
    long rows = 0;
    for (Batch batch : batches) {
      rows += batch.size();
    }
    return rows;
  }

  @Override
  public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
    int share = Math.max(1, Math.ceilDiv(batches.size(), maxStreams));
    List<BatchStream> streams = new ArrayList<>();
    for (int start = 0; start < batches.size(); start += share) {
      BatchStream whole =
          Batches.stream(batches.subList(start, Math.min(batches.size(), start + share)));
      streams.add(() -> {
        Batch batch = whole.next();
        return batch == null ? null : Batches.select(batch, fields);
      });
    }
    return streams.isEmpty() ? List.of(() -> null) : streams;
  }
}
