package turntable.kernel.hash;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.RowOrder;
import turntable.kernel.vector.Vector;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** A dictionary of values of any type, equal as the type says. */
final class BoxedDictionary extends Dictionary {
  private static final int ENTRY_BYTES = 64;

  private final TypeCodec codec;
  private final Object2IntOpenCustomHashMap<Object> table;

  BoxedDictionary(SqlType type, boolean nullIsValue) {
    super(nullIsValue);
    codec = Types.codec(type);
    table = new Object2IntOpenCustomHashMap<>(new Equality(codec, RowOrder.hasPlainEquality(type)));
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
    int[] ids = new int[vector.size()];
    for (int row = 0; row < ids.length; row++) {
      Object value = vector.get(row);
      int id = value == null ? idOfNull(add) : table.getInt(value);
      if (id == ABSENT && add && value != null) {
        id = seen(size());
        table.put(value, id);
      }
      ids[row] = id;
    }
    return ids;
  }

  @Override
  public List<Object> sortedValues() {
    List<Object> values = new ArrayList<>(table.keySet());
    values.sort(codec::compare);
    return values;
  }

  @Override
  public long bytes() {
    return (long) size() * ENTRY_BYTES;
  }
}
