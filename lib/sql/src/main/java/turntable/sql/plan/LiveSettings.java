package turntable.sql.plan;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.function.ScalarFunction;

/**
 * Finds the conditions in which PostgreSQL reads a setting anew for each row that is asked for:
 * those on one table, with nothing above that reads all rows first, and which no index serves.
 */
public final class LiveSettings {
  private static final ScalarFunction.ProxyBody PASS_ON = (values, _) -> values[0];

  private final BoundStatement statement;

  private LiveSettings(BoundStatement statement) {
    this.statement = statement;
  }

  public static boolean anyIn(BoundStatement statement) {
    Plan query = statement.program().queries().getFirst();
    return !marked(query, statement).equals(query);
  }

  /** The same query, in which each such read counts as an effect, and so waits for its row. */
  public static Plan marked(Plan query, BoundStatement statement) {
    return Plans.anyExpression(query, LiveSettings::isRead)
        ? new LiveSettings(statement).mark(query)
        : query;
  }

  public static boolean isRead(Expr node) {
    return node instanceof Expr.Call call && call.function().name().equals("current_setting");
  }

  public static boolean mayChangeIn(BoundStatement statement) {
    return statement.program().queries().stream()
        .anyMatch(query ->
            RoutineCall.anyVolatileIn(query)
                || Plans.anyExpression(
                    query,
                    node ->
                        node instanceof Expr.Call call
                            && call.function().name().equals("set_config")));
  }

  private Plan mark(Plan node) {
    if (node instanceof Plan.Filter(Plan input, Expr condition)) {
      List<Expr> terms = Exprs.conjuncts(condition);
      List<Expr> marked =
          Exprs.map(
              terms,
              term ->
                  isTestedOnEachRow(term, input)
                      ? Exprs.rewrite(term, part -> isRead(part) ? asEffect(part) : part)
                      : term);
      Plan rows = mark(input);
      boolean guarded = !rows.equals(input);
      return guarded || !marked.equals(terms)
          ? new Plan.Filter(rows, behindGuards(marked, guarded))
          : node;
    }
    return CallOrder.passesRowsOn(node, statement.sources())
        ? Plans.mapChildren(node, this::mark)
        : node;
  }

  /** A term that may fail must not go to an engine without an earlier one that guards it. */
  private static Expr behindGuards(List<Expr> terms, boolean guardedBelow) {
    List<Expr> kept = new ArrayList<>();
    boolean guarded = guardedBelow;
    for (Expr term : terms) {
      boolean mayFail =
          SourceConditions.mayFail(term) || Exprs.any(term, node -> Exprs.subquery(node) != null);
      kept.add(guarded && mayFail ? asEffect(term) : term);
      guarded |= Exprs.any(term, SessionValues::isSessionCall);
    }
    return Exprs.and(kept);
  }

  private boolean isTestedOnEachRow(Expr term, Plan rows) {
    return switch (rows) {
      case Plan.Filter filter -> isTestedOnEachRow(term, filter.input());
      case Plan.Project project ->
          isTestedOnEachRow(Exprs.substitute(term, CallOrder.valuesOf(project)), project.input());
      case Plan.Scan scan ->
          !Exprs.any(term, node -> Exprs.subquery(node) != null) && !mayUseIndex(term, scan);
      default -> false;
    };
  }

  private boolean mayUseIndex(Expr term, Plan.Scan scan) {
    ScannedTable table = ScannedTable.of(scan, statement);
    return table == null
        || Exprs.any(
            term,
            node ->
                node instanceof Expr.Condition
                    && Exprs.children(node).stream()
                        .map(table::columnIdOf)
                        .anyMatch(id -> table.indexes().anyMatch(index -> index.contains(id))));
  }

  private static Expr asEffect(Expr node) {
    return new Expr.Call(
        new ScalarFunction(
            "present setting",
            List.of(node.type()),
            node.type(),
            ScalarFunction.Volatility.VOLATILE,
            false,
            ScalarFunction.Intrinsic.NONE,
            PASS_ON),
        List.of(node));
  }
}
