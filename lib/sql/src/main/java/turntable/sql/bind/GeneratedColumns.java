package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;

/**
 * Stored generated columns. A write leaves them NULL at first, and computes them from the rest of
 * each new row.
 */
final class GeneratedColumns {
  private GeneratedColumns() {}

  /** Fills them in, in a query whose new row starts at column {@code first}. */
  static Plan compute(Plan changes, int first, WriteTarget target) {
    List<TableColumn> columns = target.columns();
    if (columns.stream().noneMatch(TableColumn::generated)) {
      return changes;
    }
    Binding binding = target.binding();
    List<Field> fields = Field.of(changes.output());
    Range row = Range.ofOwnRow(target.relation(), fields.subList(first, first + columns.size()));
    Scope scope = Scope.root(binding).with(List.of(row)).in(Clause.GENERATED);
    for (int i = 0; i < columns.size(); i++) {
      TableColumn column = columns.get(i);
      if (column.generated()) {
        fields.set(
            first + i, new Field(column.name(), target.assign(i, scope.bind(expression(column)))));
      }
    }
    return binding.project(changes, fields);
  }

  /** Checks a column's expression, and returns the columns that it reads. */
  static List<TableColumn> check(TableColumn column, Relation table, Binding binding) {
    return check(column, expression(column), table, binding);
  }

  static List<TableColumn> check(
      TableColumn column, Expression expression, Relation table, Binding binding) {
    RowExpression value = bind(column, expression, table, Scope.root(binding).overRowOf(table));
    for (TableColumn other : value.columns()) {
      if (other.generated()) {
        throw new SqlException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "cannot use generated column \"" + other.name() + "\" in column generation expression");
      }
    }
    if (!value.immutable()) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
    }
    return value.columns();
  }

  /** {@code row} is a scope over the table's row. */
  static RowExpression bind(TableColumn column, Relation table, Scope row) {
    return bind(column, expression(column), table, row);
  }

  private static RowExpression bind(
      TableColumn column, Expression written, Relation table, Scope row) {
    Expr value = row.in(Clause.GENERATED).bind(written);
    return RowExpression.of(
        Coercions.assign(row.binding(), value, column.name(), column.type()), table, row);
  }

  private static Expression expression(TableColumn column) {
    return requireNonNull(column.defaultExpression()).expression();
  }
}
