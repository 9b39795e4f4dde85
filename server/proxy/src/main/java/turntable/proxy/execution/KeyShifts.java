package turntable.proxy.execution;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.memory.WorkMemory;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** How the rows of an update, in the order in which they are found, pass unique keys on. */
enum KeyShifts {
  NONE,
  /** Some take a key that an earlier row has given up, so they must keep their order. */
  FROM_EARLIER_ROWS,
  /** One takes a key that a later row still has, so they go in the order of writing. */
  FROM_LATER_ROWS;

  /** Reads and closes the rows of {@link turntable.sql.bind.KeyShift#keys}. */
  static KeyShifts among(ValueRows keys, List<SqlType> types, List<Integer> widths) {
    LongSet taken = new LongOpenHashSet();
    LongSet freed = new LongOpenHashSet();
    KeyShifts found = NONE;
    try (keys) {
      for (List<@Nullable Object[]> lot; (lot = keys.lots().get()) != null; ) {
        for (@Nullable Object[] row : lot) {
          for (int key = 0, place = 0; key < widths.size(); place += 2 * widths.get(key++)) {
            int width = widths.get(key);
            List<@Nullable Object> before = Arrays.asList(row).subList(place, place + width);
            List<@Nullable Object> after =
                Arrays.asList(row).subList(place + width, place + 2 * width);
            long from = hash(key, before, types.subList(place, place + width));
            long to = hash(key, after, types.subList(place, place + width));
            if (from == to) {
              continue;
            }
            if (taken.contains(from) && !before.contains(null)) {
              return FROM_LATER_ROWS;
            }
            if (freed.contains(to) && !after.contains(null)) {
              found = FROM_EARLIER_ROWS;
            }
            freed.add(from);
            taken.add(to);
          }
        }
        WorkMemory.expect(2L * Long.BYTES * (taken.size() + freed.size()));
      }
    }
    return found;
  }

  private static long hash(int key, List<@Nullable Object> values, List<SqlType> types) {
    long hash = key + 1L;
    for (int i = 0; i < values.size(); i++) {
      Object value = values.get(i);
      hash =
          HashCommon.murmurHash3(hash)
              + (value == null ? Long.MIN_VALUE : Types.codec(types.get(i)).hash(value));
    }
    return hash;
  }
}
