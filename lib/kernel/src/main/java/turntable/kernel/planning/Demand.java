package turntable.kernel.planning;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Expr;
import turntable.sql.plan.SortKey;

/**
 * What a node's reader wants of it.
 *
 * @param filters conditions that the node must apply, in order
 * @param columns the ids of the columns that it must return
 * @param firstBy if the reader will stop early, the order in which it wants the rows, which may be
 *     empty
 */
record Demand(List<Expr> filters, BitSet columns, @Nullable List<SortKey> firstBy) {
  static Demand of(BitSet columns) {
    return new Demand(List.of(), columns, null);
  }

  /** The columns that the reader and the filters need. */
  BitSet allColumns() {
    return filters.isEmpty() ? columns : Terms.with(columns, filters);
  }

  /** The demand on an input that takes some of the filters, while the rest wait above it. */
  Demand below(List<Expr> pushed, List<Expr> alsoRead) {
    return new Demand(pushed, Terms.with(columns, alsoRead), firstBy);
  }
}
