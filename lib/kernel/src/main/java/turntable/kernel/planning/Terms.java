package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Compiler;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;

/** Facts about expressions that the planner relies on. */
final class Terms {
  private Terms() {}

  static boolean isVolatile(Expr expr) {
    return Exprs.any(expr, Compiler::isVolatile);
  }

  static boolean hasSubquery(Expr expr) {
    return Exprs.any(expr, node -> Exprs.subquery(node) != null);
  }

  /**
   * Engine B spells a comparison with a subquery as a CASE, which must take the same place in a
   * plan to meet the same errors.
   */
  static boolean asksSubquery(Expr node) {
    return Exprs.subquery(node) != null || (node instanceof Expr.Case && hasSubquery(node));
  }

  static BitSet ids(List<Column> columns) {
    BitSet ids = new BitSet();
    for (Column column : columns) {
      ids.set(column.id());
    }
    return ids;
  }

  /** The ids of the columns that the expression reads. */
  static BitSet reads(Expr expr) {
    BitSet ids = new BitSet();
    Exprs.forEachFreeColumn(expr, column -> ids.set(column.id()));
    return ids;
  }

  /** Whether the plan reads any of these outer columns. */
  static boolean reads(Plan plan, BitSet columns) {
    return Plans.freeColumns(plan).stream().anyMatch(column -> columns.get(column.id()));
  }

  /** The given ids and those that the expressions read. */
  static BitSet with(BitSet ids, List<Expr> exprs) {
    BitSet all = new BitSet();
    all.or(ids);
    for (Expr expr : exprs) {
      Exprs.forEachFreeColumn(expr, column -> all.set(column.id()));
    }
    return all;
  }

  /** Whether the expression is the same for every row that has these columns. */
  static boolean isFixed(Expr expr, BitSet columns) {
    return !reads(expr).intersects(columns) && !isVolatile(expr);
  }

  /**
   * Whether the expression is a function of some of {@code own} columns and none of the {@code
   * others}.
   */
  static boolean readsOnly(Expr expr, BitSet own, BitSet others) {
    BitSet read = reads(expr);
    return read.intersects(own) && !read.intersects(others) && !isVolatile(expr);
  }

  /** Whether some row's values could make the expression raise an error. */
  static boolean mayFail(Expr expr) {
    return Exprs.any(expr, Terms::canFailItself);
  }

  static boolean canFailItself(Expr node) {
    return Exprs.subquery(node) != null
        || (node instanceof Expr.Call call
            && !call.function().isTotal()
            && (Compiler.isVolatile(call) || !reads(call).isEmpty()));
  }

  /**
   * A term as {@code left op right} with each side reading only its own columns, or null if it is
   * no such comparison.
   */
  static Expr.@Nullable Compare across(
      Expr term, Comparison comparison, BitSet left, BitSet right) {
    if (!(term instanceof Expr.Compare compare) || compare.comparison() != comparison) {
      return null;
    }
    if (readsOnly(compare.left(), left, right) && readsOnly(compare.right(), right, left)) {
      return compare;
    }
    return readsOnly(compare.right(), left, right) && readsOnly(compare.left(), right, left)
        ? new Expr.Compare(comparison, compare.right(), compare.left())
        : null;
  }

  static Expr equal(Column left, Column right) {
    return new Expr.Compare(Comparison.EQUAL, new Expr.Reference(left), new Expr.Reference(right));
  }

  /** Removes the terms that pass the test from the list, and returns them in order. */
  static List<Expr> take(List<Expr> terms, Predicate<Expr> test) {
    List<Expr> taken = new ArrayList<>();
    terms.removeIf(term -> test.test(term) && taken.add(term));
    return taken;
  }

  static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    List<T> both = new ArrayList<>(first.size() + second.size());
    both.addAll(first);
    both.addAll(second);
    return both;
  }

  static List<Expr> values(List<SortKey> keys) {
    List<Expr> values = new ArrayList<>();
    keys.forEach(key -> values.add(key.value()));
    return values;
  }

  /** Each assigned column's value, by id. */
  static Map<Integer, Expr> definitions(List<Plan.Assignment> assignments) {
    Map<Integer, Expr> values = new HashMap<>();
    assignments.forEach(assignment -> values.put(assignment.column().id(), assignment.value()));
    return values;
  }

  static boolean passesOn(Plan.Assignment assignment) {
    return assignment.value() instanceof Expr.Reference(var column)
        && column.id() == assignment.column().id();
  }

  /** Whether the plan's rows come in an order that was asked for, and so must be kept. */
  static boolean isOrdered(Plan plan) {
    return switch (plan) {
      case Plan.Sort _, Plan.Values _, Plan.FunctionScan _, Plan.Recursive _, Plan.SharedScan _ ->
          true;
      case Plan.SameColumns same -> isOrdered(same.input());
      case Plan.Project project -> isOrdered(project.input());
      default -> false;
    };
  }
}
