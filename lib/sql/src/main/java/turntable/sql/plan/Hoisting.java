package turntable.sql.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns operands of a grouping or a window into columns of its input. Each is then computed once
 * for each row, however often the node reads it. One serves one input.
 */
public final class Hoisting {
  private final Predicate<Expr> picked;
  private final Function<Expr, Column> newColumn;

  /** Computed first, as an argument is computed only for the rows that pass its filter. */
  private final List<Plan.Assignment> filters = new ArrayList<>();

  private final List<Plan.Assignment> values = new ArrayList<>();
  private final Map<Expr, Expr> windowKeys = new HashMap<>();

  public Hoisting(Predicate<Expr> picked, Function<Expr, Column> newColumn) {
    this.picked = picked;
    this.newColumn = newColumn;
  }

  /** The same grouping, in which no key, argument or filter is a picked expression. */
  public Plan.Aggregate aggregate(Plan.Aggregate node) {
    List<Plan.Assignment> keys =
        node.keys().stream()
            .map(key -> new Plan.Assignment(key.column(), hoist(key.value(), values)))
            .toList();
    List<AggregateCall> calls = node.calls().stream().map(this::call).toList();
    Set<Column> read = new HashSet<>();
    Plans.expressions(new Plan.Aggregate(node.input(), keys, node.sets(), calls, null))
        .forEach(expr -> Exprs.forEachFreeColumn(expr, read::add));
    return new Plan.Aggregate(
        input(node.input(), read::contains), keys, node.sets(), calls, node.groupingId());
  }

  /** A sort key that equals an argument is that argument. */
  private AggregateCall call(AggregateCall call) {
    Expr filter = filter(call.filter());
    UnaryOperator<Expr> operand =
        value -> picked.test(value) ? hoist(where(filter, value), values) : value;
    List<Expr> arguments = Exprs.map(call.arguments(), operand);
    Map<Expr, Expr> known = new HashMap<>();
    for (int i = 0; i < arguments.size(); i++) {
      known.putIfAbsent(call.arguments().get(i), arguments.get(i));
    }
    return new AggregateCall(
        call.output(),
        call.function(),
        arguments,
        call.distinct(),
        filter,
        Plans.mapKeys(call.order(), key -> known.computeIfAbsent(key, operand)));
  }

  /** The value for the rows that pass the filter. It is not computed for the others. */
  public static Expr where(@Nullable Expr filter, Expr value) {
    return filter == null
        ? value
        : new Expr.Case(
            List.of(new Expr.When(filter, value)),
            new Expr.Constant(null, value.type()),
            value.type());
  }

  /**
   * The same window without picked keys and filters, to be put over {@link #input}. Equal keys are
   * one column, also in several windows.
   */
  public Plan.Window window(Plan.Window node) {
    UnaryOperator<Expr> key =
        value ->
            picked.test(value)
                ? windowKeys.computeIfAbsent(value, _ -> hoist(value, values))
                : value;
    return new Plan.Window(
        node.input(),
        Exprs.map(node.partition(), key),
        Plans.mapKeys(node.order(), key),
        node.calls().stream()
            .map(call ->
                new WindowCall(
                    call.output(),
                    call.kind(),
                    call.aggregate(),
                    call.arguments(),
                    filter(call.filter()),
                    call.frame()))
            .toList());
  }

  /** The expression with a column for each part that is a window's key. */
  public Expr overWindows(Expr expr) {
    Expr key = windowKeys.get(expr);
    return key != null || windowKeys.isEmpty()
        ? Objects.requireNonNullElse(key, expr)
        : Exprs.mapChildren(expr, this::overWindows);
  }

  /** The rows with the new columns, and with those of their own that are still needed. */
  public Plan input(Plan rows, Predicate<Column> needed) {
    Set<Column> read = new HashSet<>();
    values.forEach(value -> Exprs.forEachFreeColumn(value.value(), read::add));
    Set<Column> conditions =
        filters.stream().map(Plan.Assignment::column).collect(Collectors.toSet());
    return extend(
        extend(rows, filters, needed.or(read::contains)), values, needed.or(conditions::contains));
  }

  private static Plan extend(Plan rows, List<Plan.Assignment> more, Predicate<Column> needed) {
    if (more.isEmpty()) {
      return rows;
    }
    List<Plan.Assignment> all = Plans.passOn(rows.output().stream().filter(needed).toList());
    all.addAll(more);
    return new Plan.Project(rows, all);
  }

  private @Nullable Expr filter(@Nullable Expr condition) {
    return condition == null ? null : hoist(condition, filters);
  }

  private Expr hoist(Expr value, List<Plan.Assignment> into) {
    if (!picked.test(value)) {
      return value;
    }
    into.add(new Plan.Assignment(newColumn.apply(value), value));
    return new Expr.Reference(into.getLast().column());
  }
}
