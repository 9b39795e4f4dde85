package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.function.jsonpath.JsonPath;
import turntable.sql.plan.Expr;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * A JSON path is held as its text, so the type jsonpath can stand only where a path is wanted: on a
 * parameter, or in a cast.
 */
final class JsonPaths {
  private JsonPaths() {}

  private static boolean takesOne(String function) {
    return function.startsWith("jsonb_path_") || function.equals("@?") || function.equals("@@");
  }

  static boolean isType(TypeName type) {
    QualifiedName name = type.name();
    return name.name().equals("jsonpath")
        && (name.schema() == null || name.schema().equals("pg_catalog"))
        && type.modifiers().isEmpty()
        && !type.array();
  }

  /** The parts of an expression that stand where a path may. */
  static Stream<Expression> within(Expression tree) {
    return Nodes.all(Expression.class, tree)
        .flatMap(node ->
            switch (node) {
              case Expression.Infix(String operator, _, Expression right, _)
                  when takesOne(operator) ->
                  Stream.of(right);
              case Expression.FunctionCall call when takesOne(call.name().name()) ->
                  call.arguments().stream().skip(1).limit(1);
              default -> Stream.empty();
            });
  }

  /** Binds the arguments of any function or operator. */
  static List<Expr> arguments(String function, List<Expression> written, Scope scope) {
    if (!takesOne(function) || written.size() < 2) {
      return scope.bind(written);
    }
    List<Expr> arguments = new ArrayList<>();
    for (Expression each : written) {
      arguments.add(arguments.size() == 1 ? path(each, scope) : scope.bind(each));
    }
    // This operator also searches texts.
    if (function.equals("@@") && arguments.getFirst().type().kind() != TypeKind.JSONB) {
      return arguments;
    }
    Expr path = arguments.get(1);
    if (!path.type().equals(SqlType.JSONPATH)
        && !isCast(written.get(1))
        && !isUntypedLiteral(written.get(1))) {
      ClientText.reject(
          written.get(1), () -> Functions.missing(function, Coercions.types(arguments)));
    }
    // A mistake in a written path must not wait for a row.
    if (path instanceof Expr.Constant(String text, var type) && Types.category(type) == 'S') {
      var _ = JsonPath.parse(text);
    }
    return arguments;
  }

  private static boolean isCast(Expression written) {
    return written instanceof Expression.Cast cast && isType(cast.type());
  }

  private static boolean isUntypedLiteral(Expression written) {
    return written instanceof Expression.Literal literal
        && (literal.kind() == Expression.LiteralKind.STRING
            || literal.kind() == Expression.LiteralKind.NULL);
  }

  private static Expr path(Expression written, Scope scope) {
    Binding binding = scope.binding();
    Expression inner = isCast(written) ? ((Expression.Cast) written).operand() : written;
    Expr value =
        inner instanceof Expression.Placeholder(int number, int position)
                && !scope.clause().isStored()
            ? binding.parameters().reference(number, position, binding)
            : scope.bind(inner);
    if (Coercions.isUntyped(value)) {
      return value instanceof Expr.Parameter parameter
          ? binding.parameters().infer(parameter.index(), SqlType.JSONPATH)
          : Coercions.typed(binding, value);
    }
    if (!isCast(written)) {
      return value;
    }
    if (Types.category(value.type()) != 'S') {
      throw new SqlException(
          SqlState.CANNOT_COERCE,
          "cannot cast type " + Coercions.name(value.type()) + " to jsonpath");
    }
    return Coercions.convert(binding, value, SqlType.TEXT, Casts.Context.EXPLICIT);
  }
}
