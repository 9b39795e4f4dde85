package turntable.spark.engine;

import org.apache.spark.SparkContext;
import org.apache.spark.sql.catalyst.plans.LeftSingle$;
import org.apache.spark.sql.catalyst.plans.logical.BROADCAST$;
import org.apache.spark.sql.catalyst.plans.logical.HintInfo;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.JoinHint;
import org.apache.spark.sql.catalyst.plans.logical.JoinStrategyHint;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SHUFFLE_HASH$;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.Option;
import turntable.spark.Shortcut;

/**
 * Has a scalar subquery find its row by hashing. Its join has no sorted form, so Spark would
 * compare all pairs of rows once the inner side looks too large to broadcast.
 */
final class HashedLookUps extends Rule<LogicalPlan> {
  private final SparkContext context;
  private final JoinHint hashed;

  /** On one node a shuffle divides nothing, and only a broadcast's size is bounded. */
  HashedLookUps(SparkContext context, boolean onCluster) {
    this.context = context;
    JoinStrategyHint way = onCluster ? SHUFFLE_HASH$.MODULE$ : BROADCAST$.MODULE$;
    hashed = new JoinHint(Option.empty(), Option.apply(new HintInfo(Option.apply(way))));
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    LogicalPlan below = plan.mapChildren(this::apply);
    return below instanceof Join join
            && join.joinType().equals(LeftSingle$.MODULE$)
            && isLarge(join.right())
        ? new Join(join.left(), join.right(), join.joinType(), join.condition(), hashed)
        : below;
  }

  private boolean isLarge(LogicalPlan rows) {
    return rows.stats().sizeInBytes().doubleValue() > conf().autoBroadcastJoinThreshold()
        || !Shortcut.BROADCASTS.isAllowed(context::getLocalProperty);
  }
}
