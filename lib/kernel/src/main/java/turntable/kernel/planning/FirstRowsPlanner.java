package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.OrderedRows;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.OuterColumns;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Run;
import turntable.kernel.scan.FirstRows;
import turntable.kernel.scan.Scan;
import turntable.sql.function.AggregateFunction;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;

/**
 * Lets an index find the first rows of an order. The input is planned a second time, over a few
 * rows that are handed in, and {@link FirstRows} chooses between the two plans as it runs.
 */
record FirstRowsPlanner(NodePlanner planner) {
  /** Each limit inside the input is planned twice as well, so nesting has to end somewhere. */
  private static final int MAX_INNER_LIMITS = 2;

  /** The rest of the query runs once for each lot, so it must cost much less than the whole. */
  private static final double LOTS = 4;

  /** The rows that stand in for a scan, and the operators that would have read them. */
  record Feed(Operator rows, List<Scan> scans) {}

  /** {@code whole} is the input as planned for {@code demand}. */
  Planned sorted(
      Plan input, Demand demand, Planned whole, List<SortKey> keys, ToLongFunction<Run> wanted) {
    return plan(input, demand, whole, List.of(keys), false, wanted);
  }

  /** For an aggregate without keys: if it has only minima and maxima, the rows at those ends. */
  Planned extremes(Plan input, Demand demand, Planned whole, List<AggregateCall> calls) {
    List<List<SortKey>> orders = new ArrayList<>();
    for (AggregateCall call : calls) {
      AggregateFunction.Intrinsic kind = call.function().intrinsic();
      if ((kind != AggregateFunction.Intrinsic.MIN && kind != AggregateFunction.Intrinsic.MAX)
          || call.filter() != null) {
        return whole;
      }
      orders.add(
          List.of(
              new SortKey(
                  call.arguments().getFirst(), kind == AggregateFunction.Intrinsic.MAX, false)));
    }
    return orders.isEmpty() ? whole : plan(input, demand, whole, orders, true, _ -> 1);
  }

  private Planned plan(
      Plan input,
      Demand demand,
      Planned whole,
      List<List<SortKey>> orders,
      boolean skipsNulls,
      ToLongFunction<Run> wanted) {
    Map<Integer, Expr> definitions = new HashMap<>();
    List<Plan.Scan> scans = new ArrayList<>();
    collectDrivers(input, definitions, scans);
    for (Plan.Scan scan : scans) {
      List<FirstRows.Order> byFields = new ArrayList<>();
      for (List<SortKey> keys : orders) {
        Stream.ofNullable(
                order(
                    scan,
                    Plans.mapKeys(keys, key -> Exprs.substitute(key, definitions)),
                    skipsNulls))
            .forEach(byFields::add);
      }
      if (byFields.size() == orders.size() && isRepeatable(input)) {
        return fed(input, demand, whole, scan, byFields, wanted);
      }
    }
    return whole;
  }

  /** Finds the indexed scans whose rows each give their own share of the plan's rows. */
  private void collectDrivers(Plan plan, Map<Integer, Expr> definitions, List<Plan.Scan> scans) {
    switch (plan) {
      case Plan.Scan scan when !planner.catalogue().offer(scan.slot()).indexes().isEmpty() ->
          scans.add(scan);
      case Plan.Filter filter -> collectDrivers(filter.input(), definitions, scans);
      case Plan.Project project -> {
        Terms.definitions(project.assignments()).forEach(definitions::putIfAbsent);
        collectDrivers(project.input(), definitions, scans);
      }
      case Plan.Join join -> {
        if (join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.LEFT) {
          collectDrivers(join.left(), definitions, scans);
        }
        if (!join.lateral()
            && (join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.RIGHT)) {
          collectDrivers(join.right(), definitions, scans);
        }
      }
      default -> {}
    }
  }

  private FirstRows.@Nullable Order order(Plan.Scan scan, List<SortKey> keys, boolean skipsNulls) {
    IndexMatcher matcher = new IndexMatcher(planner, scan);
    Likeness likeness = matcher.likeness();
    List<OrderedRows.Key> fields =
        keys.stream()
            .map(key ->
                new OrderedRows.Key(
                    matcher.fieldOf(key.value(), likeness), key.descending(), key.nullsFirst()))
            .takeWhile(key -> key.field() >= 0)
            .toList();
    return !fields.isEmpty()
            && planner.catalogue().offer(scan.slot()).sortsBy(fields.getFirst().field())
        ? new FirstRows.Order(fields, fields.size() == keys.size(), skipsNulls, likeness)
        : null;
  }

  private static boolean isRepeatable(Plan input) {
    List<Plan> nodes = new ArrayList<>();
    Plans.forEach(input, nodes::add);
    return !Plans.anyExpression(input, Compiler::isVolatile)
        && nodes.stream()
            .noneMatch(node -> node instanceof Plan.FunctionScan || node instanceof Plan.With)
        && nodes.stream()
                .filter(node -> node instanceof Plan.Limit || node instanceof Plan.Aggregate)
                .count()
            <= MAX_INNER_LIMITS;
  }

  private Planned fed(
      Plan input,
      Demand demand,
      Planned whole,
      Plan.Scan scan,
      List<FirstRows.Order> orders,
      ToLongFunction<Run> wanted) {
    OuterColumns scope = planner.scope().nest(List.of());
    Feed feed = new Feed(FirstRows.lot(scope.depth()), new ArrayList<>());
    planner.catalogue().feeds().put(scan, feed);
    Planned step =
        planner.in(scope).plan(input, new Demand(demand.filters(), demand.columns(), null));
    planner.catalogue().feeds().remove(scan);
    boolean alone = step.traits().cost() <= OrderPlanner.LIMITED_ROWS;
    if (feed.scans().size() != 1
        || !(alone
            || step.traits().cost() * LOTS < whole.traits().cost()
            || step.traits().cost() * LOTS < whole.traits().tableRows())) {
      return whole;
    }
    List<Plan.Assignment> columns = Plans.passOn(whole.columnsIn(demand.columns()));
    Planned all = planner.project(whole, columns);
    Operator first =
        new FirstRows(
            feed.scans().getFirst(),
            orders,
            wanted,
            planner.in(scope).project(step, columns).operator(),
            scope.slots(),
            all.operator());
    Traits traits = whole.traits();
    return new Planned(
        first,
        all.layout(),
        new Traits(
            traits.rows(),
            traits.cost(),
            traits.tableRows(),
            traits.key(),
            null,
            Traits.Order.NONE));
  }
}
