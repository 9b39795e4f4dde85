package turntable.spark.engine;

import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.ProjectExec;
import org.apache.spark.sql.execution.SortExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.TakeOrderedAndProjectExec;
import org.apache.spark.sql.execution.aggregate.ObjectHashAggregateExec;
import org.apache.spark.sql.execution.aggregate.SortAggregateExec;
import org.apache.spark.sql.execution.joins.SortMergeJoinExec;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import turntable.spark.SparkPack;
import turntable.spark.SparkValues;

/**
 * Has rows that tie leave each of Spark's sorts in the order in which they came, as they do on
 * engine A. A set-returning function under an ORDER BY relies on that, and so does a list or a row
 * number that is made of sorted rows.
 */
final class StableSorts extends Rule<SparkPlan> {
  static final class Hook extends ColumnarRule {
    @Override
    public Rule<SparkPlan> preColumnarTransitions() {
      return new StableSorts();
    }
  }

  @Override
  public SparkPlan apply(SparkPlan plan) {
    if (plan instanceof SortMergeJoinExec) {
      // KeepOrder sorts a join's rows again if their order matters.
      return plan.mapChildren(side ->
          side instanceof SortExec sort && !sort.global()
              ? side.mapChildren(this::apply)
              : apply(side));
    }
    return switch (plan.mapChildren(this::apply)) {
      case SortExec sort when !Position.isAmong(sort.sortOrder()) ->
          sorted(sort.child(), sort.sortOrder());
      case TakeOrderedAndProjectExec first when !Position.isAmong(first.sortOrder()) -> {
        Position position = new Position();
        yield new TakeOrderedAndProjectExec(
            first.limit(),
            position.after(first.sortOrder()),
            first.projectList(),
            numbered(first.child(), position),
            first.offset());
      }
      case ObjectHashAggregateExec groups
          when groups.groupingExpressions().nonEmpty()
              && groups.aggregateExpressions().exists(SparkPack::dependsOnOrder) ->
          bySorting(groups);
      case SparkPlan other -> other;
    };
  }

  /** From 128 groups on, a hash aggregate puts a group's earlier rows after its later ones. */
  private static SparkPlan bySorting(ObjectHashAggregateExec groups) {
    return new SortAggregateExec(
        groups.requiredChildDistributionExpressions(),
        groups.isStreaming(),
        groups.numShufflePartitions(),
        groups.groupingExpressions(),
        groups.aggregateExpressions(),
        groups.aggregateAttributes(),
        groups.initialInputBufferOffset(),
        groups.resultExpressions(),
        sorted(
            groups.child(),
            SparkValues.seq(
                CollectionConverters.asJava(groups.groupingExpressions()).stream()
                    .map(key -> SparkPack.sortOrder((Expression) key, false, true))
                    .toList())));
  }

  private static SparkPlan sorted(SparkPlan rows, Seq<SortOrder> keys) {
    Position position = new Position();
    return new ProjectExec(
        Position.without(rows.output()),
        new SortExec(position.after(keys), false, numbered(rows, position), 0));
  }

  private static SparkPlan numbered(SparkPlan rows, Position position) {
    return new ProjectExec(position.beside(rows.output()), rows);
  }
}
