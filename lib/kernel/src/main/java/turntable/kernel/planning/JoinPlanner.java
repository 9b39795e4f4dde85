package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import turntable.kernel.eval.OuterColumns;
import turntable.kernel.join.JoinMode;
import turntable.kernel.join.JoinSpec;
import turntable.kernel.operator.Lateral;
import turntable.kernel.operator.Pace;
import turntable.kernel.runtime.Operator;
import turntable.kernel.vector.Batch;
import turntable.sql.SqlException;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.OuterJoins;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plan.JoinKind;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;

/** Plans outer, lateral, semi and anti joins, and hands inner joins to {@link JoinBlock}. */
final class JoinPlanner {
  private final NodePlanner planner;

  JoinPlanner(NodePlanner planner) {
    this.planner = planner;
  }

  Planned plan(Plan.Join original, Demand demand) {
    Plan.Join join = OuterJoins.reduced(original, demand.filters());
    if (join.lateral()) {
      return lateral(join, demand);
    }
    return switch (join.kind()) {
      case INNER -> new JoinBlock(planner, join, demand).plan();
      case LEFT -> outer(JoinMode.PROBE_OUTER, join.left(), join.right(), join.condition(), demand);
      case RIGHT ->
          outer(JoinMode.PROBE_OUTER, join.right(), join.left(), join.condition(), demand);
      case FULL -> outer(JoinMode.FULL, join.left(), join.right(), join.condition(), demand);
    };
  }

  private Planned outer(JoinMode mode, Plan kept, Plan padded, Expr condition, Demand demand) {
    BitSet keptColumns = Terms.ids(kept.output());
    BitSet paddedColumns = Terms.ids(padded.output());
    List<Expr> above = new ArrayList<>(demand.filters());
    List<Expr> on = Exprs.conjuncts(condition);
    List<Expr> keptTerms =
        Terms.take(
            above,
            term -> mode != JoinMode.FULL && Terms.readsOnly(term, keptColumns, paddedColumns));
    List<Expr> paddedTerms =
        Terms.take(on, term -> mode != JoinMode.FULL && Terms.isFixed(term, keptColumns));
    BitSet needed = Terms.with(demand.columns(), above);
    BitSet read = Terms.with(needed, on);
    Planned left =
        stoppingEarly(planner.plan(kept, new Demand(keptTerms, read, demand.firstBy())), demand);
    Planned right = planner.plan(padded, new Demand(paddedTerms, read, null));
    return planner.filter(
        new JoinChoice(planner, mode, left, right, on).plan(needed),
        above,
        demand.columns(),
        false);
  }

  /**
   * If the rows come in the order that a limit above wants, few will be read, and so they should
   * drive the join.
   */
  static Planned stoppingEarly(Planned side, Demand demand) {
    List<SortKey> wanted = demand.firstBy();
    Traits.Order order = side.traits().order();
    boolean inOrder =
        wanted != null && (order.satisfies(wanted) || order.reversed().satisfies(wanted));
    return inOrder ? side.with(side.traits().stoppedAfter(OrderPlanner.LIMITED_ROWS)) : side;
  }

  Planned semiJoin(Planned outer, Decorrelator.SemiJoin join, BitSet needed) {
    Planned inner = planner.plan(join.inner(), Demand.of(Terms.with(new BitSet(), join.terms())));
    return new JoinChoice(planner, join.mode(), outer, inner, join.terms()).plan(needed);
  }

  private Planned lateral(Plan.Join join, Demand demand) {
    if (join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL) {
      throw SqlException.unsupported("a lateral reference in a right or full join");
    }
    BitSet leftColumns = Terms.ids(join.left().output());
    BitSet rightColumns = Terms.ids(join.right().output());
    List<Expr> above = new ArrayList<>(demand.filters());
    List<Expr> leftTerms =
        Terms.take(above, term -> Terms.readsOnly(term, leftColumns, rightColumns));
    List<Expr> rightTerms =
        join.kind() == JoinKind.INNER
            ? GroupPlanner.takeMovable(
                above,
                term -> Terms.readsOnly(term, rightColumns, leftColumns),
                GroupPlanner.needsGuard(join.right()))
            : List.of();
    Plan inner =
        join.condition().equals(Exprs.TRUE)
            ? join.right()
            : new Plan.Filter(join.right(), join.condition());
    List<Column> bound =
        Plans.freeColumns(inner).stream().filter(column -> leftColumns.get(column.id())).toList();
    BitSet needed = Terms.with(demand.columns(), above);
    Planned left =
        planner.plan(
            join.left(),
            new Demand(leftTerms, Terms.with(needed, Exprs.references(bound)), demand.firstBy()));
    OuterColumns scope = planner.scope().nest(bound);
    Planned right = planner.in(scope).planGuarded(inner, new Demand(rightTerms, needed, null));
    int[] places =
        bound.stream().mapToInt(column -> OuterColumns.indexOf(left.layout(), column)).toArray();
    Batch padding = join.kind() == JoinKind.LEFT ? JoinSpec.nullRows(right.types(), 1) : null;
    Operator rows =
        new Lateral(
            left.operator(),
            right.operator(),
            places,
            scope.slots(),
            padding,
            Pace.of(List.of(new Expr.Exists(inner))));
    Traits traits =
        Traits.of(
            left.traits().rows() * right.traits().rows(),
            left.traits().cost() + left.traits().rows() * right.traits().cost());
    return planner.filter(
        new Planned(rows, Terms.concat(left.layout(), right.layout()), traits),
        above,
        demand.columns(),
        false);
  }
}
