package turntable.spark.engine;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.DomainJoin;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import scala.jdk.javaapi.CollectionConverters;
import turntable.spark.PackScalar;

/**
 * Makes a blocker of a query in which Spark's optimizer has copied rows that would come out
 * differently each time. To run a correlated subquery, it may join the outer rows with a second
 * copy of them. Only its own plan shows whether it does.
 */
final class UnequalCopies extends Rule<LogicalPlan> {
  private static final ScopedValue<Boolean> OUTER_ROWS_VARY = ScopedValue.newInstance();

  private final boolean onCluster;

  /** There, each reader of a WITH query may get a plan and a run of its own. */
  UnequalCopies(boolean onCluster) {
    this.onCluster = onCluster;
  }

  /** {@code outerRowsVary} if those of a correlated subquery are a choice among ties. */
  static <T> T refusedIn(Supplier<T> planning, boolean outerRowsVary) {
    return ScopedValue.where(OUTER_ROWS_VARY, outerRowsVary).call(planning::get);
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    check(plan, false, Collections.newSetFromMap(new IdentityHashMap<>()));
    return plan;
  }

  private void check(TreeNode<?> node, boolean inCopy, Set<Object> calls) {
    boolean copied = inCopy || (onCluster && node instanceof CTERelationDef);
    switch (node) {
      case DomainJoin _ when OUTER_ROWS_VARY.orElse(false) ->
          throw Inexact.blocker("Spark would make a choice among tied rows more than once");
      case PackScalar call when call.isVolatile() && (copied || !calls.add(call.identity())) ->
          throw Inexact.blocker("Spark would run a volatile function twice for one row");
      case LogicalPlan plan ->
          CollectionConverters.asJava(plan.expressions())
              .forEach(value -> check(value, copied, calls));
      case SubqueryExpression subquery -> check(subquery.plan(), copied, calls);
      default -> {}
    }
    CollectionConverters.asJava(node.children()).forEach(child -> check(child, copied, calls));
  }
}
