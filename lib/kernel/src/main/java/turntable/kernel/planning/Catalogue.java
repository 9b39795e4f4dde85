package turntable.kernel.planning;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Source;
import turntable.sql.type.SqlType;

/** What is known about the sources and columns of the statement being planned. */
final class Catalogue {
  private final List<Source> sources;
  private final IntToLongFunction estimatedRows;
  private final Map<Integer, Double> distinctValues = new HashMap<>();
  private int highestColumnId;

  Catalogue(List<Source> sources, IntToLongFunction estimatedRows, int highestColumnId) {
    this.sources = sources;
    this.estimatedRows = estimatedRows;
    this.highestColumnId = highestColumnId;
  }

  Source source(int slot) {
    return sources.get(slot);
  }

  /** Tables that are nearly empty now may grow while the plan is cached, so none counts as tiny. */
  double rows(int slot) {
    return (double) Math.max(10, estimatedRows.applyAsLong(slot));
  }

  Column newColumn(SqlType type) {
    return new Column(++highestColumnId, "", type);
  }

  void setDistinctValues(Column column, double count) {
    distinctValues.put(column.id(), count);
  }

  /** How many values the expression's domain has, or {@code otherwise} if that is not known. */
  double distinctValues(Expr value, double otherwise) {
    return value instanceof Expr.Reference(var column)
        ? distinctValues.getOrDefault(column.id(), otherwise)
        : otherwise;
  }
}
