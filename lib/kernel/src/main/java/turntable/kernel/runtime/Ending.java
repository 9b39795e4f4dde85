package turntable.kernel.runtime;

import org.jspecify.annotations.Nullable;

/** Runs an action when a stream has ended, and then keeps neither alive. */
final class Ending implements RowStream {
  private RowStream stream;
  private @Nullable Runnable action;

  Ending(RowStream stream, Runnable action) {
    this.stream = stream;
    this.action = action;
  }

  @Override
  public @Nullable Rows next() {
    Rows rows = stream.next();
    Runnable due = rows == null ? action : null;
    if (due != null) {
      stream = EMPTY;
      action = null;
      due.run();
    }
    return rows;
  }
}
