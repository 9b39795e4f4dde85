package turntable.catalog.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * A long queue kept in short immutable runs, so that neither growing it nor taking a snapshot of it
 * copies much.
 */
final class RunQueue<T> {
  /** Each run becomes one chunk of a snapshot. */
  private static final int RUN_LENGTH = StateChunk.FULL_ELEMENTS;

  /**
   * Beyond this, what is left of the first run is copied. That is little work for so many bytes.
   */
  private static final long MAX_LINGERING_BYTES = 1 << 20;

  private final Deque<AppendList<T>> runs = new ArrayDeque<>();

  private final ToLongFunction<T> weight;
  private int size;

  /** What was removed from the first run, and may still be in its array. */
  private long lingeringBytes;

  /** For elements so small that a whole run of them may linger. */
  RunQueue() {
    this(_ -> 0);
  }

  RunQueue(ToLongFunction<T> bytesOf) {
    weight = bytesOf;
  }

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
    lingeringBytes += weight.applyAsLong(run.getFirst());
    if (run.size() == 1) {
      lingeringBytes = 0;
    } else if (lingeringBytes > MAX_LINGERING_BYTES) {
      lingeringBytes = 0;
      runs.addFirst(AppendList.of(List.copyOf(run.skip(1))));
    } else {
      runs.addFirst(run.skip(1));
    }
    return run.getFirst();
  }

  List<List<T>> runs() {
    return List.copyOf(runs);
  }
}
