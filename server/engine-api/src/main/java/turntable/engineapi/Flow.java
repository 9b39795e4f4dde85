package turntable.engineapi;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.RowShape;
import turntable.sql.type.SqlType;

/**
 * How a step of a piece takes part in a call of a stored function, or in a write with triggers.
 * Their variables are numbered.
 *
 * @param start the variables' values, for the call's first step
 * @param inputs the variable for each of its first parameters
 * @param into where its first columns go. It then may not have several rows.
 * @param next how many steps further on the call goes on; or {@link #GIVE_UP}; or any lower number,
 *     which names an error for the proxy to raise
 * @param otherwise likewise, for a test that does not hold
 * @param guarded whether a handler may take its errors. The call then gives up.
 * @param found the variable FOUND of its function. That for ROW_COUNT is the next.
 * @param records the inputs that are made of other variables
 * @param stage null unless it is a part of a write with triggers
 */
public record Flow(
    byte @Nullable [] start,
    List<Integer> inputs,
    List<Into> into,
    Use use,
    int next,
    int otherwise,
    boolean guarded,
    int found,
    List<Whole> records,
    @Nullable Stage stage) {
  /** The call has come to something that only the proxy's interpreter can do. */
  public static final int GIVE_UP = -1;

  public enum Use {
    VALUE,
    TEST,
    /** It sets FOUND and ROW_COUNT. */
    STATEMENT,
    /** As a statement, but it must have a row. */
    STRICT,
    /** Its row is what the client is told. */
    ANSWER
  }

  public record Into(int variable, SqlType from, SqlType to) {}

  public record Whole(int variable, RowShape shape, List<Integer> fields) {}

  /** Where a call failed: in a step, or with a negative {@code exit} after it. */
  public record Halt(int step, int exit, byte[] variables) {}
}
