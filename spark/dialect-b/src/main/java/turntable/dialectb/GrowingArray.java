package turntable.dialectb;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * An array of structs that shares its elements and their index with the array that it extends. So a
 * round of a recursive UNION costs as much as its new rows, however many came before.
 */
final class GrowingArray extends AbstractList<Object> {
  private static final TypeCodec RECORDS = Types.codec(SqlType.of(TypeKind.RECORD));

  /** A struct under SQL's equality, by which NULL equals NULL and 1.0 equals 1.00. */
  private record Key(Object struct) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && RECORDS.compare(struct, key.struct) == 0;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(RECORDS.hash(struct));
    }
  }

  /** Only ever appended to, and guarded by its own monitor. */
  private record Store(List<Object> structs, Map<Key, Integer> firstPositions) {}

  private final Store store;
  private final int size;

  private GrowingArray(Store store, int size) {
    this.store = store;
    this.size = size;
  }

  static GrowingArray of(List<?> structs) {
    return structs instanceof GrowingArray array ? array : copyOf(structs);
  }

  private static GrowingArray copyOf(List<?> structs) {
    return new GrowingArray(new Store(new ArrayList<>(), new HashMap<>()), 0).plus(structs);
  }

  GrowingArray plus(List<?> more) {
    List<?> added = List.copyOf(more);
    synchronized (store) {
      if (store.structs().size() > size) {
        return copyOf(this).plus(added);
      }
      for (Object struct : added) {
        store.firstPositions().putIfAbsent(new Key(struct), store.structs().size());
        store.structs().add(struct);
      }
      return new GrowingArray(store, store.structs().size());
    }
  }

  /** The distinct candidates that this array lacks. */
  List<Object> absent(List<?> candidates) {
    List<Key> keys = candidates.stream().map(Key::new).distinct().toList();
    synchronized (store) {
      return keys.stream()
          .filter(key -> store.firstPositions().getOrDefault(key, size) >= size)
          .map(Key::struct)
          .toList();
    }
  }

  @Override
  public Object get(int index) {
    synchronized (store) {
      return store.structs().get(Objects.checkIndex(index, size));
    }
  }

  @Override
  public int size() {
    return size;
  }
}
