package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.eval.OuterColumns;
import turntable.kernel.join.IndexedRescan;
import turntable.kernel.runtime.Operator;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/**
 * In a correlated subquery, replaces reading an input again for each outer row by a probe of a hash
 * table that is built once.
 */
final class RescanPlanner {
  private RescanPlanner() {}

  /**
   * Whether filters cannot make the node do less work, so that all its rows are made whatever the
   * outer row is.
   */
  static boolean ignoresFilters(Plan plan) {
    return switch (plan) {
      case Plan.Limit _, Plan.DistinctOn _, Plan.SharedScan _ -> true;
      case Plan.Window window -> window.partition().isEmpty();
      case Plan.Aggregate aggregate -> !aggregate.sets().isEmpty();
      default -> false;
    };
  }

  /**
   * The filtered rows, or null unless the node is the same for every outer row and some term
   * equates it with outer values.
   */
  static @Nullable Planned plan(NodePlanner planner, Plan node, List<Expr> terms, BitSet needed) {
    OuterColumns scope = planner.scope();
    if (scope.depth() == 0 || terms.isEmpty()) {
      return null;
    }
    BitSet own = Terms.ids(node.output());
    List<Expr> correlated = new ArrayList<>(terms);
    List<Expr> fixed =
        Terms.take(
            correlated,
            term ->
                !Terms.mayFail(term)
                    && Exprs.freeColumns(term).stream().allMatch(column -> own.get(column.id())));
    BitSet outer = Terms.with(new BitSet(), correlated);
    outer.andNot(own);
    List<Expr.Compare> keys =
        correlated.stream()
            .flatMap(term -> Stream.ofNullable(Terms.across(term, Comparison.EQUAL, own, outer)))
            .filter(key -> !Terms.mayFail(key.left()) && !Terms.hasSubquery(key))
            .toList();
    int depth = keys.isEmpty() ? scope.depth() : scope.depthOf(node);
    if (depth == scope.depth() || Plans.anyExpression(node, Compiler::isVolatile)) {
      return null;
    }

    NodePlanner once = planner.in(scope.at(depth).nest(List.of()));
    BitSet read = Terms.with(needed, correlated);
    Planned all =
        once.keysFirst(
            once.plan(node, new Demand(fixed, read, null)),
            keys.stream().map(Expr.Compare::left).toList(),
            read);
    List<Evaluator> values =
        planner.compiler(List.of()).compile(keys.stream().map(Expr.Compare::right).toList());
    Operator probed =
        new IndexedRescan(
            all.operator(),
            once.scope().slots(),
            all.types(),
            values,
            scope.at(depth).newSlot(),
            correlated.stream()
                .anyMatch(term ->
                    Terms.mayFail(term)
                        && Terms.across(term, Comparison.EQUAL, own, outer) == null));
    return planner.filter(
        all.over(probed).with(all.traits().withoutSeek()), correlated, needed, true);
  }
}
