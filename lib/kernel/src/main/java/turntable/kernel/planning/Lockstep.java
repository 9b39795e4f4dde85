package turntable.kernel.planning;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.kernel.operator.Pace;
import turntable.sql.function.Functions;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/**
 * Marks the calls with an effect that must not run ahead of the nodes that read their rows.
 * PostgreSQL makes each row when it is asked for, so a reader that stops early, or that has effects
 * of its own, would notice a batch.
 */
public final class Lockstep {
  /** What the nodes above do with each row before they ask for the next. */
  private record Readers(boolean mayStop, List<Expr.Call> effects) {
    static final Readers PATIENT = new Readers(false, List.of());
    static final Readers STOPPING = new Readers(true, List.of());

    Readers and(Readers other) {
      return new Readers(mayStop || other.mayStop, Terms.concat(effects, other.effects));
    }

    Readers after(List<Expr.Call> more) {
      return and(new Readers(false, more));
    }

    boolean notice(List<Expr.Call> calls) {
      return !calls.isEmpty()
          && (mayStop || (!effects.isEmpty() && Pace.interfere(Terms.concat(effects, calls))));
    }
  }

  private final Map<Integer, Readers> ofSharedRows = new HashMap<>();

  private Lockstep() {}

  public static List<Expr.Call> draws(Plan query) {
    return Pace.effects(List.of(new Expr.Exists(query))).stream()
        .filter(call -> call.function().equals(Functions.nextValue()))
        .toList();
  }

  /**
   * By sequence, how many values the query takes for each row that it gives. Null unless all its
   * draws are of that kind, and in the order of those rows.
   */
  public static @Nullable Map<Long, Long> drawsPerRow(Plan query) {
    Map<Long, Long> counts = new HashMap<>();
    for (Plan node = query; node instanceof Plan.Project project; node = project.input()) {
      Plans.expressions(project).forEach(expr -> countSureDraws(expr, counts));
    }
    long counted = counts.values().stream().mapToLong(Long::longValue).sum();
    return counted == draws(query).size() ? counts : null;
  }

  /** A call computes all its arguments, whereas a CASE, say, may not. */
  private static void countSureDraws(Expr expr, Map<Long, Long> counts) {
    if (expr instanceof Expr.Call(var function, var arguments)) {
      if (function.equals(Functions.nextValue())
          && arguments.getFirst() instanceof Expr.Constant(Long sequenceId, _)) {
        counts.merge(sequenceId, 1L, Long::sum);
      }
      arguments.forEach(argument -> countSureDraws(argument, counts));
    }
  }

  /** The same query, which draws for one row at a time even if an aggregate or a sort reads all. */
  public static Plan drawingSingly(Plan query) {
    return Plans.rewrite(query, node -> Plans.mapExpressions(node, Pace::plannedRowByRow));
  }

  /** With {@code readSingly}, the query's own reader has effects between its rows. */
  static Plan marked(Plan query, boolean readSingly) {
    return Plans.anyExpression(query, Pace::hasEffect)
        ? new Lockstep().mark(query, readSingly ? Readers.STOPPING : Readers.PATIENT)
        : query;
  }

  private Plan mark(Plan written, Readers readers) {
    List<Expr.Call> own = Pace.effects(Plans.expressions(written));
    boolean noticed = readers.notice(own);
    Plan node =
        Plans.mapExpressions(
            written, expr -> noticed ? Pace.rowByRow(inSubqueries(expr)) : inSubqueries(expr));
    Readers below = readers.after(own);
    return switch (node) {
      case Plan.SharedScan scan -> {
        ofSharedRows.merge(scan.id(), readers, Readers::and);
        yield node;
      }
      case Plan.With(int id, var definition, var input) -> {
        Plan reader = mark(input, readers);
        yield new Plan.With(
            id, mark(definition, ofSharedRows.getOrDefault(id, Readers.PATIENT)), reader);
      }
      case Plan.Limit limit when limit.count() != null ->
          Plans.mapChildren(
              node,
              input ->
                  limit.ties().isEmpty() && !below.mayStop()
                      ? counted(input, below)
                      : mark(input, below.and(Readers.STOPPING)));
      case Plan.Join(var kind, var left, var right, var condition, boolean lateral) when lateral ->
          new Plan.Join(
              kind,
              mark(left, below.after(Pace.effects(List.of(new Expr.Exists(right))))),
              mark(right, below),
              condition,
              true);
      case Plan.Aggregate _ -> Plans.mapChildren(node, input -> mark(input, Readers.PATIENT));
      default -> Plans.mapChildren(node, input -> mark(input, below));
    };
  }

  /** The projections right under a limit get just the rows that it reads, so they need no mark. */
  private Plan counted(Plan rows, Readers readers) {
    if (!(rows instanceof Plan.Project project)) {
      return mark(rows, readers.and(Readers.STOPPING));
    }
    List<Expr.Call> own = Pace.effects(Plans.expressions(project));
    return readers.notice(own)
        ? mark(rows, Readers.STOPPING)
        : Plans.mapChildren(
            Plans.mapExpressions(project, this::inSubqueries),
            input -> counted(input, readers.after(own)));
  }

  private Expr inSubqueries(Expr expr) {
    Readers readers = stopsAtAnswer(expr) ? Readers.STOPPING : Readers.PATIENT;
    return Exprs.mapSubquery(
        Exprs.mapChildren(expr, this::inSubqueries), query -> mark(query, readers));
  }

  /** The rows of a plain IN are all read into a hash table. */
  private static boolean stopsAtAnswer(Expr expr) {
    return expr instanceof Expr.Exists
        || (expr instanceof Expr.CompareSubquery(var comparison, boolean all, _, var query)
            && (comparison != (all ? Expr.Comparison.NOT_EQUAL : Expr.Comparison.EQUAL)
                || !Plans.freeColumns(query).isEmpty()));
  }
}
