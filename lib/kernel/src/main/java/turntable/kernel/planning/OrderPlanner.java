package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.operator.Limit;
import turntable.kernel.operator.Pace;
import turntable.kernel.operator.Unique;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Run;
import turntable.kernel.sort.Ordering;
import turntable.kernel.sort.ReversedScan;
import turntable.kernel.sort.Sort;
import turntable.kernel.sort.Sorter;
import turntable.kernel.vector.Vectors;
import turntable.kernel.window.LazyWindow;
import turntable.kernel.window.Window;
import turntable.kernel.window.WindowFunction;
import turntable.sql.function.AggregateFunction;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.SqlType;

/** Plans the nodes that depend on the order of rows. */
final class OrderPlanner {
  /** A guess at a limit that is not a constant. */
  static final double LIMITED_ROWS = 100;

  private final NodePlanner planner;

  OrderPlanner(NodePlanner planner) {
    this.planner = planner;
  }

  /** {@code counts} is the limit just above, if there is one. */
  Planned sort(Plan.Sort sort, Demand demand, Limit.@Nullable Counts counts) {
    return sort(sort, demand, counts, planner::plan);
  }

  Planned sort(
      Plan.Sort sort,
      Demand demand,
      Limit.@Nullable Counts counts,
      BiFunction<Plan, Demand, Planned> planInput) {
    Demand below =
        new Demand(
            demand.filters(),
            Terms.with(demand.columns(), Terms.values(sort.keys())),
            demand.firstBy() == null ? null : sort.keys());
    Planned input = planInput.apply(sort.input(), below);
    Traits.Order order = input.traits().order();
    if (order.satisfies(sort.keys())) {
      return input;
    }
    if (counts != null && !(order.byKey() && order.reversed().satisfies(sort.keys()))) {
      input =
          new FirstRowsPlanner(planner)
              .sorted(sort.input(), below, input, sort.keys(), counts::total);
    }
    return sorted(input, sort.keys(), demand.columns(), counts);
  }

  /** Sorts rows, which then have the keys as their first columns. */
  private Planned sorted(
      Planned input, List<SortKey> keys, BitSet needed, Limit.@Nullable Counts counts) {
    Planned keyed = planner.keysFirst(input, Terms.values(keys), needed);
    Traits.Order order = input.traits().order();
    if (order.satisfies(keys)) {
      return keyed;
    }
    boolean reversed = counts != null && order.byKey() && order.reversed().satisfies(keys);
    ToLongFunction<Run> wanted = counts == null ? _ -> Sorter.ALL : counts::total;
    Operator sort =
        reversed
            ? new ReversedScan(keyed.operator(), ordering(keys, 0), wanted)
            : new Sort(keyed.operator(), ordering(keys, 0), wanted);
    List<SortKey> repeatable =
        keys.stream().takeWhile(key -> !Terms.isVolatile(key.value())).toList();
    return keyed
        .over(sort)
        .with(input.traits().ordered(new Traits.Order(repeatable, false, order.fixed())));
  }

  private static Ordering ordering(List<SortKey> keys, int firstColumn) {
    return new Ordering(
        IntStream.range(0, keys.size())
            .mapToObj(i -> Ordering.Key.of(firstColumn + i, keys.get(i)))
            .toList());
  }

  private static List<SortKey> ascending(List<Expr> values) {
    return values.stream().map(value -> new SortKey(value, false, false)).toList();
  }

  Planned limit(Plan.Limit limit, Demand demand) {
    Compiler compiler = planner.compiler(List.of());
    Expr count = limit.count();
    Expr offset = limit.offset();
    Limit.Counts counts =
        new Limit.Counts(
            count == null ? null : compiler.compileOnce(count),
            offset == null ? null : compiler.compileOnce(offset));
    List<Expr> ties = Terms.values(limit.ties());
    Demand below =
        new Demand(
            List.of(), Terms.with(demand.allColumns(), ties), count == null ? null : List.of());

    Planned input =
        count != null && ties.isEmpty()
            ? firstRows(limit.input(), below, counts)
            : planner.plan(limit.input(), below);
    if (!ties.isEmpty()) {
      input = planner.keysFirst(input, ties, demand.allColumns());
    }
    double rows = count instanceof Expr.Constant(Long given, _) ? Math.max(1, given) : LIMITED_ROWS;
    Traits traits = count == null ? input.traits() : input.traits().stoppedAfter(rows);
    Planned limited =
        input.over(
            new Limit(input.operator(), counts, ties.isEmpty() ? null : ordering(limit.ties(), 0)));
    return planner.filter(
        limited.with(traits.withoutSeek()), demand.filters(), demand.columns(), true);
  }

  private static boolean draws(Plan.Project project) {
    return Plans.expressions(project).stream().anyMatch(Terms::isVolatile)
        || (project.input() instanceof Plan.Project inner && draws(inner));
  }

  /**
   * The rows under a limit. Volatile calls are made for those that it skips or takes, and no more.
   */
  private Planned firstRows(Plan rows, Demand demand, Limit.Counts counts) {
    if (rows instanceof Plan.Sort sort) {
      return sort(sort, demand, counts);
    }
    if (!(rows instanceof Plan.Project project) || !draws(project)) {
      return planner.plan(rows, demand);
    }
    List<Plan.Assignment> computed =
        project.assignments().stream()
            .filter(it -> demand.columns().get(it.column().id()) || Terms.isVolatile(it.value()))
            .toList();
    BitSet read = Terms.with(new BitSet(), computed.stream().map(Plan.Assignment::value).toList());
    Planned input = firstRows(project.input(), new Demand(List.of(), read, List.of()), counts);
    Evaluator total = (_, run) -> Vectors.constant(SqlType.INT8, counts.total(run), 1);
    return planner.project(
        input.over(new Limit(input.operator(), new Limit.Counts(total, null), null)), computed);
  }

  /**
   * For the minimum or maximum of a key that the rows are sorted by, just the row at that end.
   * Otherwise null.
   */
  @Nullable Planned decisiveRow(Planned input, AggregateCall call) {
    Traits.Order order = input.traits().order();
    AggregateFunction.Intrinsic kind = call.function().intrinsic();
    boolean last = kind == AggregateFunction.Intrinsic.MAX;
    if ((!last && kind != AggregateFunction.Intrinsic.MIN)
        || call.filter() != null
        || !order.byKey()
        || order.keys().isEmpty()
        || !order.keys().getFirst().value().equals(call.arguments().getFirst())) {
      return null;
    }
    Operator rows =
        last
            ? new ReversedScan(input.operator(), new Ordering(List.of()), _ -> 1)
            : input.operator();
    Evaluator one = planner.compiler(List.of()).compile(new Expr.Constant(1L, SqlType.INT8));
    return input.over(new Limit(rows, new Limit.Counts(one, null), null));
  }

  Planned distinctOn(Plan.DistinctOn distinct, Demand demand) {
    List<Expr> keys = distinct.keys();
    BitSet needed = demand.allColumns();
    List<Expr> here = new ArrayList<>(demand.filters());
    Demand below =
        new Demand(GroupPlanner.takeGuards(distinct, here), Terms.with(needed, keys), null);
    Planned input = planner.keysFirst(planner.planGuarded(distinct.input(), below), keys, needed);
    Operator rows = input.operator();
    List<SqlType> types = input.types().subList(0, keys.size());
    Ordering ordering = ordering(ascending(keys), 0);
    boolean adjacent = groupingPrefix(input.traits().order(), keys) != null;
    Operator firsts =
        Operator.serial(run ->
            rows.open(run).map(adjacent ? ordering.firstOfEachRun() : new Unique(run, types)));
    return planner.filter(
        new Planned(firsts, input.layout(), input.traits().scaled(0.5).withoutSeek()),
        here,
        demand.columns(),
        true);
  }

  /**
   * The first keys of the order if they are just these values, so that equal values are adjacent,
   * and otherwise null.
   */
  private static @Nullable List<SortKey> groupingPrefix(Traits.Order order, List<Expr> values) {
    Set<Expr> wanted = new HashSet<>(values);
    wanted.removeIf(
        value -> value instanceof Expr.Reference(var column) && order.fixed().get(column.id()));
    List<SortKey> prefix =
        order.keys().stream().takeWhile(key -> values.contains(key.value())).toList();
    return Terms.values(prefix).containsAll(wanted) ? prefix : null;
  }

  Planned window(Plan.Window window, Demand demand) {
    List<Expr> here = new ArrayList<>(demand.filters());
    BitSet partitioning = new BitSet();
    window
        .partition()
        .forEach(key ->
            GroupPlanner.exactColumn(key).ifPresent(column -> partitioning.set(column.id())));
    BitSet others = Terms.ids(window.output());
    others.andNot(partitioning);
    List<Expr> pushed =
        Terms.take(
            here, term -> !Terms.mayFail(term) && Terms.readsOnly(term, partitioning, others));
    BitSet needed = Terms.with(Terms.with(demand.columns(), here), Plans.expressions(window));
    Planned input = planner.plan(window.input(), new Demand(pushed, needed, null));
    Planned sorted =
        sorted(input, Terms.concat(ascending(window.partition()), window.order()), needed, null);
    Compiler compiler = planner.compiler(sorted.layout());
    List<WindowFunction> functions =
        window.calls().stream().map(call -> new WindowFunction(call, compiler)).toList();
    Window whole =
        new Window(
            sorted.operator(),
            ordering(ascending(window.partition()), 0),
            ordering(window.order(), window.partition().size()),
            functions);
    boolean lazy =
        Plans.anyExpression(window.input(), Pace::isMark)
            && Plans.expressions(window).stream()
                .noneMatch(expr -> Exprs.any(expr, Compiler::isVolatile));
    Operator operator = lazy ? new LazyWindow(whole) : whole;
    List<Column> layout =
        Terms.concat(sorted.layout(), window.calls().stream().map(WindowCall::output).toList());
    return planner.filter(
        new Planned(operator, layout, sorted.traits().withoutSeek()), here, demand.columns(), true);
  }
}
