package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.syntax.Expression.FunctionCall;

/**
 * The set-returning calls in grouping keys. Where an expression has such a call and does not read
 * the key, a copy runs after the grouping. PostgreSQL plans each copy of a subquery apart, so a
 * call that holds one is read only by the item that GROUP BY names.
 */
final class KeyCalls {
  private final Scope scope;
  private final List<Plan.FunctionScan> calls;
  private final Map<Column, Plan.FunctionScan> sources = new HashMap<>();

  /** The syntax of those that hold subqueries, by their columns. */
  private final Map<Column, FunctionCall> withSubqueries = new HashMap<>();

  private final Map<Plan.FunctionScan, Plan.FunctionScan> copyOf = new HashMap<>();
  private final List<Plan.FunctionScan> copies = new ArrayList<>();

  KeyCalls(List<Expr> keys, Scope scope) {
    this.scope = scope;
    this.calls = SetFunctions.readBy(keys, scope.block());
    calls.forEach(call -> call.output().forEach(column -> sources.put(column, call)));
    for (Copies.Bound<Plan.FunctionScan> call : scope.block().writtenSetFunctions) {
      if (calls.contains(call.value())) {
        call.value()
            .output()
            .forEach(column -> withSubqueries.put(column, (FunctionCall) call.written()));
      }
    }
  }

  List<Plan.FunctionScan> all() {
    return calls;
  }

  Plan.@Nullable FunctionScan sourceOf(Column column) {
    return sources.get(column);
  }

  boolean needRepeatingIn(Expr value) {
    return !withSubqueries.isEmpty()
        && Exprs.freeColumns(value).stream().anyMatch(withSubqueries::containsKey);
  }

  /** The value over the copies of the calls that hold subqueries. */
  Expr withRepeats(Expr value) {
    return !needRepeatingIn(value)
        ? value
        : Exprs.rewrite(
            value,
            node ->
                node instanceof Expr.Reference(var column) && withSubqueries.containsKey(column)
                    ? repeated(column)
                    : node);
  }

  /** The same column of the call's copy. */
  Expr repeated(Column column) {
    Plan.FunctionScan call = requireNonNull(sourceOf(column));
    Plan.FunctionScan copy = copyOf.computeIfAbsent(call, this::copy);
    return new Expr.Reference(copy.output().get(call.output().indexOf(column)));
  }

  private Plan.FunctionScan copy(Plan.FunctionScan call) {
    FunctionCall written = withSubqueries.get(call.output().getFirst());
    copies.add(
        written != null
            ? SetFunctions.scan(written, scope)
            : SetFunctions.scan(call.function(), call.arguments(), scope.binding()));
    return copies.getLast();
  }

  /** With their arguments restated, which can add further copies. */
  List<Plan> copies(UnaryOperator<Expr> restate) {
    List<Plan> restated = new ArrayList<>();
    while (restated.size() < copies.size()) {
      restated.add(Plans.mapExpressions(copies.get(restated.size()), restate));
    }
    return restated;
  }
}
