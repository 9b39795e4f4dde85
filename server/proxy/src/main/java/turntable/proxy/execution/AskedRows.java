package turntable.proxy.execution;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of a write, each of which is written only when a reader first asks for it. */
final class AskedRows {
  private final ValueRows changes;
  private final Consumer<List<@Nullable Object[]>> write;
  private final List<@Nullable Object[]> written;
  private boolean ended;

  /** A query may try again after an error, which must not lose the row that had it. */
  private @Nullable RuntimeException failure;

  /** {@code write} adds to {@code written}. */
  AskedRows(
      ValueRows changes,
      Consumer<List<@Nullable Object[]>> write,
      List<@Nullable Object[]> written) {
    this.changes = changes;
    this.write = write;
    this.written = written;
  }

  ValueRows fromStart() {
    int[] next = {0};
    return new ValueRows(
        () -> reach(next[0]) ? Collections.singletonList(written.get(next[0]++)) : null, () -> {});
  }

  void writeRest() {
    reach(Integer.MAX_VALUE);
  }

  private boolean reach(int place) {
    if (failure != null) {
      throw failure;
    }
    try {
      while (written.size() <= place && !ended) {
        List<@Nullable Object[]> lot = changes.lots().get();
        if (lot == null) {
          ended = true;
        } else {
          write.accept(lot);
        }
      }
    } catch (RuntimeException thrown) {
      failure = thrown;
      throw thrown;
    }
    return written.size() > place;
  }
}
