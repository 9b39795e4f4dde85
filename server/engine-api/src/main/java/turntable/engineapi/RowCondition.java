package turntable.engineapi;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Folding;
import turntable.sql.schema.Definition;
import turntable.sql.type.Environment;

/**
 * A condition that a read put on one table's rows. Its references have the ids of stored columns,
 * and it has no parameters.
 */
public record RowCondition(Expr expr, Environment environment) {
  /** Whether its columns still have the types that it was bound to. */
  boolean suits(Definition.Table table) {
    return Exprs.freeColumns(expr).stream()
        .allMatch(read ->
            table.columns().stream()
                .anyMatch(column -> column.id() == read.id() && column.type().equals(read.type())));
  }

  /** Throws whatever it raises for that row. */
  public boolean isMetBy(Function<Column, @Nullable Object> row) {
    Expr onRow =
        Exprs.rewrite(
            expr,
            node ->
                node instanceof Expr.Reference(Column column)
                    ? new Expr.Constant(row.apply(column), column.type())
                    : node);
    return Boolean.TRUE.equals(Folding.evaluate(onRow, List.of(), environment));
  }
}
