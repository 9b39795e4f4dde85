package turntable.spark.engine;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.kernel.eval.Compiler;
import turntable.kernel.operator.Pace;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.SharedDraws;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.JoinedDraws;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.plan.Ties;
import turntable.sql.type.SqlType;

/**
 * Finds the queries to which Spark would give another answer than PostgreSQL, and makes them
 * blockers. It reads the stand-in's plan of the same text.
 */
final class Inexact {
  private Inexact() {}

  static void refuse(Program<Plan> program, List<Source> sources, Ties ties) {
    if (program instanceof Program.Write<Plan> write && SharedDraws.among(write.forEachRow())) {
      throw blocker("Spark would not draw from a sequence for one written row after another");
    }
    for (Plan query : program.queries()) {
      volatileCalls(query, Set.copyOf(query.output()));
      // Spark would test a term that is still above its join for each joined row.
      requireNone(!JoinedDraws.placed(query, sources, (_, _) -> false).equals(query));
      Plans.forEach(
          query,
          node -> {
            if (groupsFloats(node)) {
              throw blocker("Spark turns a negative zero into zero when it groups floats");
            }
            if (AlikeValues.areToldApartInside(node)) {
              throw blocker("Spark would run a subquery once for values such as 1.0 and 1.00");
            }
            if (node instanceof Plan.With with
                && ties.mayVaryAnywhere(with.definition())
                && runsAgain(with)) {
              throw blocker("Spark would make a choice among tied rows more than once");
            }
          });
    }
  }

  /**
   * Spark copies, merges and drops subqueries, windows and unread columns, whatever they call. So a
   * volatile call may stand only in a condition or a needed column on the way to the result.
   */
  private static void volatileCalls(Plan plan, Set<Column> needed) {
    switch (plan) {
      case Plan.Project(var input, var assignments) -> {
        List<Expr> values = new ArrayList<>();
        for (Plan.Assignment each : assignments) {
          if (needed.contains(each.column())) {
            values.add(each.value());
          } else {
            requireNone(Exprs.any(each.value(), Compiler::isVolatile));
          }
        }
        volatileCalls(input, readBy(values, Set.of()));
      }
      case Plan.With with -> {
        if (isKept(with)) {
          volatileCalls(with.definition(), columnsRead(with, needed));
        } else {
          requireNone(Plans.anyExpression(with.definition(), Compiler::isVolatile));
        }
        volatileCalls(with.input(), needed);
      }
      case Plan.SameColumns same -> {
        requireNone(dropsRows(same) && Plans.anyExpression(same.input(), Pace::hasEffect));
        requireNone(mayDrawForOtherRows(same));
        volatileCalls(same.input(), readBy(Plans.expressions(same), needed));
      }
      case Plan.SetOperation set when isUnionAll(set) -> {
        for (Plan side : Plans.children(set)) {
          volatileCalls(
              side,
              IntStream.range(0, set.output().size())
                  .filter(i -> needed.contains(set.output().get(i)))
                  .mapToObj(side.output()::get)
                  .collect(Collectors.toSet()));
        }
      }
      case Plan.Join join -> volatileCallsInJoin(join);
      default -> requireNone(Plans.anyExpression(plan, Compiler::isVolatile));
    }
  }

  /** Spark tests a volatile condition where it stands, once for each row. */
  private static void volatileCallsInJoin(Plan node) {
    switch (node) {
      case Plan.Filter(Plan input, Expr condition) -> {
        requireNone(mayDrawForOtherRows(node));
        var _ = readBy(List.of(condition), Set.of());
        volatileCallsInJoin(input);
      }
      case Plan.Join(_, _, _, _, boolean lateral) when lateral ->
          requireNone(Plans.anyExpression(node, Compiler::isVolatile));
      case Plan.Project _, Plan.Join _ -> {
        Plans.expressions(node).forEach(each -> requireNone(Exprs.any(each, Compiler::isVolatile)));
        Plans.children(node).forEach(Inexact::volatileCallsInJoin);
      }
      default -> requireNone(Plans.anyExpression(node, Compiler::isVolatile));
    }
  }

  /** Spark draws for all the rows under a filter, and for none that an offset steps over. */
  private static boolean dropsRows(Plan node) {
    return node instanceof Plan.Filter
        || (node instanceof Plan.Limit limit && limit.offset() != null);
  }

  /** Spark reads past a limit, and tests a condition at another point than PostgreSQL. */
  private static boolean mayDrawForOtherRows(Plan node) {
    return (node instanceof Plan.Filter || node instanceof Plan.Limit)
        && Plans.anyExpression(
            node, each -> each instanceof Expr.Call call && call.function().hasEffect());
  }

  /**
   * The columns that the expressions read, and some others. Their subqueries must not be volatile.
   */
  private static Set<Column> readBy(List<Expr> exprs, Set<Column> others) {
    Set<Column> read = new HashSet<>(others);
    for (Expr expr : exprs) {
      requireNone(
          Exprs.any(
              expr, node -> Exprs.subquery(node) != null && Exprs.any(node, Compiler::isVolatile)));
      Exprs.forEachFreeColumn(expr, read::add);
    }
    return read;
  }

  private static void requireNone(boolean volatileCall) {
    if (volatileCall) {
      throw blocker("Spark would not run a volatile function in that place as often as PostgreSQL");
    }
  }

  /**
   * Spark pastes a WITH query into each of its readers, and plans each round of a recursion anew.
   */
  private static boolean runsAgain(Plan.With with) {
    return !isKept(with) && (readers(with.input(), with).size() > 1 || isReadInRecursion(with));
  }

  /** Spark does compute a volatile one once, if it has several readers outside recursions. */
  private static boolean isKept(Plan.With with) {
    return Plans.anyExpression(with.definition(), Compiler::isVolatile)
        && readers(with.input(), with).size() > 1
        && !isReadInRecursion(with);
  }

  private static boolean isReadInRecursion(Plan.With with) {
    return nodes(with.input(), Plan.Recursive.class).stream()
        .anyMatch(recursive -> !readers(recursive.step(), with).isEmpty());
  }

  private static List<Plan.SharedScan> readers(Plan plan, Plan.With with) {
    return nodes(plan, Plan.SharedScan.class).stream()
        .filter(scan -> scan.id() == with.id())
        .toList();
  }

  /** The columns of the WITH query that the result or any expression names. */
  private static Set<Column> columnsRead(Plan.With with, Set<Column> needed) {
    Set<Column> read = new HashSet<>();
    for (Plan.SharedScan scan : readers(with.input(), with)) {
      for (int i = 0; i < scan.output().size(); i++) {
        Column column = scan.output().get(i);
        if (needed.contains(column)
            || Plans.anyExpression(with.input(), new Expr.Reference(column)::equals)) {
          read.add(with.definition().output().get(i));
        }
      }
    }
    return read;
  }

  private static <T extends Plan> List<T> nodes(Plan plan, Class<T> kind) {
    List<Plan> all = new ArrayList<>();
    Plans.forEach(plan, all::add);
    return all.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  private static boolean groupsFloats(Plan node) {
    Stream<SqlType> grouped =
        switch (node) {
          case Plan.Aggregate aggregate ->
              Stream.concat(
                      aggregate.keys().stream().map(Plan.Assignment::value),
                      aggregate.calls().stream()
                          .filter(
                              call -> call.distinct() && !call.function().name().equals("count"))
                          .flatMap(call -> call.arguments().stream()))
                  .map(Expr::type);
          case Plan.SetOperation set when !isUnionAll(set) -> Plans.types(set.output()).stream();
          case Plan.Recursive recursive when !recursive.all() ->
              Plans.types(recursive.output()).stream();
          default -> Stream.empty();
        };
    return grouped.anyMatch(type ->
        SparkType.computed(type) == SparkType.Simple.FLOAT
            || SparkType.computed(type) == SparkType.Simple.DOUBLE);
  }

  private static boolean isUnionAll(Plan.SetOperation set) {
    return set.kind() == Plan.SetKind.UNION && set.all();
  }

  static SqlException blocker(String reason) {
    return new SqlException(SqlState.BEYOND_ENGINE, reason);
  }
}
