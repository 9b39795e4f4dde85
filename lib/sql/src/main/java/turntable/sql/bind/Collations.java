package turntable.sql.bind;

import java.util.List;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Expression;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Every collation here sorts by bytes, but PostgreSQL still lets an operation name only one. */
public final class Collations {
  private Collations() {}

  static void requireOne(Expression operation) {
    String first = null;
    for (Expression operand : operands(operation)) {
      if (operand instanceof Expression.Collate collate) {
        if (first != null && !first.equals(collate.collation())) {
          throw new SqlException(
              SqlState.COLLATION_MISMATCH,
              "collation mismatch between explicit collations \""
                  + first
                  + "\" and \""
                  + collate.collation()
                  + '"');
        }
        first = collate.collation();
      }
    }
  }

  /** The type of a column or a domain, which may have a COLLATE clause. */
  public static SqlType checked(SqlType type, boolean collated) {
    if (collated) {
      requireText(type);
    }
    return type;
  }

  static void requireText(SqlType type) {
    if (Types.category(type.element()) != 'S') {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "collations are not supported by type " + Coercions.name(type));
    }
  }

  private static List<Expression> operands(Expression operation) {
    return switch (operation) {
      case Expression.Infix infix -> List.of(infix.left(), infix.right());
      case Expression.IsDistinct test -> List.of(test.left(), test.right());
      case Expression.SpecialForm form when form.form() != Expression.Form.GROUPING ->
          form.arguments();
      case Expression.ArrayOf array -> array.elements();
      case Expression.FunctionCall call when call.withinGroup() && call.order().size() == 1 ->
          Stream.concat(call.arguments().stream(), Stream.of(call.order().getFirst().value()))
              .toList();
      case Expression.FunctionCall call when !call.withinGroup() -> call.arguments();
      default -> List.of();
    };
  }
}
