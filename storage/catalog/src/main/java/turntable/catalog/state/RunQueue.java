package turntable.catalog.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * A long queue kept in short immutable runs, so that neither growing it nor taking a snapshot of it
 * copies much.
 */
final class RunQueue<T> {
  /** Each run becomes one chunk of a snapshot. */
  private static final int RUN_LENGTH = StateChunk.FULL_ELEMENTS;

  private final Deque<AppendList<T>> runs = new ArrayDeque<>();

  private int size;

  int size() {
    return size;
  }

  void add(T element) {
    size++;
    AppendList<T> last =
        runs.isEmpty() || runs.getLast().size() == RUN_LENGTH
            ? AppendList.of(List.of())
            : runs.removeLast();
    runs.addLast(last.plus(element));
  }

  T first() {
    return runs.getFirst().getFirst();
  }

  T removeFirst() {
    size--;
    AppendList<T> run = runs.removeFirst();
    if (run.size() > 1) {
      runs.addFirst(run.skip(1));
    }
    return run.getFirst();
  }

  List<List<T>> runs() {
    return List.copyOf(runs);
  }
}
