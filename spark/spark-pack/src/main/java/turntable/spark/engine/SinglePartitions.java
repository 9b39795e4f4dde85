package turntable.spark.engine;

import org.apache.spark.SparkContext;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.HintInfo;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.JoinHint;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Repartition;
import org.apache.spark.sql.catalyst.plans.logical.SHUFFLE_MERGE$;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import scala.Option;
import turntable.spark.PackScalar;
import turntable.spark.Shortcut;
import turntable.spark.SparkPack;

/**
 * Tells the planner which scans are one partition, which a DataSource V2 cannot, and not to
 * broadcast in a join of those. Spark then runs a query of small tables as one task, with no
 * shuffle. A union in a query with volatile calls is one partition too, so that its branches draw
 * in their order. So is the input of an aggregate of floats, whose total depends on the order.
 */
final class SinglePartitions extends Rule<LogicalPlan> {
  private static final JoinHint MERGE =
      new JoinHint(
          Option.apply(new HintInfo(Option.apply(SHUFFLE_MERGE$.MODULE$))), Option.empty());

  private final SparkContext context;

  SinglePartitions(SparkContext context) {
    this.context = context;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return mark(plan, plan.exists(SinglePartitions::draws));
  }

  private LogicalPlan mark(LogicalPlan plan, boolean draws) {
    return switch (plan) {
      case Repartition done -> done;
      case Join join
          when join.hint().equals(JoinHint.NONE())
              && (!hasPartitionedScan(join)
                  || !Shortcut.BROADCASTS.isAllowed(context::getLocalProperty)) ->
          mark(
              new Join(join.left(), join.right(), join.joinType(), join.condition(), MERGE), draws);
      case Aggregate aggregate
          when takesFloats(aggregate)
              && hasPartitionedScan(aggregate)
              && !(aggregate.child() instanceof Repartition) ->
          plan.mapChildren(child -> new Repartition(1, false, mark(child, draws)));
      case Union _ when draws ->
          new Repartition(1, false, plan.mapChildren(child -> mark(child, true)));
      case DataSourceV2ScanRelation _ when !hasPartitionedScan(plan) ->
          new Repartition(1, false, plan);
      default -> plan.mapChildren(child -> mark(child, draws));
    };
  }

  private static boolean takesFloats(Aggregate aggregate) {
    return aggregate.expressions().exists(column -> column.exists(SparkPack::addsFloats));
  }

  private static boolean draws(LogicalPlan node) {
    return node.expressions()
        .exists(
            value -> value.exists(part -> part instanceof PackScalar call && call.isVolatile()));
  }

  static boolean hasPartitionedScan(LogicalPlan plan) {
    return plan.exists(node ->
        node instanceof DataSourceV2ScanRelation read
            && read.scan() instanceof SlotScan scan
            && scan.partitions() > 1);
  }
}
