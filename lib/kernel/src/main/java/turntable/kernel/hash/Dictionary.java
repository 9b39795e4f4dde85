package turntable.kernel.hash;

import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Scratch;
import turntable.kernel.vector.Vector;
import turntable.sql.type.SqlType;

/** The distinct values of one column. NULL counts as a value only if the dictionary was made so. */
public abstract sealed class Dictionary permits LongDictionary, BoxedDictionary {
  public static final int ABSENT = LongIds.ABSENT;

  /** Less than this is taken without asking, and counted afterwards. */
  private static final long UNASKED_BYTES = 512 << 10;

  private final boolean nullIsValue;
  private int nullId = ABSENT;
  private int size;

  Dictionary(boolean nullIsValue) {
    this.nullIsValue = nullIsValue;
  }

  public static Dictionary of(SqlType type, boolean nullIsValue) {
    return Form.of(type) == Form.LONGS
        ? new LongDictionary(nullIsValue)
        : new BoxedDictionary(type, nullIsValue);
  }

  /**
   * Each row's id. A value not seen before gets the next id if {@code add}, and is otherwise
   * ABSENT.
   */
  public abstract int[] ids(Vector vector, boolean add);

  /**
   * Adds the values and returns their ids, unless {@code room} refuses the bytes of a larger table.
   * Then it adds none, and returns null.
   */
  final int @Nullable [] tryAdd(Vector vector, LongPredicate room) {
    return tryAdd(vector, room, Scratch.NONE);
  }

  /** The same, but the array may be the scratch's, and so longer than the vector. */
  abstract int @Nullable [] tryAdd(Vector vector, LongPredicate room, Scratch scratch);

  static boolean allows(LongPredicate room, long bytes) {
    return bytes < UNASKED_BYTES || room.test(bytes);
  }

  /** For each row, false only if its value is absent. No value may be added afterwards. */
  public boolean[] mayContain(Vector vector) {
    int[] ids = ids(vector, false);
    boolean[] found = new boolean[ids.length];
    for (int row = 0; row < ids.length; row++) {
      found[row] = ids[row] != ABSENT;
    }
    return found;
  }

  /** The values other than NULL, in ascending order. */
  public abstract List<Object> sortedValues();

  public abstract long bytes();

  public final int size() {
    return size;
  }

  final int idOfNull(boolean add) {
    if (add && nullIsValue && nullId == ABSENT) {
      nullId = size++;
    }
    return nullId;
  }

  /** Notes an id that was just found or given out. */
  final int seen(int id) {
    if (id == size) {
      size++;
    }
    return id;
  }
}
