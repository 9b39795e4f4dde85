package turntable.proxy.dispatch.retry;

import org.jspecify.annotations.Nullable;

/**
 * An attempt had no effect, and its statement must run again from the start. Only the session gives
 * a statement another snapshot, and it then checks the plan and the rights again too.
 */
public abstract sealed class RerunException extends RuntimeException
    permits StalePlanException,
        RerunException.NeedsReadPoint,
        RerunException.TableWasLocked,
        RerunException.RowsTaken,
        RerunException.TableMoved {
  RerunException(String cause) {
    super(cause, null, false, false);
  }

  /**
   * Whether one who was ahead of it at a table's lock has committed. Any number may be, so no limit
   * on attempts counts this one.
   */
  public boolean movedUpInQueue() {
    return false;
  }

  /** An early write met a doubt. It runs again at the read point that was asked for beside it. */
  public static final class NeedsReadPoint extends RerunException {
    public NeedsReadPoint() {
      super("a write by key needed its read point");
    }
  }

  /** Another kept the statement off its table until after its read point. It now has the lock. */
  public static final class TableWasLocked extends RerunException {
    /** Every transaction is one. */
    public interface Holder {}

    private final transient @Nullable Holder holder;

    public TableWasLocked(@Nullable Holder holder) {
      super("a table was locked");
      this.holder = holder;
    }

    /** If the statement had no transaction, one that holds the lock. The catcher must end it. */
    public @Nullable Holder holder() {
      return holder;
    }
  }

  /** Under SKIP LOCKED, others have taken every row of the snapshot. A newer one may have more. */
  public static final class RowsTaken extends RerunException {
    public RowsTaken() {
      super("others took the rows");
    }
  }

  /** The statement must not run on the engine that it was about to go to. */
  public static final class TableMoved extends RerunException {
    public TableMoved() {
      super("a table changed engines");
    }
  }
}
