package turntable.sql.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;

/** Walks and rebuilds plans. */
public final class Plans {
  private Plans() {}

  /** The inputs, in order. Subqueries are found through {@link #expressions}. */
  public static List<Plan> children(Plan plan) {
    return switch (plan) {
      case Plan.Scan _, Plan.Values _, Plan.FunctionScan _, Plan.SharedScan _ -> List.of();
      case Plan.With with -> List.of(with.definition(), with.input());
      case Plan.SameColumns same -> List.of(same.input());
      case Plan.Project project -> List.of(project.input());
      case Plan.Aggregate aggregate -> List.of(aggregate.input());
      case Plan.Window window -> List.of(window.input());
      case Plan.Join join -> List.of(join.left(), join.right());
      case Plan.SetOperation set -> List.of(set.left(), set.right());
      case Plan.Recursive recursive -> List.of(recursive.seed(), recursive.step());
    };
  }

  /** The same node with each input changed, in order. */
  public static Plan mapChildren(Plan plan, UnaryOperator<Plan> change) {
    return switch (plan) {
      case Plan.Scan _, Plan.Values _, Plan.FunctionScan _, Plan.SharedScan _ -> plan;
      case Plan.Filter p -> new Plan.Filter(change.apply(p.input()), p.condition());
      case Plan.Project p -> new Plan.Project(change.apply(p.input()), p.assignments());
      case Plan.Join p ->
          new Plan.Join(
              p.kind(),
              change.apply(p.left()),
              change.apply(p.right()),
              p.condition(),
              p.lateral());
      case Plan.Aggregate p ->
          new Plan.Aggregate(
              change.apply(p.input()), p.keys(), p.sets(), p.calls(), p.groupingId());
      case Plan.Window p ->
          new Plan.Window(change.apply(p.input()), p.partition(), p.order(), p.calls());
      case Plan.Sort p -> new Plan.Sort(change.apply(p.input()), p.keys());
      case Plan.Limit p -> new Plan.Limit(change.apply(p.input()), p.count(), p.offset(), p.ties());
      case Plan.DistinctOn p -> new Plan.DistinctOn(change.apply(p.input()), p.keys());
      case Plan.SetOperation p ->
          new Plan.SetOperation(
              p.kind(), p.all(), change.apply(p.left()), change.apply(p.right()), p.output());
      case Plan.With p ->
          new Plan.With(p.id(), change.apply(p.definition()), change.apply(p.input()));
      case Plan.Recursive p ->
          new Plan.Recursive(
              p.id(), p.all(), change.apply(p.seed()), change.apply(p.step()), p.output());
    };
  }

  /** The node's own expressions, not its inputs'. */
  public static List<Expr> expressions(Plan plan) {
    List<Expr> found = new ArrayList<>();
    Plan _ =
        mapExpressions(
            plan,
            expr -> {
              found.add(expr);
              return expr;
            });
    return found;
  }

  /** The same node with each of its own expressions changed. */
  public static Plan mapExpressions(Plan plan, UnaryOperator<Expr> change) {
    return switch (plan) {
      case Plan.Scan _, Plan.SharedScan _, Plan.SetOperation _, Plan.With _, Plan.Recursive _ ->
          plan;
      case Plan.Values p ->
          new Plan.Values(each(p.rows(), row -> Exprs.map(row, change)), p.output());
      case Plan.FunctionScan p ->
          new Plan.FunctionScan(
              p.function(), Exprs.map(p.arguments(), change), p.ordinality(), p.output());
      case Plan.Filter p -> new Plan.Filter(p.input(), change.apply(p.condition()));
      case Plan.Project p -> new Plan.Project(p.input(), mapAssignments(p.assignments(), change));
      case Plan.Join p ->
          new Plan.Join(p.kind(), p.left(), p.right(), change.apply(p.condition()), p.lateral());
      case Plan.Aggregate p ->
          new Plan.Aggregate(
              p.input(),
              mapAssignments(p.keys(), change),
              p.sets(),
              each(p.calls(), call -> mapCall(call, change)),
              p.groupingId());
      case Plan.Window p ->
          new Plan.Window(
              p.input(),
              Exprs.map(p.partition(), change),
              mapKeys(p.order(), change),
              each(p.calls(), call -> mapCall(call, change)));
      case Plan.Sort p -> new Plan.Sort(p.input(), mapKeys(p.keys(), change));
      case Plan.Limit p ->
          new Plan.Limit(
              p.input(),
              mapOptional(p.count(), change),
              mapOptional(p.offset(), change),
              mapKeys(p.ties(), change));
      case Plan.DistinctOn p -> new Plan.DistinctOn(p.input(), Exprs.map(p.keys(), change));
    };
  }

  /** Applies a rule to every node of every expression, as {@link Exprs#rewrite} does. */
  public static Plan rewriteExpressions(Plan plan, UnaryOperator<Expr> rule) {
    return mapExpressions(
        mapChildren(plan, child -> rewriteExpressions(child, rule)),
        expr -> Exprs.rewrite(expr, rule));
  }

  /** Applies a rule to every node, children first, inside subqueries too. */
  public static Plan rewrite(Plan plan, UnaryOperator<Plan> rule) {
    return rule.apply(
        mapExpressions(
            mapChildren(plan, child -> rewrite(child, rule)), expr -> inSubqueries(expr, rule)));
  }

  private static Expr inSubqueries(Expr expr, UnaryOperator<Plan> rule) {
    return Exprs.mapSubquery(
        Exprs.mapChildren(expr, child -> inSubqueries(child, rule)), query -> rewrite(query, rule));
  }

  /** Visits every node, parents first, inside subqueries too. */
  public static void forEach(Plan plan, Consumer<Plan> visit) {
    visit.accept(plan);
    expressions(plan).forEach(expr -> forEachInSubqueries(expr, visit));
    children(plan).forEach(child -> forEach(child, visit));
  }

  private static void forEachInSubqueries(Expr expr, Consumer<Plan> visit) {
    Exprs.children(expr).forEach(child -> forEachInSubqueries(child, visit));
    Plan query = Exprs.subquery(expr);
    if (query != null) {
      forEach(query, visit);
    }
  }

  /** Whether any node of any expression passes the test, inside subqueries too. */
  public static boolean anyExpression(Plan plan, Predicate<Expr> test) {
    for (Expr expr : expressions(plan)) {
      if (Exprs.any(expr, test)) {
        return true;
      }
    }
    for (Plan child : children(plan)) {
      if (anyExpression(child, test)) {
        return true;
      }
    }
    return false;
  }

  /** The columns that the plan reads from an enclosing query, in order of first use. */
  public static Set<Column> freeColumns(Plan plan) {
    Map<Integer, Column> free = new LinkedHashMap<>();
    List<Plan> children = children(plan);
    children.forEach(
        child -> freeColumns(child).forEach(column -> free.putIfAbsent(column.id(), column)));
    expressions(plan)
        .forEach(
            expr -> Exprs.forEachFreeColumn(expr, column -> free.putIfAbsent(column.id(), column)));
    if (!free.isEmpty()) {
      children.forEach(child -> child.output().forEach(column -> free.remove(column.id())));
    }
    return new LinkedHashSet<>(free.values());
  }

  /** Assignments that pass the columns on unchanged. */
  public static List<Plan.Assignment> passOn(List<Column> columns) {
    List<Plan.Assignment> assignments = new ArrayList<>(columns.size());
    columns.forEach(
        column -> assignments.add(new Plan.Assignment(column, new Expr.Reference(column))));
    return assignments;
  }

  public static List<SqlType> types(List<Column> columns) {
    return each(columns, Column::type);
  }

  public static List<SortKey> mapKeys(List<SortKey> keys, UnaryOperator<Expr> change) {
    return each(
        keys, key -> new SortKey(change.apply(key.value()), key.descending(), key.nullsFirst()));
  }

  private static List<Plan.Assignment> mapAssignments(
      List<Plan.Assignment> assignments, UnaryOperator<Expr> change) {
    return each(assignments, it -> new Plan.Assignment(it.column(), change.apply(it.value())));
  }

  private static AggregateCall mapCall(AggregateCall call, UnaryOperator<Expr> change) {
    return new AggregateCall(
        call.output(),
        call.function(),
        Exprs.map(call.arguments(), change),
        call.distinct(),
        mapOptional(call.filter(), change),
        mapKeys(call.order(), change));
  }

  private static WindowCall mapCall(WindowCall call, UnaryOperator<Expr> change) {
    WindowCall.Frame frame = call.frame();
    return new WindowCall(
        call.output(),
        call.kind(),
        call.aggregate(),
        Exprs.map(call.arguments(), change),
        mapOptional(call.filter(), change),
        new WindowCall.Frame(
            frame.unit(),
            mapBound(frame.start(), change),
            mapBound(frame.end(), change),
            frame.exclusion()));
  }

  private static WindowCall.Bound mapBound(WindowCall.Bound bound, UnaryOperator<Expr> change) {
    return new WindowCall.Bound(
        bound.edge(), mapOptional(bound.offset(), change), mapOptional(bound.limit(), change));
  }

  private static @Nullable Expr mapOptional(@Nullable Expr expr, UnaryOperator<Expr> change) {
    return expr == null ? null : change.apply(expr);
  }

  private static <T, R> List<R> each(List<T> items, Function<T, R> change) {
    List<R> changed = new ArrayList<>(items.size());
    for (T item : items) {
      changed.add(change.apply(item));
    }
    return changed;
  }
}
