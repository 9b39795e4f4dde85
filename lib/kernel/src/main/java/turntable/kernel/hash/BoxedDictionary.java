package turntable.kernel.hash;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.RowOrder;
import turntable.kernel.vector.Vector;
import turntable.sql.memory.ValueSizes;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** A dictionary of values of any type, equal as the type says. */
final class BoxedDictionary extends Dictionary {
  private static final int ENTRY_BYTES = 24;
  private static final int UNASKED = ABSENT - 1;
  private static final int RECENT_BITS = 8;
  private static final int RECENT_VALUES = 1 << RECENT_BITS;
  private static final int SPREAD = 0x9E3779B9;

  private final TypeCodec codec;
  private final boolean plain;
  private final Object2IntOpenCustomHashMap<Object> table;
  private long bytes;

  BoxedDictionary(SqlType type, boolean nullIsValue) {
    super(nullIsValue);
    codec = Types.codec(type);
    plain = RowOrder.hasPlainEquality(type);
    table = new Object2IntOpenCustomHashMap<>(new Equality(codec, plain));
    table.defaultReturnValue(ABSENT);
  }

  /**
   * Where Java's equality is SQL's it is faster, as a string remembers its hash. The map asks about
   * null keys too.
   */
  private record Equality(TypeCodec codec, boolean plain)
      implements Hash.Strategy<@Nullable Object> {
    @Override
    public int hashCode(@Nullable Object value) {
      return (value == null || plain) ? Objects.hashCode(value) : Long.hashCode(codec.hash(value));
    }

    @Override
    public boolean equals(@Nullable Object left, @Nullable Object right) {
      return (plain || left == null || right == null)
          ? Objects.equals(left, right)
          : codec.compare(left, right) == 0;
    }
  }

  @Override
  public int[] ids(Vector vector, boolean add) {
    if (vector instanceof Vector.Decimals decimals && vector.size() >= RECENT_VALUES) {
      return byCode(
          vector, new Vector.Longs(decimals.unscaled(), decimals.nulls(), vector.size()), add);
    }
    if (vector instanceof Vector.Booleans booleans) {
      byte[] codes = new byte[vector.size()];
      boolean[] values = booleans.values();
      boolean[] nulls = booleans.nulls();
      for (int row = 0; row < codes.length; row++) {
        codes[row] = (byte) ((values[row] ? 1 : 0) | (nulls != null && nulls[row] ? 2 : 0));
      }
      return ids(
          Vector.Boxed.coded(codes, new @Nullable Object[] {false, true, null, null}, codes.length),
          add);
    }
    int[] ids = new int[vector.size()];
    if (vector instanceof Vector.Boxed boxed && boxed.codes() != null) {
      byDictionary(boxed.codes(), boxed.dictionary(), ids, add);
    } else if (plain && ids.length >= RECENT_VALUES && vector instanceof Vector.Boxed boxed) {
      byInstance(boxed.values(), ids, add);
    } else {
      Arrays.setAll(ids, row -> idOf(vector.get(row), add));
    }
    return ids;
  }

  /** Boxes each distinct value once, given a long that stands for each. */
  private int[] byCode(Vector vector, Vector.Longs codes, boolean add) {
    LongDictionary distinct = new LongDictionary(true);
    int[] ids = distinct.ids(codes, true);
    int[] translated = new int[distinct.size()];
    for (int row = 0, known = 0; row < ids.length; row++) {
      if (ids[row] == known) {
        translated[known++] = idOf(vector.get(row), add);
      }
      ids[row] = translated[ids[row]];
    }
    return ids;
  }

  /**
   * Stored strings that repeat are mostly the same instance, which can be recognised without
   * reading it.
   */
  @SuppressWarnings("ReferenceEquality")
  private void byInstance(@Nullable Object[] values, int[] ids, boolean add) {
    @Nullable Object[] recent = new Object[RECENT_VALUES];
    int[] recentIds = new int[RECENT_VALUES];
    for (int row = 0; row < ids.length; row++) {
      Object value = values[row];
      int place =
          (value instanceof String text ? text.hashCode() * SPREAD : 0)
              >>> (Integer.SIZE - RECENT_BITS);
      if (value == null || recent[place] != value) {
        recent[place] = value;
        recentIds[place] = idOf(value, add);
      }
      ids[row] = recentIds[place];
    }
  }

  private void byDictionary(byte[] codes, @Nullable Object[] dictionary, int[] ids, boolean add) {
    int[] translated = new int[dictionary.length];
    Arrays.fill(translated, UNASKED);
    for (int row = 0; row < ids.length; row++) {
      int code = codes[row];
      if (translated[code] == UNASKED) {
        translated[code] = idOf(dictionary[code], add);
      }
      ids[row] = translated[code];
    }
  }

  private int idOf(@Nullable Object value, boolean add) {
    int id = value == null ? idOfNull(add) : table.getInt(value);
    if (id == ABSENT && add && value != null) {
      id = seen(size());
      table.put(value, id);
      bytes += ENTRY_BYTES + ValueSizes.of(value);
    }
    return id;
  }

  @Override
  public List<Object> sortedValues() {
    List<Object> values = new ArrayList<>(table.keySet());
    values.sort(codec::compare);
    return values;
  }

  @Override
  public long bytes() {
    return bytes;
  }
}
