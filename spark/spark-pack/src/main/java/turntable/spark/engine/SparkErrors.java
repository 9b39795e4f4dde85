package turntable.spark.engine;

import java.io.IOException;
import java.util.Objects;
import org.apache.spark.SparkThrowable;
import org.apache.spark.memory.SparkOutOfMemoryError;
import turntable.spark.Shortcut;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Gives Spark's failures the SQLSTATE that PostgreSQL would. */
final class SparkErrors {
  private static final int MAX_MESSAGE_LENGTH = 300;

  private SparkErrors() {}

  /**
   * Data errors mostly have the same code in both systems. Any other failure is a limit of Spark's,
   * and makes the statement a blocker.
   */
  static RuntimeException translate(Throwable failure) {
    Throwable innermost = failure;
    String code = "";
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      switch (cause) {
        case SqlException own -> {
          return own;
        }
        case Shortcut.UnfitException unfit -> {
          return unfit;
        }
        case SparkOutOfMemoryError _ -> {
          return new SqlException(SqlState.OUT_OF_MEMORY, "out of memory");
        }
        case IOException _ -> {
          return new SqlException(
              SqlState.DISK_FULL, "Spark could not use a temporary file: " + cause);
        }
        case SparkThrowable spark when spark.getSqlState() != null -> {
          code = spark.getSqlState();
          innermost = cause;
        }
        // Spark's own checks of numbers have a code. This is the JDK's check, in its date
        // arithmetic.
        case ArithmeticException _ -> {
          if (!isDataError(code)) {
            code = SqlState.DATETIME_FIELD_OVERFLOW.code();
            innermost = cause;
          }
        }
        default -> {}
      }
    }
    for (SqlState state : SqlState.values()) {
      if (state.code().equals(code) && isDataError(code)) {
        return new SqlException(state, summary(innermost));
      }
    }
    return new SqlException(SqlState.BEYOND_ENGINE, "Spark cannot run this: " + summary(innermost));
  }

  static boolean isDataError(String code) {
    return code.startsWith("21") || code.startsWith("22");
  }

  /**
   * The first sentence. The rest is Spark's plan, or advice on settings that no client can change.
   */
  private static String summary(Throwable failure) {
    String line =
        Objects.requireNonNullElse(failure.getMessage(), failure.toString())
            .strip()
            .lines()
            .findFirst()
            .orElse("");
    int sentence = line.indexOf(". ");
    return line.substring(0, Math.min(MAX_MESSAGE_LENGTH, sentence < 0 ? line.length() : sentence));
  }
}
