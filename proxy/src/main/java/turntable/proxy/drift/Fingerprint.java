package turntable.proxy.drift;

import java.util.List;
import java.util.stream.Collectors;
import turntable.engineapi.witness.Trial;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * A hash of what a statement computes, without the names of its tables and columns. The same in
 * every process.
 */
final class Fingerprint {
  private long hash;

  private Fingerprint() {}

  static long of(BoundStatement statement, String zone) {
    Fingerprint print = new Fingerprint();
    print.add(zone.hashCode());
    statement
        .sources()
        .forEach(source -> {
          source.types().forEach(print::add);
          source.key().forEach(print::add);
        });
    Trial.queries(statement.program()).forEach(print::add);
    return print.hash;
  }

  private void add(long part) {
    hash = Long.rotateLeft((hash ^ part) * 0x9E3779B97F4A7C15L, 29) + 1;
  }

  private void add(SqlType type) {
    add(type.kind().name().hashCode());
    add(type.typmod() * 2L + (type.array() ? 1 : 0));
  }

  private void add(Plan plan) {
    add(plan.getClass().getSimpleName().hashCode());
    add(details(plan).hashCode());
    plan.output().forEach(column -> add(column.id()));
    Plans.expressions(plan).forEach(this::add);
    Plans.children(plan).forEach(this::add);
  }

  /** What a node says beyond its expressions and inputs. */
  private static String details(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> scan.slot() + ":" + scan.fields();
      case Plan.FunctionScan scan -> scan.function().name();
      case Plan.Join join -> join.kind().name() + join.lateral();
      case Plan.Aggregate aggregate ->
          aggregate.sets()
              + aggregate.calls().stream()
                  .map(call ->
                      call.function().name()
                          + call.distinct()
                          + (call.filter() != null)
                          + directions(call.order()))
                  .toList()
                  .toString();
      case Plan.Window window ->
          directions(window.order()) + window.calls().stream().map(Fingerprint::details).toList();
      case Plan.Sort sort -> directions(sort.keys());
      case Plan.Limit limit -> (limit.count() != null) + directions(limit.ties());
      case Plan.SetOperation set -> set.kind().name() + set.all();
      case Plan.Recursive recursive -> String.valueOf(recursive.all());
      case Plan.SharedScan shared -> String.valueOf(shared.id());
      case Plan.Values _, Plan.Filter _, Plan.Project _, Plan.DistinctOn _, Plan.With _ -> "";
    };
  }

  private static String details(WindowCall call) {
    WindowCall.Frame frame = call.frame();
    return (call.aggregate() == null ? call.kind().name() : call.aggregate().name())
        + frame.unit()
        + frame.start().edge()
        + frame.end().edge()
        + frame.exclusion();
  }

  private static String directions(List<SortKey> keys) {
    return keys.stream()
        .map(key -> (key.descending() ? "d" : "a") + (key.nullsFirst() ? "f" : "l"))
        .collect(Collectors.joining());
  }

  private void add(Expr expr) {
    add(expr.getClass().getSimpleName().hashCode());
    add(expr.type());
    switch (expr) {
      case Expr.Reference reference -> add(reference.column().id());
      case Expr.Constant constant ->
          add(constant.value() == null ? 0 : Types.codec(constant.type()).hash(constant.value()));
      case Expr.Parameter parameter -> add(parameter.index());
      case Expr.Call call -> add(call.function().name().hashCode());
      case Expr.Compare compare -> add(compare.comparison().ordinal());
      case Expr.CompareArray compare ->
          add(compare.comparison().ordinal() * 2L + (compare.all() ? 1 : 0));
      case Expr.ScalarSubquery subquery -> add(subquery.query());
      case Expr.Exists exists -> add(exists.query());
      case Expr.CompareSubquery compare -> {
        add(compare.comparison().ordinal() * 2L + (compare.all() ? 1 : 0));
        add(compare.query());
      }
      case Expr.And _,
          Expr.Or _,
          Expr.Not _,
          Expr.IsNull _,
          Expr.InList _,
          Expr.Case _,
          Expr.Coalesce _ -> {}
    }
    Exprs.children(expr).forEach(this::add);
  }
}
