package turntable.rewrite;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.pack.FixedZone;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Decimal;
import turntable.sql.pack.SparkType.Packed;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.type.Environment;
import turntable.sql.type.TypeKind;

/** Prints a function, operator or cast in Spark's own syntax if that is exact, else by the pack. */
record Calls(ExprPrinter exprs) {
  Sql print(Expr.Call call) {
    if (foldCast(call) instanceof Expr.Constant constant) {
      return exprs.print(constant);
    }
    Sql time = new TimeSteps(exprs).print(call);
    if (time != null) {
      return time;
    }
    List<Sql> arguments = exprs.print(call.arguments());
    Sql own = own(call, arguments);
    return own != null ? own : new PackCalls(exprs.context()).scalar(call.function(), arguments);
  }

  /**
   * Casts a constant now, since the zone is known. A cast that fails, or reads the clock, is left
   * for the run.
   */
  private Expr foldCast(Expr expr) {
    if (expr instanceof Expr.Call(var function, var arguments)
        && function.name().equals("cast")
        && function.volatility().compareTo(Volatility.STABLE) <= 0
        && arguments.size() == 1
        && foldCast(arguments.getFirst()) instanceof Expr.Constant(var value, _)
        && function.result().kind() != TypeKind.RECORD
        && !mayShowInterval(function)) {
      try {
        Environment environment = new FixedZone(FixedZone.UTC, exprs.context().zone());
        return new Expr.Constant(
            value == null ? null : function.body().apply(new Object[] {value}, environment),
            function.result());
      } catch (SqlException _) {
        return expr;
      }
    }
    return expr;
  }

  private @Nullable Sql own(Expr.Call call, List<Sql> arguments) {
    ScalarFunction function = call.function();
    SparkType result = SparkType.computed(function.result());
    if (arguments.isEmpty()) {
      return null;
    }
    if (function.intrinsic() == Intrinsic.IDENTITY) {
      Sql value = arguments.getFirst();
      return value.type() instanceof Decimal ? value : exprs.carriers().convert(value, result);
    }
    if (arguments.stream().anyMatch(argument -> argument.type() instanceof Packed)) {
      return null;
    }
    if (function.name().equals("greatest") || function.name().equals("least")) {
      SparkType merged = Carriers.merged(function.result(), arguments);
      return merged instanceof Packed || arguments.size() < 2
          ? null
          : Sql.call(function.name(), exprs.carriers().convert(arguments, merged), merged);
    }
    if (arguments.stream().allMatch(argument -> argument.type() == Simple.STRING)) {
      return text(call, arguments);
    }
    Numbers numbers = new Numbers(exprs.context());
    return function.name().equals("cast")
        ? numbers.cast(arguments.getFirst(), function.result())
        : numbers.compute(call, arguments);
  }

  private static @Nullable Sql text(Expr.Call call, List<Sql> arguments) {
    String name = call.function().name();
    return switch (name + "/" + arguments.size()) {
      case "||/2" -> Sql.infix(arguments.get(0), "||", arguments.get(1), Simple.STRING);
      case "length/1", "char_length/1", "character_length/1" ->
          Sql.call("length", arguments, Simple.INT);
      case "replace/3" -> Sql.call("replace", arguments, Simple.STRING);
      case "starts_with/2" -> Sql.call("startswith", arguments, Simple.BOOLEAN);
      // The dialects disagree on what may follow the escape character.
      case "~~/2", "!~~/2" ->
          call.arguments().get(1) instanceof Expr.Constant(String pattern, _)
                  && pattern.indexOf('\\') < 0
              ? Sql.infix(
                  arguments.get(0),
                  name.equals("~~") ? "LIKE" : "NOT LIKE",
                  arguments.get(1),
                  Simple.BOOLEAN)
              : null;
      default -> null;
    };
  }

  /** Sessions with any style of intervals share the text. */
  private static boolean mayShowInterval(ScalarFunction cast) {
    TypeKind from = cast.parameters().getFirst().kind();
    return cast.volatility() != Volatility.IMMUTABLE
        && (from == TypeKind.INTERVAL || from == TypeKind.RECORD);
  }
}
