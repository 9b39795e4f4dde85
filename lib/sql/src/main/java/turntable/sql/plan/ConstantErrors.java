package turntable.sql.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;

/**
 * The constants of a statement that may fail, such as {@code 1/0} or {@code $1::smallint}.
 * PostgreSQL raises their errors before it reads a row. A proxy checks them for both engines. Most
 * statements have none.
 */
public final class ConstantErrors {
  /** Sees each call before it is made, and may throw to end the check. */
  public interface Guard {
    Guard NONE = (_, _) -> {};

    void beforeCall(ScalarFunction function, @Nullable Object[] arguments);
  }

  /** The columns that something reads. PostgreSQL never looks at the expression of any other. */
  private final Set<Integer> used = new HashSet<>();

  private final List<Expr> suspects = new ArrayList<>();

  public ConstantErrors(Program<Plan> program) {
    switch (program) {
      case Program.Read<Plan>(Plan query) -> collect(query);
      case Program.Write<Plan> write -> {
        if (!isLiteralInsert(write)) {
          collect(write.changes());
        }
        Stream.concat(
                Stream.ofNullable(write.onConflict() == null ? null : write.onConflict().update()),
                Stream.ofNullable(write.returning()))
            .forEach(this::collect);
      }
    }
    if (suspects.isEmpty()) {
      used.clear();
    }
  }

  /** Throws the error of the first constant that fails. */
  public void raise(List<@Nullable Object> parameters) {
    raise(parameters, Guard.NONE);
  }

  public void raise(List<@Nullable Object> parameters, Guard guard) {
    for (Expr suspect : suspects) {
      raise(suspect, parameters, guard);
    }
  }

  private void raise(Expr expr, List<@Nullable Object> parameters, Guard guard) {
    List<Plan> subqueries = new ArrayList<>();
    addSubqueries(new Folding(parameters, guard).apply(expr), subqueries);
    subqueries.forEach(query -> forEachUsed(query, inner -> raise(inner, parameters, guard)));
  }

  /**
   * Such an insert computes all its values anyway, before it stores any. One that draws from a
   * sequence must fail before it does.
   */
  private static boolean isLiteralInsert(Program.Write<Plan> write) {
    Plan rows = write.changes();
    while (rows instanceof Plan.Project project) {
      rows = project.input();
    }
    return write.command() == Program.Command.INSERT
        && rows instanceof Plan.Values
        && !Plans.anyExpression(
            write.changes(),
            expr ->
                expr instanceof Expr.Call call
                    ? call.function().volatility() == ScalarFunction.Volatility.VOLATILE
                    : !Exprs.children(expr).isEmpty() || Exprs.subquery(expr) != null);
  }

  private void collect(Plan query) {
    useOutput(query);
    forEachUsed(
        query,
        expr -> {
          if (useAndTest(expr)) {
            suspects.add(expr);
          }
        });
  }

  /**
   * Notes the columns that it reads, and says whether a constant in it or in its subqueries may
   * fail.
   */
  private boolean useAndTest(Expr expr) {
    boolean[] raises = {new Folding(null, UnaryOperator.identity()).raises(expr)};
    useColumns(expr);
    List<Plan> subqueries = new ArrayList<>();
    addSubqueries(expr, subqueries);
    for (Plan query : subqueries) {
      useOutput(query);
      forEachUsed(query, inner -> raises[0] |= useAndTest(inner));
    }
    return raises[0];
  }

  private void useColumns(Expr expr) {
    if (expr instanceof Expr.Reference(var column)) {
      used.add(column.id());
    }
    Exprs.children(expr).forEach(this::useColumns);
  }

  private void useOutput(Plan plan) {
    plan.output().forEach(column -> used.add(column.id()));
  }

  private static void addSubqueries(Expr expr, List<Plan> found) {
    Plan query = Exprs.subquery(expr);
    if (query != null) {
      found.add(query);
    }
    Exprs.children(expr).forEach(child -> addSubqueries(child, found));
  }

  /**
   * Visits readers before what they read, and the select list before the clauses under it, as
   * PostgreSQL does.
   */
  private void forEachUsed(Plan plan, Consumer<Expr> visit) {
    Plans.expressions(withoutUnused(plan)).forEach(visit);
    List<Plan> inputs = Plans.children(plan);
    if (plan instanceof Plan.SetOperation || plan instanceof Plan.Recursive) {
      inputs.forEach(input -> input.output().forEach(this::use));
    } else if (plan instanceof Plan.With with) {
      with.definition().output().forEach(this::use);
    }
    (plan instanceof Plan.Join join && join.lateral() ? inputs.reversed() : inputs)
        .forEach(input -> forEachUsed(input, visit));
  }

  /** Only the constructor finds anything new, so later callers on other threads merely read. */
  private void use(Column column) {
    if (!isUsed(column)) {
      used.add(column.id());
    }
  }

  private boolean isUsed(Column column) {
    return used.contains(column.id());
  }

  private Plan withoutUnused(Plan plan) {
    return switch (plan) {
      case Plan.Project(var input, var assignments) ->
          new Plan.Project(input, assignments.stream().filter(it -> isUsed(it.column())).toList());
      case Plan.Aggregate(var input, var keys, var sets, var calls, var id) ->
          new Plan.Aggregate(
              input, keys, sets, calls.stream().filter(it -> isUsed(it.output())).toList(), id);
      case Plan.Window(var input, var partition, var order, var calls) ->
          new Plan.Window(
              input, partition, order, calls.stream().filter(it -> isUsed(it.output())).toList());
      default -> plan;
    };
  }
}
