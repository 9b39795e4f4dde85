package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.type.TypeKind;

/**
 * For writes of one statement that draw from the same sequence. In PostgreSQL an INSERT that only
 * selects from another write takes each row as that is written, so the two draw by turns. A write
 * and its RETURNING do so here too, and the INSERT's rows can be computed in that RETURNING.
 */
public final class SharedDraws {
  private SharedDraws() {}

  static boolean between(Program<Plan> one, Program<Plan> other) {
    return !Collections.disjoint(draws(one), draws(other));
  }

  public static boolean anyIn(Plan query) {
    return !draws(new Program.Read<>(query)).isEmpty();
  }

  /** Whether two of these queries draw from the same sequence. */
  public static boolean among(List<Plan> queries) {
    List<Expr> drawn =
        queries.stream().flatMap(query -> draws(new Program.Read<>(query)).stream()).toList();
    return Set.copyOf(drawn).size() < drawn.size();
  }

  static Set<Expr> draws(Program<Plan> program) {
    Set<Expr> calls = new HashSet<>();
    for (Plan query : program.queries()) {
      Plans.anyExpression(
          query,
          expr -> {
            if (expr instanceof Expr.Call call && call.function().equals(Functions.nextValue())) {
              calls.add(call);
            }
            return false;
          });
    }
    return calls;
  }

  /** The WITH query that these rows are made of, one from one, if they need nothing else. */
  static Plan.@Nullable SharedScan onlySource(Plan rows) {
    if (rows.output().stream().anyMatch(column -> column.type().kind() == TypeKind.RECORD)) {
      return null;
    }
    Plan node = rows;
    while ((node instanceof Plan.Project || node instanceof Plan.Filter)
        && Plans.expressions(node).stream()
            .noneMatch(expr -> Exprs.any(expr, SharedDraws::looksElsewhere))) {
      node = Plans.children(node).getFirst();
    }
    return node instanceof Plan.SharedScan scan ? scan : null;
  }

  /**
   * The same rows, made of those that {@code source} gives, and followed by its last columns {@code
   * kept}. Null if a filter would drop some of those.
   */
  static @Nullable Plan over(Plan rows, Plan source, List<Column> kept) {
    if (rows instanceof Plan.SharedScan(int _, List<Column> output)) {
      List<Expr> values = Exprs.references(source.output());
      return project(
          source,
          IntStream.range(0, output.size())
              .mapToObj(i -> new Plan.Assignment(output.get(i), values.get(i)))
              .toList(),
          kept);
    }
    Plan input = over(Plans.children(rows).getFirst(), source, kept);
    if (input != null && rows instanceof Plan.Project project) {
      return project(input, project.assignments(), kept);
    }
    return input == null || !kept.isEmpty() ? null : Plans.mapChildren(rows, _ -> input);
  }

  private static Plan project(Plan input, List<Plan.Assignment> assignments, List<Column> kept) {
    List<Plan.Assignment> all = new ArrayList<>(assignments);
    all.addAll(Plans.passOn(kept));
    return new Plan.Project(input, all);
  }

  /** Under the INSERT's query, a RETURNING is computed only as far as that reads it. */
  public static boolean cannotFail(Plan returning) {
    return !Plans.anyExpression(
        returning,
        expr ->
            Exprs.subquery(expr) != null
                || (expr instanceof Expr.Call call && !call.function().isTotal()));
  }

  private static boolean looksElsewhere(Expr expr) {
    return Exprs.subquery(expr) != null
        || (expr instanceof Expr.Call call
            && call.function().volatility() == ScalarFunction.Volatility.SESSION);
  }
}
