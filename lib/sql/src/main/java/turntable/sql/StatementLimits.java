package turntable.sql;

/** How large a statement may be. Past a limit it is refused with an SQLSTATE of class 54. */
public final class StatementLimits {
  /**
   * Characters in one query string: room for the longest multi-row inserts that dump tools write.
   */
  public static final int MAX_CHARACTERS = 64 << 20;

  /** Words, literals and signs in one query string, which bounds the memory of its tree. */
  public static final int MAX_TOKENS = 8 << 20;

  /**
   * Parentheses, subqueries and prefix operators inside each other; few enough for a default thread
   * stack.
   */
  public static final int MAX_NESTING = 400;

  /**
   * Levels of a bound expression or plan. Runs of AND, OR, text concatenation and UNION count far
   * less than their length.
   */
  public static final int MAX_DEPTH = 600;

  /** The protocol counts parameters in 16 bits. */
  public static final int MAX_PARAMETERS = 65_535;

  /** Items in a select list, as in PostgreSQL. */
  public static final int MAX_COLUMNS = 1664;

  /** Grouping sets of one query, as in PostgreSQL. */
  public static final int MAX_GROUPING_SETS = 4096;

  /**
   * Expressions bound for one statement, counting each use of a view and each copy that BETWEEN,
   * CASE or NULLIF makes of its operand.
   */
  public static final int MAX_EXPRESSIONS = 8 << 20;

  /** An estimate of what an expression takes while it is bound, folded and compiled. */
  public static final int BYTES_PER_EXPRESSION = 256;

  private StatementLimits() {}

  public static SqlException tooDeep() {
    return new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
        .with(
            'H',
            "A statement may nest "
                + MAX_NESTING
                + " levels, and chain "
                + MAX_DEPTH
                + " operators or joins.");
  }
}
