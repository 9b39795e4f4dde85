package turntable.sql.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import turntable.sql.function.AggregateFunction;
import turntable.sql.type.TypeKind;

/** Tells where SQL lets a query choose among rows, so that two runs of it may rightly differ. */
public record Ties(Uniqueness uniqueness) {
  private static final Set<String> ORDER_FREE_AGGREGATES =
      Set.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "pg_only_row",
          "bool_and",
          "bool_or",
          "every",
          "bit_and",
          "bit_or",
          "bit_xor",
          "stddev",
          "stddev_pop",
          "stddev_samp",
          "variance",
          "var_pop",
          "var_samp",
          "percentile_cont",
          "percentile_disc",
          "mode");

  public Ties(List<Source> sources) {
    this(new Uniqueness(sources));
  }

  /** Whether this node itself, whatever its inputs do, may choose among rows that tie. */
  public boolean arePickedBy(Plan node) {
    return switch (node) {
      case Plan.Limit limit ->
          (limit.ties().isEmpty() || limit.offset() != null)
              && !uniqueness.fullyOrdered(limit.input());
      case Plan.DistinctOn distinct -> !uniqueness.fullyOrdered(distinct.input());
      case Plan.Aggregate aggregate ->
          aggregate.calls().stream().anyMatch(call -> arePickedBy(call, aggregate));
      case Plan.Window window ->
          window.calls().stream().anyMatch(Ties::countsRows)
              && !uniqueness.identify(keys(window), window.input());
      default -> false;
    };
  }

  public boolean arePickedBy(AggregateCall call, Plan.Aggregate aggregate) {
    return dependsOnOrder(call.function())
        && !sortsByItsArguments(call)
        && !uniqueness.identify(Uniqueness.values(call.order()), aggregate.input());
  }

  /** As {@link #arePickedBy(Plan)}, or it adds up floats, whose last digits depend on the order. */
  public boolean mayVary(Plan node) {
    return arePickedBy(node)
        || (node instanceof Plan.Aggregate aggregate
            && aggregate.calls().stream().anyMatch(call -> rounds(call.function())))
        || (node instanceof Plan.Window window
            && window.calls().stream()
                .anyMatch(call -> call.aggregate() != null && rounds(call.aggregate())));
  }

  /** Whether any node may vary, inside subqueries too. */
  public boolean mayVaryAnywhere(Plan plan) {
    List<Plan> nodes = new ArrayList<>();
    Plans.forEach(plan, nodes::add);
    return nodes.stream().anyMatch(this::mayVary);
  }

  public static List<Expr> keys(Plan.Window window) {
    return Stream.concat(window.partition().stream(), Uniqueness.values(window.order()).stream())
        .toList();
  }

  public static boolean dependsOnOrder(AggregateFunction function) {
    return !ORDER_FREE_AGGREGATES.contains(function.name());
  }

  /** Whether it adds up floats. */
  public static boolean rounds(AggregateFunction function) {
    TypeKind kind = function.result().kind();
    return (kind == TypeKind.FLOAT4 || kind == TypeKind.FLOAT8)
        && !function.result().array()
        && !Set.of("min", "max").contains(function.name());
  }

  /** Whether rows that tie add equal values to the list. */
  private static boolean sortsByItsArguments(AggregateCall call) {
    List<Expr> keys = Uniqueness.values(call.order());
    return !keys.isEmpty()
        && call.arguments().stream()
            .allMatch(each -> keys.contains(each) || Exprs.freeColumns(each).isEmpty());
  }

  private static boolean countsRows(WindowCall call) {
    return switch (call.kind()) {
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> false;
      case ROW_NUMBER, NTILE, LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> true;
      case AGGREGATE ->
          call.frame().unit() == WindowCall.Unit.ROWS
              || dependsOnOrder(requireNonNull(call.aggregate()));
    };
  }
}
