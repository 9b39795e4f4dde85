package turntable.control.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Works on a few files at once. */
public final class SideBySide {
  /** Enough to overlap syncs and round trips. Each holds one file in memory. */
  private static final int FILES_AT_ONCE = 8;

  public interface Task<T> {
    void run(T item) throws IOException;
  }

  private SideBySide() {}

  public static <T> void forEach(Collection<T> items, Task<T> task) {
    forEach(items, FILES_AT_ONCE, task);
  }

  static <T> void forEach(Collection<T> items, int atOnce, Task<T> task) {
    map(
            items.stream(),
            atOnce,
            item -> {
              try {
                task.run(item);
                return item;
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            })
        .forEach(_ -> {});
  }

  /** Keeps the order, and runs only a few items ahead of its reader. */
  static <T, R> Stream<R> map(Stream<T> items, Function<T, R> work) {
    return map(items, FILES_AT_ONCE, work);
  }

  private static <T, R> Stream<R> map(Stream<T> items, int atOnce, Function<T, R> work) {
    // Through an iterator, or a source that comes in pages would be worked on a page at a time.
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(items.iterator(), Spliterator.ORDERED), false)
        .gather(Gatherers.mapConcurrent(atOnce, work));
  }
}
