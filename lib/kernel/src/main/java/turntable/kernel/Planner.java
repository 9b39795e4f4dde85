package turntable.kernel;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Scope;
import turntable.kernel.planning.NodePlanner;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;

/** Turns a typed plan into a query that can be run. */
public final class Planner {
  private Planner() {}

  /**
   * Plans a query. The result is right for sources of any size: {@code estimatedRows}, by slot,
   * only guides joins.
   */
  public static PreparedQuery prepare(
      Plan plan, List<Source> sources, IntToLongFunction estimatedRows, Resources resources) {
    Scope scope = new Scope();
    Operator root;
    try {
      root = NodePlanner.plan(plan, sources, estimatedRows, scope);
    } catch (StackOverflowError _) {
      throw tooDeep();
    }
    int slots = scope.slots();
    return (IntFunction<DataSource> data,
        List<@Nullable Object> parameters,
        Environment environment) ->
        new Results(root, new Run(new Run.Inputs(data, parameters, environment, resources), slots));
  }

  private static SqlException tooDeep() {
    return new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
  }

  /**
   * Starts work at the first read, and frees what the run holds at the end, on failure and when
   * closed.
   */
  private static final class Results implements BatchStream {
    private final Operator root;
    private final Run run;
    private @Nullable RowStream stream;

    Results(Operator root, Run run) {
      this.root = root;
      this.run = run;
    }

    @Override
    public @Nullable Batch next() {
      Batch batch = null;
      try {
        if (stream == null) {
          stream = root.open(run);
        }
        Rows rows = stream.next();
        batch = rows == null ? null : rows.toBatch();
        return batch;
      } catch (StackOverflowError _) {
        throw tooDeep();
      } finally {
        if (batch == null) {
          close();
        }
      }
    }

    @Override
    public void close() {
      stream = RowStream.EMPTY;
      run.close();
    }
  }
}
