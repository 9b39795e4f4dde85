package turntable.sql.bind;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import turntable.sql.function.Casts;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** The built-in functions that PostgreSQL writes in SQL. Its planner takes their bodies in. */
record BuiltInBodies(Binding binding) {
  /** The body over the call's arguments, or else the call. */
  Expr of(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    if (arguments.isEmpty()) {
      return call;
    }
    String name = call.function().name();
    Expr first = arguments.getFirst();
    Expr last = arguments.getLast();
    boolean numeric = call.type().kind() == TypeKind.NUMERIC;
    return switch (name + "/" + arguments.size()) {
      case "||/2" -> call.type().equals(SqlType.TEXT) ? infix(name, text(first), text(last)) : call;
      case "+/2" -> isMirrored(first.type(), last.type()) ? infix(name, last, first) : call;
      case "quote_literal/1", "quote_nullable/1" -> call(name, text(first));
      case "round/1", "trunc/1" -> numeric ? call(name, first, Coercions.int4(0)) : call;
      case "log/1", "log10/1" -> numeric ? call("log", Coercions.int4(10), first) : call;
      case "lpad/2", "rpad/2" -> call(name, first, last, new Expr.Constant(" ", SqlType.TEXT));
      case "substring/3" ->
          last.type().kind() == TypeKind.TEXT
              ? call(name, first, call("similar_to_escape", arguments.get(1), last))
              : call;
      case "bit_length/1" ->
          first.type().kind() == TypeKind.BIT
              ? call("length", first)
              : infix("*", call("octet_length", first), Coercions.int4(8));
      case "overlaps/4" ->
          call(
              name,
              first,
              end(first, arguments.get(1)),
              arguments.get(2),
              end(arguments.get(2), last));
      case "age/1" -> call(name, cast(call("current_date"), first.type().unmodified()), first);
      case "date_part/2" ->
          last.type().kind() == TypeKind.DATE
              ? call(name, first, cast(last, SqlType.TIMESTAMP))
              : call;
      default -> call;
    };
  }

  /** Such a sum is defined as that of the same operands in the other order. */
  private static boolean isMirrored(SqlType left, SqlType right) {
    return right.kind() == TypeKind.DATE
        || right.kind() == TypeKind.INET
        || (left.kind() == TypeKind.INTERVAL && right.kind() != TypeKind.INTERVAL);
  }

  private Expr end(Expr start, Expr endOrLength) {
    return endOrLength.type().kind() == TypeKind.INTERVAL
        ? infix("+", start, endOrLength)
        : endOrLength;
  }

  private Expr call(String name, Expr... arguments) {
    Expr call = CallBinder.scalar(binding, name, List.of(arguments));
    return call instanceof Expr.Call(var function, var operands)
        ? requireNonNullElse(Coercions.fold(function, operands), call)
        : call;
  }

  private Expr infix(String symbol, Expr left, Expr right) {
    return ExpressionBinder.operator(binding, symbol, List.of(left, right));
  }

  private Expr text(Expr value) {
    return cast(value, SqlType.TEXT);
  }

  Expr cast(Expr value, SqlType type) {
    ScalarFunction cast =
        value.type().equals(type) ? null : Casts.find(value.type(), type, Casts.Context.EXPLICIT);
    return cast == null
        ? value
        : requireNonNullElse(
            Coercions.fold(cast, List.of(value)), binding.call(cast, List.of(value)));
  }
}
