package turntable.engineapi;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Items that each cover a range of values, as a tree that finds those which cover one value. */
final class Spans<T> {
  /** Both ends are included, and null stands for none. */
  record Span<T>(@Nullable Object low, @Nullable Object high, T item) {}

  private final Comparator<@Nullable Object> ofLows;
  private final Comparator<@Nullable Object> ofHighs;

  /** By their low ends. The middle one of any stretch is the root of its tree. */
  private final List<Span<T>> spans;

  /** The highest end under each root. */
  private final @Nullable Object[] reach;

  Spans(List<Span<T>> unsorted, Comparator<Object> order) {
    ofLows = Comparator.nullsFirst(order);
    ofHighs = Comparator.nullsLast(order);
    spans = unsorted.stream().sorted((a, b) -> ofLows.compare(a.low(), b.low())).toList();
    reach = spans.stream().map(Span::high).toArray();
    raiseReach(0, spans.size());
  }

  /** Returns the root. */
  private int raiseReach(int from, int to) {
    int root = (from + to) >>> 1;
    int left = from < root ? raiseReach(from, root) : root;
    int right = root + 1 < to ? raiseReach(root + 1, to) : root;
    reach[root] = Collections.max(Arrays.asList(reach[left], reach[root], reach[right]), ofHighs);
    return root;
  }

  boolean anyOver(Object value, Predicate<T> test) {
    return anyOver(value, test, 0, spans.size());
  }

  private boolean anyOver(Object value, Predicate<T> test, int from, int to) {
    int root = (from + to) >>> 1;
    if (from == to || ofHighs.compare(value, reach[root]) > 0) {
      return false;
    }
    Span<T> span = spans.get(root);
    return anyOver(value, test, from, root)
        || (ofLows.compare(span.low(), value) <= 0
            && ((ofHighs.compare(value, span.high()) <= 0 && test.test(span.item()))
                || anyOver(value, test, root + 1, to)));
  }
}
