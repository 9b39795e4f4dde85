package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.parse.RoutineForms;
import turntable.sql.plan.Expr;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.Modification;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Binds the {@link RoutineForms}. */
final class FormBinder {
  private FormBinder() {}

  static Expr bind(FunctionCall call, Scope scope) {
    List<Expression> arguments = call.arguments();
    String name = call.name().name();
    if (name.equals(RoutineForms.CALL)
        && arguments.size() == 1
        && arguments.getFirst() instanceof FunctionCall procedure) {
      return RoutineCalls.procedure(procedure, scope);
    }
    if (name.equals(RoutineForms.WITH_ELEMENT) && arguments.size() > 2) {
      Expr container = scope.bind(arguments.getFirst());
      return CompositeBinder.withElement(
          container,
          new Modification.SetClause(
              List.of(new Modification.ColumnTarget("element", 0)),
              false,
              arguments.subList(2, arguments.size()),
              arguments.get(1)),
          value ->
              value.type().equals(SqlType.TEXT)
                  ? Coercions.convert(
                      scope.binding(),
                      value,
                      container.type().element().unmodified(),
                      Casts.Context.EXPLICIT)
                  : value,
          scope);
    }
    if (arguments.size() == 1 && !(arguments.getFirst() instanceof Expression.NamedArgument)) {
      return scope.bind(arguments.getFirst());
    }
    List<Field> fields = new ArrayList<>();
    for (Expression argument : arguments) {
      if (!(argument instanceof Expression.NamedArgument field)) {
        throw Functions.missing(call.name().toString(), List.of());
      }
      fields.add(new Field(field.name(), scope.typed(field.value())));
    }
    return scope.binding().row(fields, SqlType.of(TypeKind.RECORD));
  }
}
