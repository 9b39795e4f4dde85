package turntable.sql.plan;

import java.util.List;
import turntable.sql.function.ScalarFunction;
import turntable.sql.schema.Routine;
import turntable.sql.type.SqlType;

/**
 * An expression that computes an operand once, and reads it in several places. It is a call of the
 * operand and a body, in which a call without arguments stands for the operand. Only a proxy runs
 * it.
 */
public final class Once {
  private static final String NAME = "computed once";
  private static final String STAND_IN = "that operand";
  private static final ScalarFunction.Body NO_BODY =
      (_, _) -> {
        throw new IllegalStateException("an operand was parted from its readers");
      };

  private Once() {}

  /** Whether the value is computed in a proxy, and anyone could tell if that happened twice. */
  public static boolean suits(Expr operand) {
    return Exprs.any(
        operand,
        node ->
            node instanceof Expr.Call(var function, _)
                && SessionValues.isSessionCall(node)
                && (function.hasEffect()
                    || (function.body() instanceof RoutineCall stored
                        && stored.routine().traits().volatility()
                            != Routine.Volatility.IMMUTABLE)));
  }

  /** The bodies of two operands that are read together must tell them apart by {@code number}. */
  public static Expr standIn(Expr operand, int number) {
    return call(STAND_IN + number, List.of(), operand.type());
  }

  public static Expr of(Expr operand, int number, Expr body) {
    return call(NAME + number, List.of(operand, body), body.type());
  }

  private static Expr call(String name, List<Expr> arguments, SqlType result) {
    return new Expr.Call(
        new ScalarFunction(
            name,
            arguments.stream().map(Expr::type).toList(),
            result,
            ScalarFunction.Volatility.SESSION,
            false,
            ScalarFunction.Intrinsic.NONE,
            NO_BODY),
        arguments);
  }

  public static boolean is(Expr.Call call) {
    return call.function().body().equals(NO_BODY) && !call.arguments().isEmpty();
  }

  public static boolean isStandIn(Expr node) {
    return node instanceof Expr.Call call
        && call.function().body().equals(NO_BODY)
        && call.arguments().isEmpty();
  }

  /** The body of such a call, reading {@code value} for its operand. */
  public static Expr bodyOver(Expr.Call call, Expr value) {
    return replaced(call.arguments().getLast(), call.function().name(), value);
  }

  private static Expr replaced(Expr node, String owner, Expr value) {
    if (node instanceof Expr.Call call) {
      String name = call.function().name();
      if (isStandIn(call) && name.replace(STAND_IN, NAME).equals(owner)) {
        return value;
      }
      if (is(call) && name.equals(owner)) {
        return node;
      }
    }
    return Exprs.mapChildren(node, child -> replaced(child, owner, value));
  }
}
