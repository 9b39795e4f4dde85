package turntable.kernel.planning;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import turntable.kernel.IndexOffer;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Source;
import turntable.sql.type.SqlType;

/** What is known about the sources and columns of the statement being planned. */
final class Catalogue {
  private final List<Source> sources;
  private final IntToLongFunction estimatedRows;
  private final IntFunction<IndexOffer> offers;
  private final Map<Plan.Scan, FirstRowsPlanner.Feed> feeds = new HashMap<>();
  private final Map<Integer, Double> distinctValues = new HashMap<>();
  private final boolean mayReadAhead;
  private int highestColumnId;

  Catalogue(
      List<Source> sources,
      IntToLongFunction estimatedRows,
      IntFunction<IndexOffer> offers,
      int highestColumnId,
      boolean mayReadAhead) {
    this.mayReadAhead = mayReadAhead;
    this.offers = offers;
    this.sources = sources;
    this.estimatedRows = estimatedRows;
    this.highestColumnId = highestColumnId;
  }

  /** False if the statement has calls in {@link Lockstep}. */
  boolean mayReadAhead() {
    return mayReadAhead;
  }

  Source source(int slot) {
    return sources.get(slot);
  }

  /** Tables that are nearly empty now may grow while the plan is cached, so none counts as tiny. */
  double rows(int slot) {
    return (double) Math.max(10, estimatedRows.applyAsLong(slot));
  }

  IndexOffer offer(int slot) {
    return offers.apply(slot);
  }

  /** The scans whose rows, in the plan being made, are handed in from above. */
  Map<Plan.Scan, FirstRowsPlanner.Feed> feeds() {
    return feeds;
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
