package turntable.rewrite;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import turntable.sql.SqlException;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Ties;

/**
 * Holds every rule to one law: a volatile call is printed exactly once, and a choice among ties at
 * most once. Their text carries a mark through the rules, which is counted and removed at the end.
 */
final class Repeats {
  /** Stands before and after a mark's number. No other text has it, as literals escape it. */
  private static final String EDGE = "\1";

  private final Ties ties;
  private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();

  Repeats(Ties ties) {
    this.ties = ties;
  }

  /**
   * Whether two runs may differ by a choice among ties. A volatile plan cannot be shared exactly.
   */
  boolean mayVary(Plan plan) {
    return ties.mayVaryAnywhere(plan) && !Plans.anyExpression(plan, ExprPrinter::isVolatile);
  }

  boolean mayVary(Expr expr) {
    return PlanPrinter.subqueries(List.of(expr)).stream().anyMatch(this::mayVary);
  }

  Sql marked(Expr.Call call, Sql printed) {
    return ExprPrinter.isVolatile(call)
        ? new Sql(printed.text() + mark(call), printed.type(), printed.precedence())
        : printed;
  }

  /** Empty for a node that makes no choice. */
  String markOf(Plan node) {
    return ties.mayVary(node) ? mark(node) : "";
  }

  private String mark(Object part) {
    return EDGE + number(part) + EDGE;
  }

  private int number(Object part) {
    return numbers.computeIfAbsent(part, _ -> numbers.size());
  }

  /**
   * The query's text without its marks.
   *
   * @throws SqlException 0A000 if a rule broke the law
   */
  String checked(Plan query, String marked) {
    Map<Integer, Integer> calls = new HashMap<>();
    Map<Integer, Integer> choices = new HashMap<>();
    Plans.forEach(
        query,
        node -> {
          if (numbers.containsKey(node)) {
            choices.merge(number(node), 1, Integer::sum);
          }
          Plans.expressions(node).forEach(expr -> countVolatile(expr, calls));
        });
    StringBuilder text = new StringBuilder(marked.length());
    Map<Integer, Integer> printed = new HashMap<>();
    String[] pieces = marked.split(EDGE, -1);
    for (int i = 0; i < pieces.length; i++) {
      if (i % 2 == 0) {
        text.append(pieces[i]);
      } else {
        printed.merge(Integer.valueOf(pieces[i]), 1, Integer::sum);
      }
    }
    numbers.forEach((part, number) -> {
      int times = printed.getOrDefault(number, 0);
      if (part instanceof Expr && times != calls.getOrDefault(number, 0)) {
        throw SqlException.unsupported("a volatile function that engine B would repeat or skip");
      }
      if (part instanceof Plan && times > choices.getOrDefault(number, 1)) {
        throw SqlException.unsupported("a choice among tied rows that engine B would make twice");
      }
    });
    numbers.clear();
    return text.toString();
  }

  private void countVolatile(Expr expr, Map<Integer, Integer> calls) {
    if (ExprPrinter.isVolatile(expr)) {
      calls.merge(number(expr), 1, Integer::sum);
    }
    Exprs.children(expr).forEach(child -> countVolatile(child, calls));
  }
}
