package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/**
 * The rows of a locking step that runs only once its reader gets to it. To an engine this is an
 * empty parameter, so under {@link Division#IN_PROXY} all that reads it stays in the proxy.
 */
public final class LateRows extends AbstractList<Object> {
  /** Marks their scans. A column's name is no part of a plan's hash, which older nodes share. */
  static final String COLUMN = "\0late row";

  private static final ScalarFunction.ProxyBody ASK =
      (values, _) -> ((LateRows) requireNonNull(values[0])).rows.get();

  private static final ScalarFunction READ =
      new ScalarFunction(
          "late rows",
          List.of(WriteSteps.ROWS),
          WriteSteps.ROWS,
          ScalarFunction.Volatility.SESSION,
          false,
          ScalarFunction.Intrinsic.NONE,
          ASK);

  private final Supplier<?> rows;
  private final Runnable beforeChange;

  public LateRows(Supplier<?> rows, Runnable beforeChange) {
    this.rows = rows;
    this.beforeChange = beforeChange;
  }

  /** For a write with these parameters that changes rows, and may yet ask for such ones. */
  public static void beforeChange(List<?> parameters) {
    for (Object each : parameters) {
      if (each instanceof LateRows late) {
        late.beforeChange.run();
      }
    }
  }

  /** The parameters from which these queries read such rows. */
  public static Set<Integer> readBy(List<Plan> queries) {
    Set<Integer> parameters = new TreeSet<>();
    for (Plan query : queries) {
      Plans.forEach(
          query,
          node -> {
            if (isScan(node)) {
              parameters.add(((Expr.Parameter) Plans.expressions(node).getFirst()).index());
            }
          });
    }
    return parameters;
  }

  /** The same step, which asks for the rows by a call that only a proxy can make. */
  static BoundStatement askedFor(BoundStatement step) {
    UnaryOperator<Plan> rule =
        node ->
            isScan(node)
                ? Plans.mapExpressions(node, rows -> new Expr.Call(READ, List.of(rows)))
                : node;
    return step.with(step.program().map(query -> Plans.rewrite(query, rule)), step.parameters());
  }

  private static boolean isScan(Plan node) {
    return node instanceof Plan.FunctionScan scan
        && scan.output().stream().anyMatch(column -> column.name().equals(COLUMN));
  }

  @Override
  public Object get(int index) {
    throw new IndexOutOfBoundsException(index);
  }

  @Override
  public int size() {
    return 0;
  }
}
