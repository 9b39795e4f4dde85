package turntable.sql.function;

import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Errors that several families of functions raise. */
final class Errors {
  private Errors() {}

  static SqlException noCollation() {
    return new SqlException(
            SqlState.INDETERMINATE_COLLATION,
            "could not determine which collation to use for string comparison")
        .with('H', "Use the COLLATE clause to set the collation explicitly.");
  }

  static SqlException divisionByZero() {
    return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  static void checkRoot(double sign) {
    if (sign < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "cannot take square root of a negative number");
    }
  }

  static void checkLogarithm(double sign) {
    if (sign <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_LOG,
          "cannot take logarithm of " + (sign == 0 ? "zero" : "a negative number"));
    }
  }

  static void checkPower(double baseSign, double exponentSign, boolean fractionalExponent) {
    if (baseSign == 0 && exponentSign < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "zero raised to a negative power is undefined");
    }
    if (baseSign < 0 && fractionalExponent) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "a negative number raised to a non-integer power yields a complex result");
    }
  }
}
