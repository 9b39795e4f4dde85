package turntable.engineapi;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;

/**
 * How a step of a piece takes part in a call of a stored function, whose variables are numbered.
 *
 * @param start the variables' values, for the call's first step
 * @param inputs the variable for each of its first parameters
 * @param into where its first columns go. It then may not have several rows.
 * @param next how many steps further on the call goes on; or {@link #GIVE_UP}; or any lower number,
 *     which names an error for the proxy to raise
 * @param otherwise likewise, for a test that does not hold
 * @param guarded whether a handler may take its errors. The call then gives up.
 */
public record Flow(
    byte @Nullable [] start,
    List<Integer> inputs,
    List<Into> into,
    Use use,
    int next,
    int otherwise,
    boolean guarded) {
  public static final int FOUND = 0;
  public static final int ROW_COUNT = 1;

  /** The call has come to something that only the proxy's interpreter can do. */
  public static final int GIVE_UP = -1;

  public enum Use {
    VALUE,
    TEST,
    /** It sets {@link #FOUND} and {@link #ROW_COUNT}. */
    STATEMENT,
    /** As a statement, but it must have a row. */
    STRICT,
    /** Its row is what the client is told. */
    ANSWER
  }

  public record Into(int variable, SqlType from, SqlType to) {}

  /** Where a call failed: in a step, or with a negative {@code exit} after it. */
  public record Halt(int step, int exit, byte[] variables) {}
}
