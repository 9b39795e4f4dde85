package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.Functions;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/**
 * Aggregate calls and GROUPING. Each is left with its query level, and stands in its expression as
 * a column.
 */
final class AggregateBinder {
  private static final int MAX_GROUPING_ARGUMENTS = 31;

  private AggregateBinder() {}

  static Expr bind(String name, Functions.Kind kind, FunctionCall call, Scope scope) {
    Binding binding = scope.binding();
    List<Expr> arguments = scope.bind(call.arguments());
    List<SortKey> order =
        sortKeys(call.order(), key -> sortKey(key, call, arguments, scope), binding);
    AggregateFunction function;
    if (kind == Functions.Kind.ORDERED_SET) {
      function = orderedSet(name, call, arguments, order);
      requireConstantInGroup(arguments, scope);
      arguments.addFirst(order.getFirst().value());
    } else {
      function = plain(name, call, arguments, binding);
    }
    if (call.distinct()) {
      requireSortedByArguments(
          Exprs.map(arguments, value -> Coercions.comparable(binding, value, false)), order);
    }
    List<Expr> converted = Coercions.arguments(binding, arguments, function.parameters());
    List<SortKey> keys =
        Plans.mapKeys(
            order,
            key ->
                arguments.contains(key)
                        && (call.distinct() || call.withinGroup() || binding.isVolatile(key))
                    ? converted.get(arguments.indexOf(key))
                    : key);
    Expr filter = filter(call, scope);
    List<Expr> inputs = new ArrayList<>(converted);
    keys.forEach(key -> inputs.add(key.value()));
    if (filter != null) {
      inputs.add(filter);
    }
    Block block = owner(inputs, scope, "aggregate functions");
    for (AggregateCall known : block.aggregates) {
      if (known.equals(
              new AggregateCall(known.output(), function, converted, call.distinct(), filter, keys))
          && inputs.stream().noneMatch(binding::isVolatile)) {
        return result(known, kind, binding);
      }
    }
    block.aggregates.add(
        new AggregateCall(
            binding.column(name, function.result()),
            function,
            converted,
            call.distinct(),
            filter,
            keys));
    return result(block.aggregates.getLast(), kind, binding);
  }

  /** A key that repeats a volatile argument is that argument, even if it holds a subquery. */
  private static Expr sortKey(
      Expression key, FunctionCall call, List<Expr> arguments, Scope scope) {
    for (int i = 0; i < arguments.size(); i++) {
      if (scope.binding().isVolatile(arguments.get(i))
          && scope.repeats(key, call.arguments().get(i))) {
        return arguments.get(i);
      }
    }
    return scope.bind(key);
  }

  private static Expr result(AggregateCall call, Functions.Kind kind, Binding binding) {
    Expr value = new Expr.Reference(call.output());
    if (kind != Functions.Kind.ORDERED_SET || call.arguments().size() == 1) {
      return value;
    }
    Expr fraction = call.arguments().getLast();
    boolean fits =
        fraction.type().array()
            || (fraction instanceof Expr.Constant(Double known, _) && known >= 0 && known <= 1);
    return fits ? value : CallBinder.scalar(binding, "pg_percentile", List.of(value, fraction));
  }

  static AggregateFunction plain(
      String name, FunctionCall call, List<Expr> arguments, Binding binding) {
    // PostgreSQL looks for the function with the sort keys as its last arguments.
    if (call.withinGroup() && arguments.size() + call.order().size() == 1) {
      throw notOrderedSet(name);
    }
    AggregateFunction function =
        Functions.aggregate(binding.collations().picking(name, call), Coercions.types(arguments));
    if (call.withinGroup()) {
      throw notOrderedSet(name);
    }
    if (arguments.isEmpty() && !call.star()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          name + "(*) must be used to call a parameterless aggregate function");
    }
    return function;
  }

  private static SqlException notOrderedSet(String name) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE,
        name + " is not an ordered-set aggregate, so it cannot have WITHIN GROUP");
  }

  private static AggregateFunction orderedSet(
      String name, FunctionCall call, List<Expr> direct, List<SortKey> order) {
    if (!call.withinGroup() && direct.size() == (name.equals("mode") ? 1 : 2)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "WITHIN GROUP is required for ordered-set aggregate " + name);
    }
    if (!call.withinGroup() || order.size() != 1) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "function " + name + " does not exist without WITHIN GROUP and one sort key");
    }
    return Functions.orderedSet(name, order.getFirst().value().type(), Coercions.types(direct));
  }

  private static void requireConstantInGroup(List<Expr> direct, Scope scope) {
    if (direct.stream()
        .anyMatch(value -> scope.block().readsInput(value) || scope.binding().isVolatile(value))) {
      throw SqlException.unsupported(
          "a direct argument of an ordered-set aggregate that varies from row to row");
    }
  }

  private static void requireSortedByArguments(List<Expr> arguments, List<SortKey> order) {
    if (!order.stream().allMatch(key -> arguments.contains(key.value()))) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
  }

  static @Nullable Expr filter(FunctionCall call, Scope scope) {
    return call.filter() == null ? null : scope.in(Clause.FILTER).condition(call.filter());
  }

  static List<SortKey> sortKeys(List<Query.Ordering> order, Scope scope) {
    return sortKeys(order, scope::bind, scope.binding());
  }

  static List<SortKey> sortKeys(
      List<Query.Ordering> order, Function<Expression, Expr> bind, Binding binding) {
    return order.stream()
        .map(key ->
            new SortKey(
                Coercions.comparable(binding, bind.apply(key.value()), true),
                key.descending(),
                key.nullsFirst()))
        .toList();
  }

  static Expr grouping(Expression.SpecialForm form, Scope scope) {
    if (form.arguments().size() > MAX_GROUPING_ARGUMENTS) {
      throw new SqlException(
          SqlState.TOO_MANY_ARGUMENTS, "GROUPING must have fewer than 32 arguments");
    }
    List<Expr> arguments = scope.bind(form.arguments());
    Block block = owner(arguments, scope, "grouping operations");
    KeySpellings spellings = new KeySpellings(scope);
    for (Block.GroupingUse use : block.groupingUses) {
      if (use.arguments().equals(arguments)
          && IntStream.range(0, arguments.size())
              .allMatch(i -> spellings.areSame(use.arguments().get(i), arguments.get(i)))) {
        return new Expr.Reference(use.result());
      }
    }
    block.groupingUses.add(
        new Block.GroupingUse(scope.binding().column("grouping", SqlType.INT4), arguments));
    return new Expr.Reference(block.groupingUses.getLast().result());
  }

  /** An aggregate belongs to the innermost query level whose columns or aggregates it reads. */
  private static Block owner(List<Expr> inputs, Scope scope, String things) {
    Scope owner = scope;
    for (Scope level = scope; level != null; level = level.parent()) {
      if (inputs.stream().anyMatch(level.block()::readsInput)
          || inputs.stream().anyMatch(level.block()::hasAggregate)) {
        owner = level;
        break;
      }
    }
    if (!owner.clause().allowsAggregates()) {
      throw owner.clause().forbids(things, SqlState.GROUPING_ERROR, 0);
    }
    if (inputs.stream().anyMatch(owner.block()::hasAggregate)) {
      throw new SqlException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
    }
    if (inputs.stream().anyMatch(scope.block()::hasWindow)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
    }
    scope.block().rejectSetFunctions(inputs, "aggregate function calls", 0);
    return owner.block();
  }
}
