package turntable.engineapi;

import java.util.List;

/**
 * One part of a write whose triggers run as steps between the parts. All have the same call. The
 * write and each of its rows keep their state in consecutive variables of the {@link Flow}.
 *
 * @param write the first of the write's variables
 * @param rows the first variable of each row that it works on
 */
public record Stage(Kind kind, int write, List<Integer> rows) {
  /** The cluster version from which every engine knows stages. */
  public static final int SINCE = 7;

  // A write's variables.
  public static final int COUNT = 0;
  public static final int RETURNED = 1;
  public static final int FIRST_STAMP = 2;
  public static final int OF_WRITE = 3;

  // A row's. They are all null until it is proposed.
  public static final int ACTION = 0;
  public static final int ID = 1;
  public static final int STAMP = 2;
  public static final int EXTRAS = 3;

  /** What it has done to foreign keys. Null until it is written. */
  public static final int KEYS = 4;

  /** The new row's columns start here, and the old row's follow them. */
  public static final int COLUMNS = 5;

  /** Each is a test, whose outcome decides where the flow goes on. */
  public enum Kind {
    /** Computes the changes and locks their rows. It holds if there are any. */
    PROPOSE,
    /**
     * Makes the first row's change, and holds if that was done. If an insert meets a row, what DO
     * UPDATE makes of that is proposed as the second.
     */
    WRITE,
    /** Has the row's foreign keys checked. */
    CHECK_KEYS,
    /** Holds unless the one variable in {@code rows} is null or false. */
    TEST,
    /** Ends the write with its count and what it returns, as a step without triggers ends. */
    END
  }
}
