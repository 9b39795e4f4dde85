package turntable.catalog.state;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list that grows at its end and shrinks at its start in constant time, so that a
 * snapshot or a reader can keep one without copying it. Successive lists share an array; only one
 * thread may append.
 */
final class AppendList<T> extends AbstractList<T> implements RandomAccess {
  private final Object[] elements;
  private final int from;
  private final int to;

  private AppendList(Object[] elements, int from, int to) {
    this.elements = elements;
    this.from = from;
    this.to = to;
  }

  static <T> AppendList<T> of(List<T> list) {
    return list instanceof AppendList<T> already
        ? already
        : new AppendList<>(list.toArray(), 0, list.size());
  }

  AppendList<T> plus(T element) {
    if (to < elements.length && elements[to] == null) {
      elements[to] = element;
      return new AppendList<>(elements, from, to + 1);
    }
    Object[] larger = new Object[size() + size() / 2 + 2];
    System.arraycopy(elements, from, larger, 0, size());
    larger[size()] = element;
    return new AppendList<>(larger, 0, size() + 1);
  }

  /** The dropped elements stay reachable until the array is next replaced. */
  AppendList<T> skip(int count) {
    return new AppendList<>(elements, from + count, to);
  }

  @Override
  @SuppressWarnings("unchecked")
  public T get(int index) {
    return (T) elements[from + Objects.checkIndex(index, size())];
  }

  @Override
  public int size() {
    return to - from;
  }
}
