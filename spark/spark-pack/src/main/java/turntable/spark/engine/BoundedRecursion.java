package turntable.spark.engine;

import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import scala.Option;
import scala.PartialFunction;

/**
 * PostgreSQL stops a recursion once the query above has the rows that it wants, and Spark does not.
 * So where that may happen, Spark gives up after some rounds, which makes the statement a blocker.
 */
final class BoundedRecursion implements PartialFunction<LogicalPlan, LogicalPlan> {
  /** Each round is several of Spark's jobs. */
  private static final int MAX_ROUNDS = 50;

  @Override
  public boolean isDefinedAt(LogicalPlan plan) {
    return plan instanceof CTERelationDef table && table.maxDepth().isDefined();
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    CTERelationDef table = (CTERelationDef) plan;
    return table.copy(
        table.child(),
        table.id(),
        table.originalPlanWithPredicates(),
        table.underSubquery(),
        Option.apply(MAX_ROUNDS));
  }
}
