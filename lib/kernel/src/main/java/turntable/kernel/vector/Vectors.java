package turntable.kernel.vector;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.memory.ValueSizes;
import turntable.sql.type.SqlType;

/** Makes vectors from vectors and values. */
public final class Vectors {

  private Vectors() {}

  public static Vector of(SqlType type, List<? extends @Nullable Object> values) {
    VectorBuilder builder = new VectorBuilder(type, values.size());
    values.forEach(builder::append);
    return builder.build();
  }

  public static Vector constant(SqlType type, @Nullable Object value, int size) {
    VectorBuilder builder = new VectorBuilder(type, 1);
    builder.append(value);
    return size == 1 ? builder.build() : repeat(builder.build(), 0, size);
  }

  /** One row's value, {@code count} times. */
  public static Vector repeat(Vector vector, int row, int count) {
    if (vector instanceof Vector.Boxed) {
      return Vector.Boxed.coded(new byte[count], new @Nullable Object[] {vector.get(row)}, count);
    }
    long[] longs = longs(vector);
    if (longs == null || vector.isNull(row)) {
      return gather(slice(vector, row, 1), new int[count], count);
    }
    long[] values = new long[count];
    Arrays.fill(values, longs[row]);
    return vector instanceof Vector.Decimals decimals
        ? new Vector.Decimals(values, decimals.scale(), null, count)
        : new Vector.Longs(values, null, count);
  }

  /** The array of Longs or of Decimals, and null for any other vector. */
  public static long @Nullable [] longs(Vector vector) {
    return vector instanceof Vector.Longs longs
        ? longs.values()
        : vector instanceof Vector.Decimals decimals ? decimals.unscaled() : null;
  }

  /** For each code, what holds for its entry of a dictionary. */
  public static Vector.Booleans decode(Vector.Booleans entries, byte[] codes, int size) {
    boolean[] nulls = entries.nulls();
    return new Vector.Booleans(
        decode(entries.values(), codes, size),
        nulls == null ? null : decode(nulls, codes, size),
        size);
  }

  private static boolean[] decode(boolean[] entries, byte[] codes, int size) {
    boolean[] flags = new boolean[size];
    for (int row = 0; row < size; row++) {
      flags[row] = entries[codes[row]];
    }
    return flags;
  }

  /** The first {@code count} of the listed rows. */
  public static Vector gather(Vector vector, int[] rows, int count) {
    return gather(vector, rows, count, Scratch.NONE);
  }

  public static Vector gather(Vector vector, int[] rows, int count, Scratch scratch) {
    return switch (vector) {
      case Vector.Booleans v ->
          new Vector.Booleans(
              gather(v.values(), rows, count), gatherNulls(v.nulls(), rows, count), count);
      case Vector.Longs v ->
          new Vector.Longs(
              gather(v.values(), rows, count, scratch), gatherNulls(v.nulls(), rows, count), count);
      case Vector.Decimals v ->
          new Vector.Decimals(
              gather(v.unscaled(), rows, count, scratch),
              v.scale(),
              gatherNulls(v.nulls(), rows, count),
              count);
      case Vector.Doubles v -> {
        double[] from = v.values();
        double[] values = new double[count];
        for (int i = 0; i < count; i++) {
          values[i] = from[rows[i]];
        }
        yield new Vector.Doubles(values, gatherNulls(v.nulls(), rows, count), count);
      }
      case Vector.Boxed v -> gather(v, rows, count);
    };
  }

  private static Vector gather(Vector.Boxed vector, int[] rows, int count) {
    byte[] codes = vector.codes();
    if (codes != null && count >= vector.dictionary().length) {
      byte[] picked = new byte[count];
      for (int i = 0; i < count; i++) {
        picked[i] = codes[rows[i]];
      }
      return Vector.Boxed.coded(picked, vector.dictionary(), count);
    }
    @Nullable Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      values[i] = vector.get(rows[i]);
    }
    return new Vector.Boxed(values, count);
  }

  private static long[] gather(long[] from, int[] rows, int count, Scratch scratch) {
    long[] values = scratch.longs(count);
    for (int i = 0; i < count; i++) {
      values[i] = from[rows[i]];
    }
    return values;
  }

  private static boolean[] gather(boolean[] from, int[] rows, int count) {
    boolean[] values = new boolean[count];
    for (int i = 0; i < count; i++) {
      values[i] = from[rows[i]];
    }
    return values;
  }

  private static boolean @Nullable [] gatherNulls(
      boolean @Nullable [] nulls, int[] rows, int count) {
    return nulls == null ? null : gather(nulls, rows, count);
  }

  /** As gather, but a negative row gives NULL. */
  public static Vector gatherOrNull(Vector vector, int[] rows, int count) {
    VectorBuilder builder = new VectorBuilder(Form.of(vector), count);
    for (int i = 0; i < count; i++) {
      if (rows[i] < 0) {
        builder.appendNull();
      } else {
        builder.append(vector, rows[i]);
      }
    }
    return builder.build();
  }

  /** Consecutive rows. A slice from row 0 shares the vector's arrays. */
  public static Vector slice(Vector vector, int start, int count) {
    if (start > 0 && vector instanceof Vector.Boxed boxed && boxed.codes() != null) {
      return Vector.Boxed.coded(
          Arrays.copyOfRange(boxed.codes(), start, start + count), boxed.dictionary(), count);
    }
    if (start > 0) {
      VectorBuilder builder = new VectorBuilder(Form.of(vector), count);
      builder.append(vector, start, count);
      return builder.build();
    }
    return count == vector.size()
        ? vector
        : switch (vector) {
          case Vector.Booleans v -> new Vector.Booleans(v.values(), v.nulls(), count);
          case Vector.Longs v -> new Vector.Longs(v.values(), v.nulls(), count);
          case Vector.Doubles v -> new Vector.Doubles(v.values(), v.nulls(), count);
          case Vector.Decimals v -> new Vector.Decimals(v.unscaled(), v.scale(), v.nulls(), count);
          case Vector.Boxed v -> v.first(count);
        };
  }

  /** One or more vectors of one type, end to end. */
  public static Vector concat(List<Vector> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    int size = 0;
    for (Vector part : parts) {
      size += part.size();
    }
    VectorBuilder builder = new VectorBuilder(Form.of(parts.getFirst()), size);
    for (Vector part : parts) {
      builder.append(part, 0, part.size());
    }
    return builder.build();
  }

  /** A flag for each NULL row, or null if there is none. */
  public static boolean @Nullable [] nulls(Vector vector) {
    return switch (vector) {
      case Vector.Booleans v -> v.nulls();
      case Vector.Longs v -> v.nulls();
      case Vector.Doubles v -> v.nulls();
      case Vector.Decimals v -> v.nulls();
      case Vector.Boxed v -> findNulls(v);
    };
  }

  private static boolean @Nullable [] findNulls(Vector.Boxed vector) {
    int size = vector.size();
    boolean[] nulls = null;
    for (int row = 0; row < size; row++) {
      if (vector.isNull(row)) {
        if (nulls == null) {
          nulls = new boolean[size];
        }
        nulls[row] = true;
      }
    }
    return nulls;
  }

  /** About how much heap the rows take. Boxed values are counted as if none were shared. */
  public static long bytes(Vector vector) {
    long size = vector.size();
    return ValueSizes.OBJECT_BYTES
        + switch (vector) {
          case Vector.Booleans _ -> 2 * size;
          case Vector.Longs _, Vector.Doubles _, Vector.Decimals _ -> (Long.BYTES + 1) * size;
          case Vector.Boxed v -> ValueSizes.REFERENCE_BYTES * size + valueBytes(v);
        };
  }

  /** It looks at every value, since a few may be far larger than the rest. */
  private static long valueBytes(Vector.Boxed vector) {
    byte[] codes = vector.codes();
    long bytes = 0;
    if (codes == null || vector.size() <= vector.dictionary().length) {
      for (int row = 0; row < vector.size(); row++) {
        bytes += ValueSizes.of(vector.get(row));
      }
      return bytes;
    }
    long[] entries = new long[vector.dictionary().length];
    Arrays.setAll(entries, code -> ValueSizes.of(vector.dictionary()[code]));
    for (int row = 0; row < vector.size(); row++) {
      bytes += entries[codes[row]];
    }
    return bytes;
  }
}
