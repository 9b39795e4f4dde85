package turntable.kernel.hash;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.sql.type.SqlType;

/** Divides keys among threads, so that equal keys get the same share. */
public interface KeyShares {
  /** Each row's share. */
  int[] of(Batch keys);

  /** For just these keys. */
  static KeyShares among(int shares, List<SqlType> types, List<Batch> keys) {
    KeyShares ranges =
        types.size() == 1 && Form.of(types.getFirst()) == Form.LONGS ? byRange(shares, keys) : null;
    return ranges != null ? ranges : some -> byHash(shares, types, some);
  }

  /** Keeps close values together, as their dictionaries then need not hash. Null for others. */
  private static @Nullable KeyShares byRange(int shares, List<Batch> keys) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    long count = 0;
    for (Batch some : keys) {
      var column = (Vector.Longs) some.columns()[0];
      for (int row = 0; row < some.size(); row++) {
        if (!column.isNull(row)) {
          min = Math.min(min, column.values()[row]);
          max = Math.max(max, column.values()[row]);
        }
      }
      count += some.size();
    }
    if (min > max || Long.compareUnsigned(max - min, LongDictionary.DENSE_CELLS * count) > 0) {
      return null;
    }
    long least = min;
    long width = (max - min) / shares + 1;
    return some -> {
      var column = (Vector.Longs) some.columns()[0];
      int[] all = new int[some.size()];
      Arrays.setAll(
          all, row -> column.isNull(row) ? 0 : (int) ((column.values()[row] - least) / width));
      return all;
    };
  }

  private static int[] byHash(int shares, List<SqlType> types, Batch keys) {
    int[] hashes = new int[keys.size()];
    for (int i = 0; i < types.size(); i++) {
      Vector column = keys.columns()[i];
      Equality equality = Equality.of(types.get(i));
      boolean longs = Form.of(types.get(i)) == Form.LONGS;
      for (int row = 0; row < hashes.length; row++) {
        int hash =
            longs && !column.isNull(row)
                ? Long.hashCode(((Vector.Longs) column).values()[row])
                : equality.hash(column.get(row));
        hashes[row] = HashCommon.murmurHash3(hashes[row] + hash);
      }
    }
    Arrays.setAll(hashes, row -> Math.floorMod(hashes[row], shares));
    return hashes;
  }
}
