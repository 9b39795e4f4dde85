package turntable.sql.function;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * One overload of a function, operator or cast, in either dialect, with concrete types.
 *
 * @param name the function's name, an operator's symbol, or {@code cast}
 * @param strict whether a NULL argument gives NULL without running the body
 */
public record ScalarFunction(
    String name,
    List<SqlType> parameters,
    SqlType result,
    Volatility volatility,
    boolean strict,
    Intrinsic intrinsic,
    Body body) {
  /** What the result depends on besides the arguments. */
  public enum Volatility {
    IMMUTABLE,
    /** The session's time zone alone. */
    ZONED,
    /** The statement's clock. */
    STABLE,
    /** The session or the system catalogs, which only a proxy has. */
    SESSION,
    VOLATILE
  }

  /**
   * Says that the kernel may run its own loop in place of the body. Integer and decimal loops are
   * exact, and leave any row that overflows the result type or divides by zero to the body, so
   * errors stay the dialect's own.
   */
  public enum Intrinsic {
    NONE,
    ADD,
    SUBTRACT,
    MULTIPLY,
    NEGATE,
    /** Integer division toward zero, or a float quotient. */
    DIVIDE,
    /** The remainder with the dividend's sign. */
    MODULO,
    /** A cast that keeps both the value and its form in memory, such as int4 to int8. */
    IDENTITY,
    /** A cast between number types. */
    CONVERT
  }

  /** The meaning on one row. The array is reused, so a body must not keep it. */
  @FunctionalInterface
  public interface Body {
    @Nullable Object apply(@Nullable Object[] arguments, Environment environment);
  }
}
