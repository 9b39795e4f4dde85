package turntable.sql;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** An error meant for the client. It has no stack trace, because bad input is routine. */
public final class SqlException extends RuntimeException {
  /** Who would raise an error. A routine's handlers go by this. */
  public enum Origin {
    /** PostgreSQL would raise it too. */
    POSTGRES,
    /** It is a refusal, a limit or a failure of the cluster's own. */
    TURNTABLE;

    /** A code that can be either counts as Turntable's, unless its error says otherwise. */
    public static Origin usualFor(SqlState state) {
      return switch (state.code().substring(0, 2)) {
        case "08", "0A", "53", "57", "58", "72", "XX" -> TURNTABLE;
        case "40" -> state == SqlState.DEADLOCK_DETECTED ? POSTGRES : TURNTABLE;
        case "54" ->
            state == SqlState.TOO_MANY_COLUMNS || state == SqlState.TOO_MANY_ARGUMENTS
                ? POSTGRES
                : TURNTABLE;
        default -> POSTGRES;
      };
    }
  }

  private final SqlState state;
  private final Origin origin;
  private final Map<Character, String> fields;

  public SqlException(SqlState state, String message) {
    this(state, message, Map.of());
  }

  /**
   * The fields are those of the protocol's ErrorResponse: D detail, H hint, P position, and so on.
   */
  public SqlException(SqlState state, String message, Map<Character, String> fields) {
    this(state, message, fields, Origin.usualFor(state));
  }

  private SqlException(
      SqlState state, String message, Map<Character, String> fields, Origin origin) {
    super(message, null, false, false);
    this.origin = origin;
    this.state = state;
    this.fields = Map.copyOf(fields);
  }

  public static SqlException unsupported(String feature) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  /** A row has changed since the snapshot of a transaction that may not follow it. */
  public static SqlException concurrentUpdate() {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
        .from(Origin.POSTGRES);
  }

  public static SqlException moreThanOneRow() {
    return new SqlException(
        SqlState.CARDINALITY_VIOLATION,
        "more than one row returned by a subquery used as an expression");
  }

  public SqlException from(Origin raiser) {
    return new SqlException(state, getMessage(), fields, raiser);
  }

  public Origin origin() {
    return origin;
  }

  public SqlException with(char field, String value) {
    Map<Character, String> more = new HashMap<>(fields);
    more.put(field, value);
    return new SqlException(state, getMessage(), more, origin);
  }

  public SqlException without(char field) {
    Map<Character, String> fewer = new HashMap<>(fields);
    fewer.remove(field);
    return new SqlException(state, getMessage(), fewer, origin);
  }

  /**
   * Points at a character of the statement, counted from one, unless a place is already known or
   * {@code position} is zero.
   */
  public SqlException at(int position) {
    return position == 0 || fields.containsKey('P') ? this : with('P', Integer.toString(position));
  }

  /** Whether a client learns the same from both, about the fault and the values that had it. */
  public boolean saysTheSameAs(SqlException other) {
    return state == other.state
        && getMessage().equals(other.getMessage())
        && Objects.equals(fields.get('D'), other.fields.get('D'));
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }

  /** What the client is told. A routine can raise any code, which the field C then holds. */
  public String code() {
    return fields.getOrDefault('C', state.code());
  }

  public SqlState state() {
    return state;
  }

  public Map<Character, String> fields() {
    return fields;
  }
}
