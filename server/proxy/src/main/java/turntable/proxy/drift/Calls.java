package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.util.List;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.plan.Expr;
import turntable.sql.type.SqlType;

/** Builds the expressions that a check adds to a statement. */
final class Calls {
  private Calls() {}

  static Expr integer(long value) {
    return new Expr.Constant(value, SqlType.INT4);
  }

  static Expr call(String name, List<Expr> arguments) {
    return new Expr.Call(
        Functions.scalar(name, arguments.stream().map(Expr::type).toList()), arguments);
  }

  static Expr operator(String symbol, Expr left, Expr right) {
    return new Expr.Call(
        Functions.operator(symbol, List.of(left.type(), right.type())), List.of(left, right));
  }

  static Expr cast(Expr value, SqlType type) {
    return value.type().equals(type)
        ? value
        : new Expr.Call(
            requireNonNull(Casts.find(value.type(), type, Casts.Context.EXPLICIT)), List.of(value));
  }
}
