package turntable.kernel.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;

/** Makes batches from batches and rows, and back. */
public final class Batches {
  /**
   * The usual size of a batch: enough to hide the cost of each call, and small enough for its
   * columns to stay in the processor's cache.
   */
  public static final int ROWS = 2048;

  private Batches() {}

  /** One batch of all the rows, which may be none. */
  public static Batch of(List<SqlType> types, List<@Nullable Object[]> rows) {
    Vector[] columns = new Vector[types.size()];
    for (int column = 0; column < columns.length; column++) {
      VectorBuilder builder = new VectorBuilder(types.get(column), rows.size());
      for (@Nullable Object[] row : rows) {
        builder.append(row[column]);
      }
      columns[column] = builder.build();
    }
    return new Batch(columns, rows.size());
  }

  public static @Nullable Object[] row(Batch batch, int row) {
    @Nullable Object[] values = new Object[batch.columns().length];
    for (int column = 0; column < values.length; column++) {
      values[column] = batch.columns()[column].get(row);
    }
    return values;
  }

  /** Reads every row, and closes the stream. */
  public static List<@Nullable Object[]> rows(BatchStream stream) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (Batch batch : drain(stream)) {
      for (int row = 0; row < batch.size(); row++) {
        rows.add(row(batch, row));
      }
    }
    return rows;
  }

  /** Reads every batch, and closes the stream. */
  public static List<Batch> drain(BatchStream stream) {
    try (stream) {
      List<Batch> batches = new ArrayList<>();
      for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
        batches.add(batch);
      }
      return batches;
    }
  }

  /** Streams the batches that have rows. */
  public static BatchStream stream(List<Batch> batches) {
    Iterator<Batch> rest = batches.iterator();
    return () -> {
      while (rest.hasNext()) {
        Batch batch = rest.next();
        if (batch.size() > 0) {
          return batch;
        }
      }
      return null;
    };
  }

  /** The listed columns. */
  public static Batch select(Batch batch, int[] columns) {
    Vector[] chosen = new Vector[columns.length];
    for (int i = 0; i < chosen.length; i++) {
      chosen[i] = batch.columns()[columns[i]];
    }
    return new Batch(chosen, batch.size());
  }

  /** The first {@code count} of the listed rows. */
  public static Batch gather(Batch batch, int[] rows, int count) {
    return map(batch, count, column -> Vectors.gather(column, rows, count));
  }

  /** As gather, but a negative row gives a row of NULLs. */
  public static Batch gatherOrNull(Batch batch, int[] rows, int count) {
    return map(batch, count, column -> Vectors.gatherOrNull(column, rows, count));
  }

  public static Batch slice(Batch batch, int start, int count) {
    return count == batch.size()
        ? batch
        : map(batch, count, column -> Vectors.slice(column, start, count));
  }

  /** One or more batches with the same types, end to end. */
  public static Batch concat(List<Batch> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    Vector[] columns = new Vector[parts.getFirst().columns().length];
    for (int i = 0; i < columns.length; i++) {
      List<Vector> pieces = new ArrayList<>(parts.size());
      for (Batch part : parts) {
        pieces.add(part.columns()[i]);
      }
      columns[i] = Vectors.concat(pieces);
    }
    int size = 0;
    for (Batch part : parts) {
      size += part.size();
    }
    return new Batch(columns, size);
  }

  /** The columns of two batches of one size. */
  public static Batch beside(Batch left, Batch right) {
    int width = left.columns().length;
    Vector[] columns = Arrays.copyOf(left.columns(), width + right.columns().length);
    System.arraycopy(right.columns(), 0, columns, width, right.columns().length);
    return new Batch(columns, left.size());
  }

  /** About how much heap the rows take. */
  public static long bytes(Batch batch) {
    long bytes = 0;
    for (Vector column : batch.columns()) {
      bytes += Vectors.bytes(column);
    }
    return bytes;
  }

  private static Batch map(Batch batch, int size, UnaryOperator<Vector> change) {
    Vector[] columns = new Vector[batch.columns().length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = change.apply(batch.columns()[i]);
    }
    return new Batch(columns, size);
  }
}
