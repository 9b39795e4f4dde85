package turntable.proxy.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.proxy.session.Circumstances;
import turntable.proxy.session.StatementHost;
import turntable.sql.memory.ValueSizes;

/**
 * Rows of a write that wait for each other, to be finished as one lot. That may happen inside a
 * routine which a later row calls, so the lot keeps the circumstances that its rows were made in.
 * Later notices wait with it.
 */
final class WaitingRows<T> implements AutoCloseable {
  private final StatementHost host;
  private final Consumer<List<T>> finish;
  private List<T> rows = new ArrayList<>();
  private long bytes;

  /** Null if no row waits. */
  private @Nullable Circumstances own;

  WaitingRows(StatementHost host, Consumer<List<T>> finish) {
    this.host = host;
    this.finish = finish;
  }

  /** {@code change} tells the row's size. */
  void add(T row, @Nullable Object[] change) {
    if (own != null && !own.arePresent()) {
      flush();
    }
    if (own == null) {
      own = host.circumstances();
      host.notices().hold();
    }
    rows.add(row);
    bytes += ValueSizes.of(Arrays.asList(change));
    if (rows.size() >= PiecedWrite.LOT_ROWS || bytes >= PiecedWrite.LOT_BYTES) {
      flush();
    }
  }

  void flush() {
    Circumstances then = own;
    if (then != null) {
      List<T> lot = rows;
      rows = new ArrayList<>();
      bytes = 0;
      own = null;
      try {
        then.resume(() -> finish.accept(lot));
      } finally {
        host.notices().release();
      }
    }
  }

  /** Gives up the rows that still wait. */
  @Override
  public void close() {
    if (own != null) {
      own = null;
      host.notices().release();
    }
  }
}
