package turntable.kernel.planning;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;

/**
 * Undoes the row numbers by which engine B's text says LIMIT and OFFSET in a correlated subquery:
 * {@code WHERE n > offset AND count > 0 AND n <= count + offset ORDER BY n}. Left in, they would
 * cost more than A's limit, and a join above them might read its other side first.
 */
final class NumberedLimit {
  private NumberedLimit() {}

  /**
   * The plain limit that sorting these rows by {@code keys} amounts to, or null.
   *
   * @param unread whether nothing above the sort reads a column
   */
  static @Nullable Plan of(Plan.Filter rows, List<SortKey> keys, Predicate<Column> unread) {
    if (!(rows.input() instanceof Plan.Window window)
        || !window.partition().isEmpty()
        || window.calls().size() != 1
        || window.calls().getFirst().kind() != WindowCall.Kind.ROW_NUMBER) {
      return null;
    }
    Expr.Reference number = new Expr.Reference(window.calls().getFirst().output());
    List<Expr> terms = Exprs.conjuncts(rows.condition());
    if (!Terms.values(keys).equals(List.of(number))
        || keys.getFirst().descending()
        || terms.isEmpty()
        || !(terms.getFirst() instanceof Expr.Compare(var comparison, Expr left, Expr offset))
        || comparison != Expr.Comparison.GREATER
        || !left.equals(number)
        || !isCount(offset, window)
        || !unread.test(number.column())) {
      return null;
    }
    Expr count = terms.size() == 3 ? count(terms.get(1), terms.get(2), number, offset) : null;
    if (terms.size() > 1 && (count == null || !isCount(count, window))) {
      return null;
    }
    List<SortKey> order =
        window.order().stream().filter(key -> !(key.value() instanceof Expr.Constant)).toList();
    Plan positioned = withoutPositions(window.input(), order, unread);
    Plan sorted =
        positioned != null
            ? positioned
            : order.isEmpty()
                ? window.input()
                : Normalizer.belowProjection(new Plan.Sort(window.input(), order));
    return Normalizer.belowProjection(
        new Plan.Limit(sorted, count, isZero(offset) ? null : offset, List.of()));
  }

  /** The rows, if their only key numbers them as they come. Otherwise null. */
  private static @Nullable Plan withoutPositions(
      Plan rows, List<SortKey> order, Predicate<Column> unread) {
    if (!(rows instanceof Plan.Window(var input, var partition, var keys, var calls))
        || !partition.isEmpty()
        || !keys.isEmpty()
        || calls.size() != 1
        || calls.getFirst().kind() != WindowCall.Kind.ROW_NUMBER) {
      return null;
    }
    Column position = calls.getFirst().output();
    return Terms.values(order).equals(List.of(new Expr.Reference(position)))
            && !order.getFirst().descending()
            && unread.test(position)
        ? input
        : null;
  }

  private static @Nullable Expr count(Expr positive, Expr within, Expr number, Expr offset) {
    return positive instanceof Expr.Compare(var above, Expr count, Expr zero)
            && above == Expr.Comparison.GREATER
            && isZero(zero)
            && within instanceof Expr.Compare(var atMost, Expr left, Expr last)
            && atMost == Expr.Comparison.LESS_OR_EQUAL
            && left.equals(number)
            && ((isZero(offset) && same(last, count)) || isSum(last, count, offset))
        ? count
        : null;
  }

  private static boolean isSum(Expr sum, Expr one, Expr other) {
    return sum instanceof Expr.Call(var function, var operands)
        && function.intrinsic() == ScalarFunction.Intrinsic.ADD
        && same(operands.getFirst(), one)
        && same(operands.getLast(), other);
  }

  /** Whether it is the same for all rows, and neither NULL nor negative. */
  private static boolean isCount(Expr expr, Plan rows) {
    return expr instanceof Expr.Constant(Long value, _)
        ? value >= 0
        : expr instanceof Expr.Call call
            && call.function().name().startsWith("spark.pg_long_")
            && Terms.isFixed(expr, Terms.ids(rows.output()));
  }

  private static boolean isZero(Expr expr) {
    return expr instanceof Expr.Constant(Long value, _) && value == 0;
  }

  /** Engine B makes a function afresh for each call. */
  private static boolean same(Expr one, Expr other) {
    if (one instanceof Expr.Call(var function, var arguments) && other instanceof Expr.Call call) {
      return function.name().equals(call.function().name())
          && function.result().equals(call.type())
          && arguments.size() == call.arguments().size()
          && IntStream.range(0, arguments.size())
              .allMatch(i -> same(arguments.get(i), call.arguments().get(i)));
    }
    return (one instanceof Expr.Constant(Long value, _) && other instanceof Expr.Constant constant)
        ? value.equals(constant.value())
        : one.equals(other);
  }
}
