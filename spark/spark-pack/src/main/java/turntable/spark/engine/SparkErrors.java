package turntable.spark.engine;

import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.AnalysisException;
import org.codehaus.commons.compiler.CompileException;
import org.codehaus.commons.compiler.InternalCompilerException;
import scala.MatchError;
import scala.NotImplementedError;
import turntable.engineapi.witness.Answer;
import turntable.net.RpcException;
import turntable.spark.Shortcut;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Gives Spark's failures the SQLSTATE that PostgreSQL would. */
final class SparkErrors {
  private static final int MAX_MESSAGE_LENGTH = 300;

  private static final Set<String> LIMIT_CLASSES =
      Set.of("0A", "21", "22", "38", "39", "42", "54", "P0", "XX");

  private SparkErrors() {}

  /**
   * Data errors mostly have the same code in both systems. A limit of Spark's makes the statement a
   * blocker. Any other failure is a fault, which another try may not meet.
   */
  static RuntimeException translate(Throwable failure) {
    Throwable innermost = failure;
    String code = "";
    boolean limit = false;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      limit |= isLimit(cause);
      switch (cause) {
        case SqlException own -> {
          return own;
        }
        case Shortcut.UnfitException unfit -> {
          return unfit;
        }
        case OutOfMemoryError _ -> {
          return new SqlException(SqlState.OUT_OF_MEMORY, "out of memory");
        }
        case RpcException _, InterruptedException _ -> {
          return fault(cause);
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
    return limit
        ? new SqlException(SqlState.BEYOND_ENGINE, "Spark cannot run this: " + summary(innermost))
        : fault(innermost);
  }

  private static boolean isLimit(Throwable cause) {
    return switch (cause) {
      case AnalysisException _,
          CompileException _,
          InternalCompilerException _,
          MatchError _,
          NotImplementedError _ ->
          true;
      // Its scheduler names no condition when it gives a job up.
      case SparkThrowable spark ->
          spark.getCondition() != null
              && (spark.getSqlState() == null
                  || LIMIT_CLASSES.contains(spark.getSqlState().substring(0, 2)));
      default -> Answer.isBug(cause);
    };
  }

  private static SqlException fault(Throwable cause) {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, "Spark failed: " + summary(cause));
  }

  private static boolean isDataError(String code) {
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
