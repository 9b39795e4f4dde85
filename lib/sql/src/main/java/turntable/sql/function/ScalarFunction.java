package turntable.sql.function;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.Environment;
import turntable.sql.type.Rising;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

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
  /**
   * Whether a call has an effect or a fresh result, so that it may not be skipped, shared or moved.
   */
  public boolean runsEveryTime() {
    return volatility == Volatility.VOLATILE
        || (volatility == Volatility.SESSION && SessionFunction.keepsItsPlace(name));
  }

  /** Whether a call changes something: a sequence, a lock, a setting or another session. */
  public boolean hasEffect() {
    return runsEveryTime() && (body instanceof ProxyBody || SessionFunction.hasEffect(name));
  }

  /** Whether no arguments make it fail. */
  public boolean isTotal() {
    return switch (intrinsic) {
      case IDENTITY -> true;
      case ADD, SUBTRACT, MULTIPLY, NEGATE, CONVERT ->
          result.kind() == TypeKind.NUMERIC && !result.hasModifier();
      case NONE, DIVIDE, MODULO -> false;
    };
  }

  /** What the result depends on besides the arguments. */
  public enum Volatility {
    IMMUTABLE,
    /** The session's time zone and style of intervals alone. */
    ZONED,
    /** The statement's clock. */
    STABLE,
    /** The session or the system catalogs, which only a proxy has. */
    SESSION,
    VOLATILE;

    /**
     * That of an aggregate or a set-returning function, which may print or step through instants.
     */
    public static Volatility ofOperands(List<SqlType> types) {
      return types.stream()
              .anyMatch(
                  type -> type.kind() == TypeKind.TIMESTAMPTZ || type.kind() == TypeKind.RECORD)
          ? ZONED
          : IMMUTABLE;
    }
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

  /** A body that only a proxy can run, whatever statement it is in. */
  public interface ProxyBody extends Body {}

  /** A strict body that may have a faster form when one argument, a Long, differs between rows. */
  public interface LongBody extends Body {
    /**
     * The function of that argument, given the others, or null if there is no faster form. One
     * thread uses it, and never on either end of {@code long}. A numeric result is a whole number.
     * If it is a {@link Rising}, it is called for few of the rows that share a result.
     */
    @Nullable LongUnaryOperator over(
        int varying, @Nullable Object[] arguments, Environment environment);
  }
}
