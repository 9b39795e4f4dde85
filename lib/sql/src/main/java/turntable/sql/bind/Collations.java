package turntable.sql.bind;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Every collation here sorts by bytes, but PostgreSQL still lets an operation name only one. A
 * COLLATE clause holds for each text that is computed from its operand.
 */
public final class Collations {
  /** The bound expressions for which a COLLATE clause holds. */
  private final IdentityHashMap<Expression, String> named = new IdentityHashMap<>(0);

  Collations() {}

  /** Checks an expression whose operands have been bound. */
  void note(Expression written, SqlType type) {
    if (written instanceof Expression.Collate collate) {
      named.put(collate, collate.collation());
    } else if (!named.isEmpty()) {
      String collation = ofOperands(written);
      if (collation != null && Types.category(type.element()) == 'S') {
        named.put(written, collation);
      }
    }
  }

  /** Checks the columns of rows that are compared, or put one above another. */
  void requireOneInEachColumn(List<List<Expression>> rows) {
    if (!named.isEmpty() && rows.stream().map(List::size).distinct().count() == 1) {
      for (int i = 0; i < rows.getFirst().size(); i++) {
        int column = i;
        common(rows.stream().map(row -> row.get(column)).toList());
      }
    }
  }

  private @Nullable String ofOperands(Expression operation) {
    return switch (operation) {
      case Expression.Infix infix -> compared(infix.left(), List.of(infix.right()));
      case Expression.IsDistinct test -> compared(test.left(), List.of(test.right()));
      case Expression.Between test -> compared(test.value(), List.of(test.low(), test.high()));
      case Expression.In in -> {
        // Those that read no column are made into one array.
        common(
            in.candidates().stream()
                .filter(each ->
                    Spelling.parts(each).stream()
                        .noneMatch(Expression.ColumnName.class::isInstance))
                .toList());
        yield compared(in.value(), in.candidates());
      }
      case Expression.QuantifiedArray test -> compared(test.value(), List.of(test.array()));
      case Expression.SpecialForm form when form.form() != Expression.Form.GROUPING ->
          common(form.arguments());
      case Expression.ArrayOf array -> common(array.elements());
      // A constructor under a cast is not bound by itself.
      case Expression.Cast(Expression.ArrayOf array, var _, var _) -> common(array.elements());
      case Expression.Cast cast -> named.get(cast.operand());
      case Expression.Subscript subscript -> named.get(subscript.container());
      case Expression.CaseWhen choice ->
          common(
              Stream.concat(
                      choice.branches().stream().map(Expression.Branch::then),
                      Stream.ofNullable(choice.otherwise()))
                  .toList());
      case Expression.FunctionCall call when call.withinGroup() && call.order().size() == 1 ->
          common(
              Stream.concat(call.arguments().stream(), Stream.of(call.order().getFirst().value()))
                  .toList());
      case Expression.FunctionCall call when !call.withinGroup() -> common(call.arguments());
      default -> null;
    };
  }

  private @Nullable String compared(Expression value, List<Expression> others) {
    String collation = null;
    for (Expression other : others) {
      if (value instanceof Expression.RowOf left && other instanceof Expression.RowOf right) {
        requireOneInEachColumn(List.of(left.fields(), right.fields()));
      }
      collation = common(List.of(value, other));
    }
    return collation;
  }

  private @Nullable String common(List<Expression> operands) {
    String first = null;
    for (Expression operand : operands) {
      String collation =
          named.get(operand instanceof Expression.NamedArgument it ? it.value() : operand);
      if (first == null) {
        first = collation;
      } else if (collation != null && !first.equals(collation)) {
        throw new SqlException(
            SqlState.COLLATION_MISMATCH,
            "collation mismatch between explicit collations \""
                + first
                + "\" and \""
                + collation
                + '"');
      }
    }
    return first;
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
}
