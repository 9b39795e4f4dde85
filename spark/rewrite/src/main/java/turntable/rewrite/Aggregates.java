package turntable.rewrite;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.AggregateFunction;
import turntable.sql.pack.Directions;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Decimal;
import turntable.sql.pack.SparkType.Packed;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;

/** Prints groupings and aggregate calls. */
record Aggregates(PlanPrinter plans) {
  /** The digits that Spark adds to a decimal's type when it sums it. */
  private static final int SUM_DIGITS = 10;

  Select print(Plan.Aggregate written) {
    Context context = plans.context();
    // The arguments of a DISTINCT are its sort keys too.
    Plan.Aggregate aggregate =
        written.calls().stream().anyMatch(AggregateCall::distinct)
            ? context.hoisting(context.repeats()::mayVary).aggregate(written)
            : written;
    if (!aggregate.sets().isEmpty()) {
      return groupingSets(aggregate);
    }
    Select select = plans.openFor(aggregate, plans.select(aggregate.input()));
    Map<Integer, Sql> columns = plans.assign(select, aggregate.keys());
    String positions =
        IntStream.rangeClosed(1, columns.size())
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", "));
    addCalls(aggregate, select, columns);
    return select.compute(columns, positions.isEmpty() ? "" : " GROUP BY " + positions);
  }

  private void addCalls(Plan.Aggregate aggregate, Select select, Map<Integer, Sql> columns) {
    ExprPrinter exprs = plans.exprs(select);
    for (AggregateCall call : aggregate.calls()) {
      Sql value = call(exprs, call.function(), call.arguments(), call.distinct(), call.order());
      columns.put(
          call.output().id(),
          call.filter() == null
              ? value
              : Sql.atom(
                  value.text() + " FILTER (WHERE " + exprs.print(call.filter()).text() + ")",
                  value.type()));
    }
    if (aggregate.calls().isEmpty()
        && (aggregate.keys().isEmpty() || !aggregate.sets().isEmpty())) {
      // Without an aggregate or a key, Spark would not group at all.
      columns.put(-1, Sql.atom("count(*)", Simple.BIGINT));
    }
  }

  private Select groupingSets(Plan.Aggregate written) {
    Context context = plans.context();
    if (!written.sets().contains(List.<Integer>of()) || !context.repeats().mayVary(written)) {
      return eachSet(written);
    }
    Plan.Aggregate aggregate = context.hoisting(context.repeats()::mayVary).aggregate(written);
    Plan shared =
        context.readingAgain(aggregate.input(), rows -> Plans.mapChildren(aggregate, _ -> rows));
    return shared instanceof Plan.With ? plans.select(shared) : eachSet(aggregate);
  }

  private Select eachSet(Plan.Aggregate aggregate) {
    List<List<Integer>> keyed = aggregate.sets().stream().filter(set -> !set.isEmpty()).toList();
    List<Unions.Branch> branches = new ArrayList<>();
    if (!keyed.isEmpty()) {
      branches.add(keyedSets(aggregate, keyed));
    }
    for (int i = keyed.size(); i < aggregate.sets().size(); i++) {
      branches.add(grandTotal(aggregate));
    }
    return new Unions(plans).combine(branches, "UNION ALL", aggregate.output());
  }

  /** Each key is first made a column of its own, so that equal expressions stay distinct keys. */
  private Unions.Branch keyedSets(Plan.Aggregate aggregate, List<List<Integer>> sets) {
    Select input = plans.openFor(aggregate, plans.select(aggregate.input()));
    Map<Integer, Sql> withKeys = new LinkedHashMap<>(input.columns());
    for (int i = 0; i < aggregate.keys().size(); i++) {
      withKeys.put(-1 - i, plans.exprs(input).print(aggregate.keys().get(i).value()));
    }
    Select select = input.compute(withKeys, "").nest();
    List<Sql> keys =
        IntStream.range(0, aggregate.keys().size())
            .mapToObj(i -> requireNonNull(select.columns().get(-1 - i)))
            .toList();
    Map<Integer, Sql> columns = new LinkedHashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      columns.put(aggregate.keys().get(i).column().id(), keys.get(i));
    }
    addCalls(aggregate, select, columns);
    if (aggregate.groupingId() != null) {
      columns.put(aggregate.groupingId().id(), Sql.atom("grouping_id()", Simple.BIGINT));
    }
    String listed =
        sets.stream()
            .map(set -> "(" + Sql.list(set.stream().map(keys::get).toList()) + ")")
            .collect(Collectors.joining(", "));
    return Unions.Branch.of(
        select.compute(columns, " GROUP BY " + Sql.list(keys) + " GROUPING SETS (" + listed + ")"),
        aggregate.output());
  }

  private Unions.Branch grandTotal(Plan.Aggregate aggregate) {
    plans.context().use(Rule.GRAND_TOTAL);
    Select input = plans.openFor(aggregate, plans.select(aggregate.input()));
    Map<Integer, Sql> calls = new LinkedHashMap<>();
    addCalls(aggregate, input, calls);
    Select totals = input.compute(calls, "").nest();
    Map<Integer, Sql> columns = new LinkedHashMap<>(totals.columns());
    aggregate.keys().forEach(key -> columns.put(key.column().id(), Literals.NULL));
    if (aggregate.groupingId() != null) {
      columns.put(
          aggregate.groupingId().id(),
          Sql.atom(((1L << aggregate.keys().size()) - 1) + "L", Simple.BIGINT));
    }
    return Unions.Branch.of(totals.compute(columns, ""), aggregate.output());
  }

  static Sql call(
      ExprPrinter exprs,
      AggregateFunction function,
      List<Expr> operands,
      boolean distinct,
      List<SortKey> statedOrder) {
    List<Sql> arguments = exprs.print(operands);
    String open = distinct ? "(DISTINCT " : "(";
    // Sort keys are computed, and may fail, even where the order does not matter.
    Sql own = statedOrder.isEmpty() ? own(exprs.context(), function, open, arguments) : null;
    if (own != null) {
      return own;
    }
    exprs.context().use(Rule.PACK_AGGREGATE);
    List<SortKey> order = distinct ? thenByEach(statedOrder, operands) : statedOrder;
    order.forEach(key -> arguments.add(exprs.print(key.value())));
    if (!order.isEmpty()) {
      arguments.addFirst(PackCalls.word(Directions.of(order)));
    }
    arguments.addFirst(new PackCalls(exprs.context()).signature(function));
    return Sql.atom(
        (order.isEmpty() ? "pg_agg" : "pg_ordered_agg") + open + Sql.list(arguments) + ")",
        SparkType.computed(function.result()));
  }

  /**
   * PostgreSQL finds distinct arguments by sorting them, and the aggregate sees them in that order.
   */
  private static List<SortKey> thenByEach(List<SortKey> order, List<Expr> operands) {
    return Stream.concat(
            order.stream(),
            operands.stream()
                .filter(operand ->
                    !ExprPrinter.isFoldable(operand)
                        && order.stream().noneMatch(key -> key.value().equals(operand)))
                .map(operand -> new SortKey(operand, false, false)))
        .toList();
  }

  /** None of these depends on the order of its input. */
  private static @Nullable Sql own(
      Context context, AggregateFunction function, String open, List<Sql> arguments) {
    if (arguments.isEmpty()) {
      return function.name().equals("count") ? Sql.atom("count(*)", Simple.BIGINT) : null;
    }
    Sql value = arguments.getFirst();
    if (function.name().equals("sum") && value.type() == Simple.BIGINT) {
      context.use(Rule.WIDE_SUM);
      value = Numbers.toDecimal(value);
    }
    SparkType type =
        switch (function.name()) {
          case "count" -> Simple.BIGINT;
          case "bool_and", "bool_or", "every" -> Simple.BOOLEAN;
          // Of equal packed values, such as 1.0 and 1.00, Spark may pick another than PostgreSQL.
          case "min", "max" -> value.type() instanceof Packed ? null : value.type();
          case "sum" ->
              value.type() instanceof Decimal decimal
                  ? Decimal.ofDigits(decimal.wholeDigits() + SUM_DIGITS, decimal.scale())
                  : value.type().isInteger() ? Simple.BIGINT : null;
          default -> null;
        };
    return type == null ? null : Sql.atom(function.name() + open + value.text() + ")", type);
  }
}
