package turntable.sql.show;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import turntable.sql.bind.Binder;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.NamedArgument;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.NamedType;
import turntable.sql.type.PseudoType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Casts a stored call's arguments to its parameters' types, so that no other overload fits better.
 */
public final class StatedArguments {
  private StatedArguments() {}

  static List<Expression> of(Expression.FunctionCall call, Routine routine, Namespace namespace) {
    return of(call, routine, namespace, (_, _) -> false);
  }

  /** An argument stays as it is if it {@code has} its parameter's type. */
  public static List<Expression> of(
      Expression.FunctionCall call,
      Routine routine,
      Namespace namespace,
      BiPredicate<Expression, SqlType> has) {
    List<Expression> given = call.arguments();
    List<Expression> stated = new ArrayList<>();
    for (Expression argument : given) {
      Routine.Parameter parameter = parameterOf(argument, stated.size(), routine);
      boolean spread =
          parameter.mode() == Routine.Mode.VARIADIC && !(argument instanceof NamedArgument);
      List<Expression> values =
          spread ? given.subList(stated.size(), given.size()) : List.of(argument);
      SqlType type =
          PseudoType.of(parameter.type()) == null
              ? RoutineTypes.resolve(parameter.type(), namespace)
              : null;
      Expression whole =
          spread ? new NamedArgument("", new Expression.ArrayOf(values, 0), 0) : argument;
      if (type == null
          || (type.kind() == TypeKind.RECORD && !isRowLiteral(whole, type))
          || has.test(NamedArgument.valueOf(whole), type)) {
        stated.addAll(values);
      } else {
        stated.add(cast(whole, type, namespace));
      }
      if (spread) {
        break;
      }
    }
    return stated;
  }

  private static boolean isRowLiteral(Expression argument, SqlType type) {
    return type.named() instanceof NamedType.Row
        && NamedArgument.valueOf(argument) instanceof Expression.Literal;
  }

  private static Routine.Parameter parameterOf(Expression argument, int place, Routine routine) {
    if (!(argument instanceof NamedArgument named)) {
      return routine.inputs().get(place);
    }
    return named.isVariadic()
        ? parameterOf(named.value(), place, routine)
        : routine.inputs().stream()
            .filter(each -> each.name().equals(named.name()))
            .findFirst()
            .orElseThrow();
  }

  private static Expression cast(Expression argument, SqlType type, Namespace namespace) {
    return NamedArgument.valueOf(argument) instanceof Expression.Cast cast
            && Binder.resolveType(cast.type(), namespace).equals(type)
        ? argument
        : NamedArgument.cast(argument, TypeName.of(type));
  }
}
