package turntable.spark.engine;

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Repartition;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;

/**
 * Tells the planner which scans are one partition, which a DataSource V2 cannot. Spark then sorts,
 * groups and joins them without a shuffle.
 */
final class SinglePartitions extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return switch (plan) {
      case Repartition done -> done;
      case DataSourceV2ScanRelation read
          when read.scan() instanceof SlotScan scan && scan.partitions() == 1 ->
          new Repartition(1, false, read);
      default -> plan.mapChildren(this::apply);
    };
  }
}
