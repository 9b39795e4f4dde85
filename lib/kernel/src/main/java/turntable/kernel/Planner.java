package turntable.kernel;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.OuterColumns;
import turntable.kernel.planning.NodePlanner;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Habit;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;

/** Turns a typed plan into a query that can be run. */
public final class Planner {
  /** Rows may share one large value, and whoever encodes a batch makes a copy for each. */
  private static final long MAX_BATCH_BYTES = 4 << 20;

  private Planner() {}

  /**
   * Plans a query. The result is right for sources of any size: {@code estimatedRows}, by slot,
   * only guides joins.
   */
  public static PreparedQuery prepare(
      Plan plan, List<Source> sources, IntToLongFunction estimatedRows, Resources resources) {
    return prepare(plan, sources, estimatedRows, _ -> IndexOffer.NONE, false, resources);
  }

  /**
   * Plans a query for sources that make just these offers, by slot. With {@code readSingly}, no
   * call with an effect runs before its row is asked for.
   */
  public static PreparedQuery prepare(
      Plan plan,
      List<Source> sources,
      IntToLongFunction estimatedRows,
      IntFunction<IndexOffer> offers,
      boolean readSingly,
      Resources resources) {
    return prepareFor(plan, sources, estimatedRows::applyAsLong, offers, readSingly, resources);
  }

  /** The same, for sources that can also tell how varied their values are. */
  public static PreparedQuery prepareFor(
      Plan plan,
      List<Source> sources,
      SourceSizes sizes,
      IntFunction<IndexOffer> offers,
      boolean readSingly,
      Resources resources) {
    OuterColumns scope = new OuterColumns();
    Operator root;
    try {
      root = NodePlanner.plan(plan, sources, sizes, offers, readSingly, scope);
    } catch (StackOverflowError _) {
      throw tooDeep();
    }
    int slots = scope.slots();
    Habit habit = new Habit();
    return (IntFunction<DataSource> data,
        List<@Nullable Object> parameters,
        Environment environment) ->
        new Results(
            root, habit, new Run(new Run.Inputs(data, parameters, environment, resources), slots));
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
    private final Habit habit;
    private final Run run;
    private @Nullable RowStream stream;

    Results(Operator root, Habit habit, Run run) {
      this.root = root;
      this.habit = habit;
      this.run = run;
    }

    @Override
    public @Nullable Batch next() {
      Batch batch = null;
      try {
        if (stream == null) {
          run.memory().start(habit);
          stream = root.open(run).inPieces(MAX_BATCH_BYTES);
        }
        Rows rows = stream.next();
        batch = rows == null ? null : rows.toBatch();
        if (batch == null && !run.memory().isHeavy()) {
          habit.noteLight();
        }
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
