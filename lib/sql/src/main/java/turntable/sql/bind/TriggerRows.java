package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;

/** What a proxy computes from the rows that triggers see. Their columns are its parameters. */
public final class TriggerRows {
  /** A WHEN clause, over the old row's columns and then the new row's. */
  public record Condition(Expr test, List<BoundStatement.Use> uses) {}

  /** {@code readIds} are the columns that its value is made of. */
  public record Generated(int place, Expr value, List<Integer> readIds) {}

  private TriggerRows() {}

  public static Condition condition(Expression written, Relation table, Namespace namespace) {
    Scope scope = over(table, Scope.root(new Binding(namespace, List.of())));
    return new Condition(
        overParameters(scope.condition(written), scope), scope.binding().slots().uses());
  }

  static Scope over(Relation table, Scope root) {
    return root.with(
            List.of(range("old", Trigger.OLD, table, root), range("new", Trigger.NEW, table, root)))
        .in(Clause.TRIGGER);
  }

  private static Range range(String name, int number, Relation table, Scope root) {
    List<Field> fields =
        Field.identified(
            Field.of(root.binding().columns(table.definition().columns())), number, 0, table);
    return Range.ofRelation(table, new FromItem.Alias(name, List.of()), fields).numbered(number);
  }

  public static List<Generated> generated(Relation table, Namespace namespace) {
    List<TableColumn> columns = table.definition().columns();
    List<Generated> all = new ArrayList<>();
    for (int place = 0; place < columns.size(); place++) {
      if (columns.get(place).generated()) {
        Scope scope = Scope.root(new Binding(namespace, List.of())).overRowOf(table);
        RowExpression value = GeneratedColumns.bind(columns.get(place), table, scope);
        all.add(
            new Generated(
                place,
                overParameters(value.value(), scope),
                value.columns().stream().map(TableColumn::id).toList()));
      }
    }
    return all;
  }

  private static Expr overParameters(Expr value, Scope scope) {
    List<Expr> columns =
        scope.ranges().stream().flatMap(range -> Field.values(range.fields()).stream()).toList();
    return Exprs.rewrite(
        value,
        node ->
            node instanceof Expr.Reference
                ? new Expr.Parameter(columns.indexOf(node), node.type())
                : node);
  }
}
