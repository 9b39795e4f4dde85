package turntable.proxy.wire;

import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;

/** Unwinds a session whose connection cannot go on. */
public final class ConnectionEnded extends RuntimeException {
  private final @Nullable SqlException reason;

  /** The reason, if any, is sent to the client as a FATAL error. */
  public ConnectionEnded(@Nullable SqlException reason) {
    super(null, null, false, false);
    this.reason = reason;
  }

  public @Nullable SqlException reason() {
    return reason;
  }
}
