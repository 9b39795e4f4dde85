package turntable.spark.engine;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Coalesce;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.optimizer.RewriteDistinctAggregates;
import org.apache.spark.sql.catalyst.plans.LeftExistence;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Offset;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Repartition;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.Subquery;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.UnionLoop;
import org.apache.spark.sql.catalyst.plans.logical.Window;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.Option;
import scala.collection.immutable.Seq;
import turntable.spark.SparkPack;
import turntable.spark.SparkValues;

/**
 * Keeps an order that PostgreSQL keeps: that of a sorted subquery, a set-returning function,
 * VALUES, a UNION ALL or a recursion, on its way to a list, a LIMIT, a row number or the result.
 * Spark would lose it in two ways. A shuffle takes its input's partitions in any order, so such
 * rows stay in one. A subquery becomes a join, so its rows are numbered before and sorted after.
 *
 * <p>No row goes to a partition by its number, which may differ when a task runs again.
 */
final class KeepOrder extends Rule<LogicalPlan> {
  /** Each task holds this many rows in its heap. */
  static final int MAX_FIRST_ROWS = 100_000;

  /** What a node needs of its input's order. */
  private enum Need {
    NOTHING,
    /** The order among the rows that one row gave, which a sort must keep. */
    ELEMENTS,
    /** The result's order. Its partitions are read in turn. */
    RESULT,
    /** All of it, in one task. */
    ALL
  }

  private final boolean onCluster;

  /** Elsewhere each shuffle gives one partition. */
  KeepOrder(boolean onCluster) {
    this.onCluster = onCluster;
  }

  /** A subquery waits for its whole statement, in which it may have become a join. */
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return plan instanceof Subquery
        ? plan.mapChildren(KeepOrder::withSortHidden)
        : mark(plan, Need.RESULT);
  }

  /** Spark drops the sort at the top of a subquery, even a lateral one. */
  private static LogicalPlan withSortHidden(LogicalPlan rows) {
    return endsInSort(rows) ? new Filter(Literal.TrueLiteral(), rows) : rows;
  }

  private static boolean endsInSort(LogicalPlan rows) {
    return rows instanceof Sort || (rows instanceof Project project && endsInSort(project.child()));
  }

  private LogicalPlan mark(LogicalPlan node, Need need) {
    LogicalPlan plan = node.mapExpressions(this::inSubqueries);
    return switch (plan) {
      case Sort done when Position.isAmong(done.order()) -> done;
      case Sort sort -> sort(sort, need);
      case GlobalLimit limit when keepsFirstRows(limit) -> below(limit, Need.RESULT);
      case GlobalLimit _, Offset _, CTERelationDef _ -> below(plan, Need.ALL);
      case Aggregate groups when groups.expressions().exists(SparkPack::dependsOnOrder) ->
          below(apartFromDistinctCalls(groups), Need.ALL);
      case Aggregate _ -> below(plan, Need.NOTHING);
      case Window window -> below(plan, isNoOrder(window.orderSpec()) ? Need.ALL : Need.NOTHING);
      case Join join -> join(join, need);
      case Repartition one when !one.shuffle() && hasBranches(one.child()) ->
          one.mapChildren(union -> below(union, need));
      default ->
          need == Need.ALL && hasBranches(plan)
              ? new Repartition(1, false, below(plan, need))
              : below(plan, need);
    };
  }

  private LogicalPlan below(LogicalPlan plan, Need need) {
    // Spark optimizes each round of a recursion by itself.
    return plan instanceof UnionLoop ? plan : plan.mapChildren(child -> mark(child, need));
  }

  private Expression inSubqueries(Expression value) {
    return value instanceof SubqueryExpression subquery
        ? subquery.withNewPlan(mark(subquery.plan(), Need.NOTHING))
        : value.mapChildren(this::inSubqueries);
  }

  private LogicalPlan sort(Sort sort, Need need) {
    LogicalPlan marked = below(sort, isNoOrder(sort.order()) ? Need.ALL : Need.ELEMENTS);
    return onCluster
            && sort.global()
            && need != Need.RESULT
            && !(sort.child() instanceof Repartition)
        ? marked.mapChildren(rows -> new Repartition(1, true, rows))
        : marked;
  }

  /** Gives the rows in the order of a nested loop. */
  private LogicalPlan join(Join written, Need need) {
    boolean keepsRight = keepsRight(written);
    if (need == Need.NOTHING || !isOrdered(written)) {
      return below(written, Need.NOTHING);
    }
    Position left = new Position();
    Position right = new Position();
    LogicalPlan rows =
        new Join(
            numbered(written.left(), left),
            keepsRight ? numbered(written.right(), right) : mark(written.right(), Need.NOTHING),
            written.joinType(),
            written.condition(),
            written.hint());
    return new Project(
        Position.without(written.output()),
        new Sort(
            SparkValues.seq(keepsRight ? List.of(left.key(), right.key()) : List.of(left.key())),
            false,
            new Repartition(1, onCluster, rows),
            Option.empty()));
  }

  private static boolean keepsRight(Join join) {
    return LeftExistence.unapply(join.joinType()).isEmpty();
  }

  /** The numbers grow from one partition to the next. */
  private LogicalPlan numbered(LogicalPlan side, Position position) {
    return new Project(position.beside(side.output()), mark(side, Need.RESULT));
  }

  /** Whether the rows have an order, if only among those that one row or one branch gave. */
  private static boolean isOrdered(LogicalPlan plan) {
    return switch (plan) {
      case Sort _, UnionLoop _, CTERelationRef _, Generate _, Union _ -> true;
      case LocalRelation values -> values.data().size() > 1;
      case Aggregate _ -> false;
      case Join join -> isOrdered(join.left()) || (keepsRight(join) && isOrdered(join.right()));
      default -> plan.children().exists(KeepOrder::isOrdered);
    };
  }

  /**
   * Beside a DISTINCT call, Spark first groups all calls' rows by that call's operand. It computes
   * them apart if the DISTINCT call has a filter.
   */
  private static LogicalPlan apartFromDistinctCalls(Aggregate groups) {
    return RewriteDistinctAggregates.rewrite(
        (Aggregate) groups.mapExpressions(KeepOrder::filtered));
  }

  private static Expression filtered(Expression value) {
    if (value instanceof AggregateExpression call
        && !call.isDistinct()
        && SparkPack.isCount(call.aggregateFunction())) {
      // Computed apart, a call that Spark does not know gives NULL for no rows.
      return new Coalesce(SparkValues.seq(List.of(call, new Literal(0L, call.dataType()))));
    }
    return value instanceof AggregateExpression call && call.isDistinct() && call.filter().isEmpty()
        ? call.aggregateFunction().toAggregateExpression(true, Option.apply(Literal.TrueLiteral()))
        : value.mapChildren(KeepOrder::filtered);
  }

  private static boolean hasBranches(LogicalPlan plan) {
    return plan instanceof Union || plan instanceof UnionLoop;
  }

  private static boolean isNoOrder(Seq<SortOrder> keys) {
    return keys.forall(key -> key.child().foldable());
  }

  private static boolean keepsFirstRows(GlobalLimit limit) {
    return limit.limitExpr() instanceof Literal count
        && (Integer) count.value() < MAX_FIRST_ROWS
        && limit.child() instanceof LocalLimit local
        && local.limitExpr().equals(count)
        && (local.child() instanceof Project project ? project.child() : local.child())
            instanceof Sort;
  }
}
