package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Expr;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * The types of a statement's parameters. One that was not declared takes the type that its first
 * use calls for.
 */
final class Parameters {
  private final List<SqlType> types;
  private final List<Integer> textByDefault = new ArrayList<>(0);
  private int usedUntyped = -1;

  Parameters(List<SqlType> declared) {
    this.types = new ArrayList<>(declared);
  }

  Expr reference(int number, int position, Binding binding) {
    if (number < 1) {
      throw undefined(number, position);
    }
    while (types.size() < number) {
      types.add(SqlType.UNKNOWN);
    }
    SqlType type = types.get(number - 1);
    Expr value = new Expr.Parameter(number - 1, type.plain());
    return type.named() instanceof NamedType.Row
        ? RowCasts.relabelled(binding, value, type)
        : Coercions.exact(binding, value, type);
  }

  static SqlException undefined(int number, int position) {
    return new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number)
        .at(position);
  }

  Expr infer(int index, SqlType type) {
    SqlType known = types.set(index, type);
    if (!known.equals(SqlType.UNKNOWN) && !known.equals(type)) {
      throw new SqlException(
              SqlState.AMBIGUOUS_PARAMETER,
              "inconsistent types deduced for parameter $" + (index + 1))
          .with('D', Types.displayName(known) + " versus " + Types.displayName(type));
    }
    return new Expr.Parameter(index, type.plain());
  }

  boolean isVoid(int number) {
    return number >= 1 && number <= types.size() && types.get(number - 1).kind() == TypeKind.VOID;
  }

  int count() {
    return types.size();
  }

  /** Notes a use that calls for no type, as IS NULL does. */
  void useUntyped(int index) {
    usedUntyped = index;
  }

  void textUnlessInferred(int index) {
    textByDefault.add(index);
  }

  List<SqlType> resolved() {
    textByDefault.stream()
        .filter(i -> types.get(i).equals(SqlType.UNKNOWN))
        .forEach(i -> types.set(i, SqlType.TEXT));
    if (usedUntyped >= 0 && !types.get(usedUntyped).equals(SqlType.UNKNOWN)) {
      throw undetermined(SqlState.AMBIGUOUS_PARAMETER, usedUntyped);
    }
    if (types.contains(SqlType.UNKNOWN)) {
      throw undetermined(SqlState.INDETERMINATE_DATATYPE, types.indexOf(SqlType.UNKNOWN));
    }
    return List.copyOf(types);
  }

  private static SqlException undetermined(SqlState state, int index) {
    return new SqlException(state, "could not determine data type of parameter $" + (index + 1));
  }
}
