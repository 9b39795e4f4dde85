package turntable.spark.engine;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.IsNotNull;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.optimizer.InferFiltersFromConstraints;
import org.apache.spark.sql.catalyst.optimizer.PushDownPredicates;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.types.NumericType;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/**
 * From {@code a.id = b.k AND 10 / a.id > 1}, Spark infers {@code 10 / b.k > 1}, which fails on a
 * value that the statement never divides by. This keeps only the inferences that cannot fail. Those
 * let a join seek a key on both sides.
 */
final class InferHarmlessFilters extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    Set<Expression> stated = new HashSet<>();
    plan.foreach(node -> {
      if (node instanceof Filter filter) {
        stated.addAll(terms(filter.condition()).toList());
      }
      return BoxedUnit.UNIT;
    });
    return PushDownPredicates.apply(prune(InferFiltersFromConstraints.apply(plan), stated));
  }

  private static LogicalPlan prune(LogicalPlan plan, Set<Expression> stated) {
    LogicalPlan pruned = plan.mapChildren(child -> prune(child, stated));
    if (!(pruned instanceof Filter filter)) {
      return pruned;
    }
    return terms(filter.condition())
        .filter(term -> stated.contains(term) || cannotFail(term))
        .reduce(And::new)
        .<LogicalPlan>map(condition -> new Filter(condition, filter.child()))
        .orElse(filter.child());
  }

  private static Stream<Expression> terms(Expression condition) {
    return condition instanceof And
        ? operands(condition).stream().flatMap(InferHarmlessFilters::terms)
        : Stream.of(condition);
  }

  private static boolean cannotFail(Expression expression) {
    boolean itself =
        switch (expression) {
          case Attribute _,
              Literal _,
              BinaryComparison _,
              In _,
              InSet _,
              IsNotNull _,
              And _,
              Or _ ->
              true;
          case Cast cast ->
              cast.dataType() instanceof NumericType
                  && cast.child().dataType() instanceof NumericType
                  && Cast.canUpCast(cast.child().dataType(), cast.dataType());
          default -> false;
        };
    return itself && operands(expression).stream().allMatch(InferHarmlessFilters::cannotFail);
  }

  private static List<Expression> operands(Expression expression) {
    return CollectionConverters.asJava(expression.children());
  }
}
