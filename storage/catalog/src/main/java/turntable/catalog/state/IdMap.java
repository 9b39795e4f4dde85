package turntable.catalog.state;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Immutable values by their ids, in the order in which they were added. They lie in one array, so a
 * copy of them all is one move of memory, which looks at none of them.
 */
final class IdMap<V> {
  private static final int ABSENT = -1;
  private static final int LEAST_SLOTS = 16;

  private final ToLongFunction<V> idOf;
  private final Long2IntOpenHashMap slots;

  /** A removed value leaves a gap, until the array is full and half of it is gaps. */
  private @Nullable Object[] values = new Object[LEAST_SLOTS];

  private int end;

  IdMap(ToLongFunction<V> idOf) {
    this(idOf, new Long2IntOpenHashMap());
    slots.defaultReturnValue(ABSENT);
  }

  private IdMap(ToLongFunction<V> idOf, Long2IntOpenHashMap slots) {
    this.idOf = idOf;
    this.slots = slots;
  }

  int size() {
    return slots.size();
  }

  boolean contains(long id) {
    return slots.containsKey(id);
  }

  @Nullable V get(long id) {
    return at(slots.get(id));
  }

  /** Returns the value that it replaces, whose place in the order it takes. */
  @Nullable V put(V value) {
    long id = idOf.applyAsLong(value);
    int slot = slots.get(id);
    V old = at(slot);
    if (slot == ABSENT) {
      makeRoom();
      slot = end++;
      slots.put(id, slot);
    }
    values[slot] = value;
    return old;
  }

  /** A copy in which values may only be replaced. It holds until this map gains or loses an id. */
  IdMap<V> draft() {
    IdMap<V> draft = new IdMap<>(idOf, slots);
    draft.values = values.clone();
    draft.end = end;
    return draft;
  }

  @Nullable V remove(long id) {
    int slot = slots.remove(id);
    V old = at(slot);
    if (slot != ABSENT) {
      values[slot] = null;
    }
    return old;
  }

  void removeIf(Predicate<V> unwanted) {
    copy().filter(unwanted).forEach(value -> remove(idOf.applyAsLong(value)));
  }

  /** The values as they are now. Any thread may read them, while the map changes. */
  @SuppressWarnings("unchecked")
  Stream<V> copy() {
    return (Stream<V>) Arrays.stream(Arrays.copyOf(values, end)).filter(Objects::nonNull);
  }

  @SuppressWarnings("unchecked")
  private @Nullable V at(int slot) {
    return slot == ABSENT ? null : (V) values[slot];
  }

  private void makeRoom() {
    if (end < values.length) {
      return;
    }
    if (size() > end / 2) {
      values = Arrays.copyOf(values, 2 * end);
      return;
    }
    end = 0;
    for (int slot = 0; slot < values.length; slot++) {
      if (values[slot] != null) {
        slots.put(idOf.applyAsLong(requireNonNull(at(slot))), end);
        values[end++] = values[slot];
      }
    }
    Arrays.fill(values, end, values.length, null);
  }
}
