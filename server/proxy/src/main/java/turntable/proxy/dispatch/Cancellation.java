package turntable.proxy.dispatch;

import org.jspecify.annotations.Nullable;
import turntable.engineapi.Terms;
import turntable.sql.SqlException;

/** Lets another thread stop one statement. A commit that is already on its way still completes. */
public final class Cancellation {
  private volatile @Nullable SqlException reason;

  private final Terms terms;

  public Cancellation() {
    this(Terms.NONE);
  }

  /** The terms say when else the statement stops, and go with each of its requests. */
  public Cancellation(Terms terms) {
    this.terms = terms;
  }

  public Terms terms() {
    return terms;
  }

  /** Makes the statement fail with {@code why}, soon. */
  public void cancel(SqlException why) {
    reason = why;
  }

  public boolean cancelled() {
    return reason != null;
  }

  public void throwIfCancelled() {
    SqlException why = reason;
    if (why != null) {
      throw why;
    }
  }
}
