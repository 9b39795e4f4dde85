package turntable.kernel.hash;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Scratch;
import turntable.kernel.vector.Vector;
import turntable.sql.memory.Effort;
import turntable.sql.memory.ValueSizes;
import turntable.sql.type.SqlType;

/** A dictionary of values of any type, equal as the type says. */
final class BoxedDictionary extends Dictionary {
  private static final int ENTRY_BYTES = 8;
  private static final int UNASKED = ABSENT - 1;
  private static final int RECENT_BITS = 8;
  private static final int RECENT_VALUES = 1 << RECENT_BITS;
  private static final int SPREAD = 0x9E3779B9;

  private final Equality equality;
  private final HashedIds table = new HashedIds();

  /** By id. */
  private final List<@Nullable Object> known = new ArrayList<>();

  private long bytes;

  BoxedDictionary(SqlType type, boolean nullIsValue) {
    super(nullIsValue);
    equality = Equality.of(type);
  }

  @Override
  public int[] ids(Vector vector, boolean add) {
    return ids(vector, add, Scratch.NONE);
  }

  private int[] ids(Vector vector, boolean add, Scratch scratch) {
    Effort effort = new Effort();
    if (vector instanceof Vector.Decimals decimals && vector.size() >= RECENT_VALUES) {
      return byCode(
          vector,
          new Vector.Longs(decimals.unscaled(), decimals.nulls(), vector.size()),
          add,
          effort);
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
          add,
          scratch);
    }
    if (vector instanceof Vector.Boxed boxed && boxed.codes() != null) {
      int[] ids = scratch.ints(vector.size());
      byDictionary(boxed.codes(), vector.size(), boxed.dictionary(), ids, add, effort);
      return ids;
    }
    int[] ids = new int[vector.size()];
    if (equality.plain() && ids.length >= RECENT_VALUES && vector instanceof Vector.Boxed boxed) {
      byInstance(boxed.values(), ids, add, effort);
    } else {
      Arrays.setAll(ids, row -> idOf(vector.get(row), add, effort));
    }
    return ids;
  }

  @Override
  int @Nullable [] tryAdd(Vector vector, LongPredicate room, Scratch scratch) {
    return allows(room, table.bytesToGrow(vector.size())) ? ids(vector, true, scratch) : null;
  }

  /** Boxes each distinct value once, given a long that stands for each. */
  private int[] byCode(Vector vector, Vector.Longs codes, boolean add, Effort effort) {
    LongDictionary distinct = new LongDictionary(true);
    int[] ids = distinct.ids(codes, true);
    int[] translated = new int[distinct.size()];
    for (int row = 0, met = 0; row < ids.length; row++) {
      if (ids[row] == met) {
        translated[met++] = idOf(vector.get(row), add, effort);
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
  private void byInstance(@Nullable Object[] values, int[] ids, boolean add, Effort effort) {
    @Nullable Object[] recent = new Object[RECENT_VALUES];
    int[] recentIds = new int[RECENT_VALUES];
    for (int row = 0; row < ids.length; row++) {
      Object value = values[row];
      int place =
          (value instanceof String text ? text.hashCode() * SPREAD : 0)
              >>> (Integer.SIZE - RECENT_BITS);
      if (value == null || recent[place] != value) {
        recent[place] = value;
        recentIds[place] = idOf(value, add, effort);
      }
      ids[row] = recentIds[place];
    }
  }

  private void byDictionary(
      byte[] codes,
      int size,
      @Nullable Object[] dictionary,
      int[] ids,
      boolean add,
      Effort effort) {
    int[] translated = new int[dictionary.length];
    Arrays.fill(translated, UNASKED);
    for (int row = 0; row < size; row++) {
      int code = codes[row];
      if (translated[code] == UNASKED) {
        translated[code] = idOf(dictionary[code], add, effort);
      }
      ids[row] = translated[code];
    }
  }

  private int idOf(@Nullable Object value, boolean add, Effort effort) {
    if (value == null) {
      return idOfNull(add);
    }
    long steps = equality.steps(value);
    effort.add(steps);
    int hash = equality.hash(value);
    int cell = table.first(hash);
    int id = table.idAt(cell);
    while (id != ABSENT && !equality.holds(known.get(id), value)) {
      effort.add(steps);
      cell = table.next(hash, cell);
      id = table.idAt(cell);
    }
    if (id == ABSENT && add) {
      id = seen(size());
      if (known.size() < id) {
        known.add(null);
      }
      known.add(value);
      table.put(cell, hash, id);
      bytes += ENTRY_BYTES + ValueSizes.of(value);
    }
    return id;
  }

  @Override
  public List<Object> sortedValues() {
    return known.stream()
        .<Object>flatMap(Stream::ofNullable)
        .sorted(equality.codec()::compare)
        .toList();
  }

  @Override
  public long bytes() {
    return bytes + table.bytes();
  }
}
