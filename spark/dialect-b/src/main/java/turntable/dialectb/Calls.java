package turntable.dialectb;

import java.util.List;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Expr;
import turntable.sql.type.Environment;

/** Makes calls of Spark's own scalar functions. */
final class Calls {
  /** The name says all that the body does, so two bodies of one name and type are equal. */
  private record Named(
      String name, Function<Object[], Object> body, @Nullable LongUnaryOperator loop)
      implements ScalarFunction.LongBody {
    Named(String name, Function<Object[], Object> body) {
      this(name, body, null);
    }

    @Override
    public @Nullable LongUnaryOperator over(
        int varying, @Nullable Object[] arguments, Environment environment) {
      return loop;
    }

    @Override
    @SuppressWarnings("NullAway") // A strict function never sees NULL.
    public Object apply(@Nullable Object[] arguments, Environment environment) {
      return body.apply(arguments);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Named named && name.equals(named.name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  private Calls() {}

  /** A function that gives NULL if any argument is NULL. */
  static Typed strict(
      String name,
      List<Expr> arguments,
      SparkType result,
      Intrinsic intrinsic,
      Function<Object[], Object> body) {
    return of(name, arguments, result, true, intrinsic, new Named(name, body));
  }

  /** A strict function from one long to another. */
  static Typed onLong(String name, Expr argument, SparkType result, LongUnaryOperator function) {
    return of(
        name,
        List.of(argument),
        result,
        true,
        Intrinsic.NONE,
        new Named(name, a -> function.applyAsLong((Long) a[0]), function));
  }

  /**
   * A decimal operation that can neither round nor overflow. Its result has no modifier, by which
   * the kernel knows that it may run it early.
   */
  static Typed exact(
      String name,
      List<Expr> arguments,
      SparkType.Decimal result,
      Intrinsic intrinsic,
      Function<Object[], Object> body) {
    return strict(name, arguments, SparkType.Packed.NUMERIC, intrinsic, body).as(result);
  }

  static Typed of(
      String name,
      List<Expr> arguments,
      SparkType result,
      boolean strict,
      Intrinsic intrinsic,
      ScalarFunction.Body body) {
    // The prefix keeps the kernel from taking it for the pack's function of the same name.
    ScalarFunction function =
        new ScalarFunction(
            "spark." + name,
            arguments.stream().map(Expr::type).toList(),
            result.inMemory(),
            ScalarFunction.Volatility.IMMUTABLE,
            strict,
            intrinsic,
            body);
    return new Typed(new Expr.Call(function, arguments), result);
  }
}
