package turntable.sql;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/** An error meant for the client. It has no stack trace, because bad input is routine. */
public final class SqlException extends RuntimeException {
  private final SqlState state;
  private final Map<Character, String> fields;

  public SqlException(SqlState state, String message) {
    this(state, message, Map.of());
  }

  /**
   * The fields are those of the protocol's ErrorResponse: D detail, H hint, P position, and so on.
   */
  public SqlException(SqlState state, String message, Map<Character, String> fields) {
    super(message, null, false, false);
    this.state = state;
    this.fields = Map.copyOf(fields);
  }

  public static SqlException unsupported(String feature) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  public static SqlException moreThanOneRow() {
    return new SqlException(
        SqlState.CARDINALITY_VIOLATION,
        "more than one row returned by a subquery used as an expression");
  }

  public SqlException with(char field, String value) {
    Map<Character, String> more = new HashMap<>(fields);
    more.put(field, value);
    return new SqlException(state, getMessage(), more);
  }

  public SqlException without(char field) {
    Map<Character, String> fewer = new HashMap<>(fields);
    fewer.remove(field);
    return new SqlException(state, getMessage(), fewer);
  }

  /**
   * Points at a character of the statement, counted from one, unless a place is already known or
   * {@code position} is zero.
   */
  public SqlException at(int position) {
    return position == 0 || fields.containsKey('P') ? this : with('P', Integer.toString(position));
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
