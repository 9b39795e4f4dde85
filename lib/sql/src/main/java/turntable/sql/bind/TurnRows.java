package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;

/**
 * The rows of a step that waits for its reader; see {@link StepTurns}. A step that an engine runs
 * finds them all in a parameter. One that the proxy runs asks a slot for each.
 */
public final class TurnRows {
  /** Marks their scans, in the way of {@link LateRows#COLUMN}. */
  private static final String COLUMN = "\0row in turn";

  private static final String IN_TURN = "in turn";

  private TurnRows() {}

  /** If it reads a parameter's rows, that parameter. */
  static OptionalInt parameterOf(Plan node) {
    return node instanceof Plan.FunctionScan scan
            && scan.arguments().size() == 1
            && scan.arguments().getFirst() instanceof Expr.Parameter parameter
            && parameter.type().equals(WriteSteps.ROWS)
        ? OptionalInt.of(parameter.index())
        : OptionalInt.empty();
  }

  /** The same step, which reads such rows from these parameters. */
  static BoundStatement marked(BoundStatement step, Set<Integer> parameters) {
    return step.with(
        step.program().map(query -> Plans.rewrite(query, node -> marked(node, parameters))),
        step.parameters());
  }

  private static Plan marked(Plan node, Set<Integer> parameters) {
    if (!(node instanceof Plan.Project(Plan.FunctionScan scan, _))
        || !parameters.contains(parameterOf(scan).orElse(-1))) {
      return node;
    }
    Column old = scan.output().getFirst();
    Column row = new Column(old.id(), COLUMN, old.type());
    Plan renamed = new Plan.FunctionScan(scan.function(), scan.arguments(), false, List.of(row));
    return Plans.mapExpressions(
        Plans.mapChildren(node, _ -> renamed),
        expr -> Exprs.substitute(expr, Map.of(old.id(), new Expr.Reference(row))));
  }

  static boolean isScan(Plan node) {
    return node instanceof Plan.FunctionScan scan && isRow(scan.output().getFirst());
  }

  private static boolean isRow(Column column) {
    return column.name().equals(COLUMN);
  }

  /** The parameters from which it reads such rows, in rising order. */
  public static List<Integer> readBy(BoundStatement step) {
    Set<Integer> parameters = new TreeSet<>();
    for (Plan query : step.program().queries()) {
      Plans.forEach(
          query,
          node -> {
            if (isScan(node)) {
              parameters.add(parameterOf(node).orElseThrow());
            }
          });
    }
    return new ArrayList<>(parameters);
  }

  /** The same step with a further slot for each parameter of {@link #readBy}. */
  static BoundStatement inSlots(BoundStatement step) {
    List<Integer> parameters = readBy(step);
    BoundStatement widened = step;
    for (int i = 0; i < parameters.size(); i++) {
      widened =
          widened.withSlot(
              new Source(
                  Source.Role.SUPPLIED,
                  List.of("row"),
                  List.of(WriteSteps.ROWS.element()),
                  List.of()),
              step.dependencies().getFirst());
    }
    int first = step.sources().size();
    UnaryOperator<Plan> rule =
        node ->
            node instanceof Plan.Project(Plan scan, _) && isScan(scan)
                ? fromSlot(node, first + parameters.indexOf(parameterOf(scan).orElseThrow()))
                : Plans.mapExpressions(node, TurnRows::withSubqueriesInTurn);
    Program<Plan> looped =
        parameters.isEmpty() ? step.program() : step.program().map(TurnRows::withLoops);
    return widened.with(looped.map(query -> Plans.rewrite(query, rule)), step.parameters());
  }

  private static Plan withLoops(Plan query) {
    return new NestedLoops(query).around(TurnRows::mayRead, query);
  }

  /** Whether it is a loop around such rows, which must keep its order and not read ahead. */
  public static boolean isLoop(Plan.Join join) {
    return join.condition() instanceof Expr.Call call && call.function().name().equals(IN_TURN);
  }

  private static Plan fromSlot(Plan fields, int slot) {
    Column row = Plans.children(fields).getFirst().output().getFirst();
    return Plans.mapExpressions(
        Plans.mapChildren(fields, _ -> new Plan.Scan(slot, List.of(0), List.of(row))),
        TurnRows::inTurn);
  }

  private static Expr withSubqueriesInTurn(Expr expr) {
    return expr instanceof Expr.ScalarSubquery(Plan query, _) && mayRead(query)
        ? inTurn(expr)
        : Exprs.mapChildren(expr, TurnRows::withSubqueriesInTurn);
  }

  /** It may also do so through a WITH query. */
  private static boolean mayRead(Plan query) {
    return query instanceof Plan.SharedScan
        || isScan(query)
        || (query instanceof Plan.Scan scan && scan.output().stream().anyMatch(TurnRows::isRow))
        || Plans.children(query).stream().anyMatch(TurnRows::mayRead);
  }

  /** The same value as an effect, which no operator computes ahead of its row. */
  static Expr inTurn(Expr value) {
    return new Expr.Call(
        new ScalarFunction(
            IN_TURN,
            List.of(value.type()),
            value.type(),
            ScalarFunction.Volatility.VOLATILE,
            false,
            ScalarFunction.Intrinsic.NONE,
            (values, _) -> values[0]),
        List.of(value));
  }
}
