package turntable.kernel.operator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.kernel.CountedRows;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.sql.SqlException;
import turntable.sql.function.TableFunction;
import turntable.sql.memory.ValueSizes;
import turntable.sql.memory.WorkMemory;
import turntable.sql.type.SqlType;

/** Operators that make rows without an input. */
public final class Generators {
  /** A function's first batch is small, in case its reader wants little. */
  private static final int FIRST_BATCH_ROWS = 64;

  private Generators() {}

  /**
   * Literal rows. Their cells are computed in reading order, and an error follows the rows before
   * it.
   */
  public static Operator values(
      List<SqlType> types, List<List<Function<Run, @Nullable Object>>> cells, boolean rowByRow) {
    return Operator.serial(run ->
        rowByRow
            ? RowStream.concat(
                cells.stream()
                    .map(row -> RowStream.deferred(() -> computed(types, List.of(row), run)))
                    .toList())
            : computed(types, cells, run));
  }

  private static RowStream computed(
      List<SqlType> types, List<List<Function<Run, @Nullable Object>>> cells, Run run) {
    List<@Nullable Object[]> rows = new ArrayList<>(cells.size());
    for (List<Function<Run, @Nullable Object>> row : cells) {
      @Nullable Object[] values = new Object[row.size()];
      try {
        for (int i = 0; i < values.length; i++) {
          values[i] = row.get(i).apply(run);
        }
      } catch (SqlException error) {
        if (rows.isEmpty() || !error.state().isAboutData()) {
          throw error;
        }
        return RowStream.of(Rows.of(Batches.of(types, rows)))
            .then(() -> {
              throw error;
            });
      }
      rows.add(values);
    }
    return RowStream.of(Rows.of(Batches.of(types, rows)));
  }

  /** A function's columns, then their row number if {@code types} has one more. */
  public static Operator function(
      TableFunction function, List<Evaluator> arguments, List<SqlType> types) {
    return Operator.serial(run -> {
      @Nullable Object[] values = new Object[arguments.size()];
      for (int i = 0; i < values.length; i++) {
        values[i] = arguments.get(i).value(run);
      }
      Iterator<@Nullable Object[]> source =
          values.length == 1 && values[0] instanceof CountedRows counted
              ? counted.unnested()
              : function.body().rows(values, run.environment());
      RowStream rows = new FunctionRows(run, source, types, function.columnTypes().size());
      if (source instanceof TableFunction.OnDemand open) {
        Run.Held closer = open::abandon;
        run.hold(closer);
        rows = rows.then(() -> run.free(closer));
      }
      long bytes = ValueSizes.of(Arrays.asList(values));
      if (bytes < WorkMemory.LARGE_BYTES) {
        return rows;
      }
      // A cursor keeps the arguments, which may be all of a routine's rows, beyond its statement.
      Reservation kept = new Reservation(run);
      kept.hold(bytes, "a function's rows");
      return rows.then(kept::release);
    });
  }

  private static final class FunctionRows implements RowStream {
    private final Run run;
    private final Iterator<@Nullable Object[]> rows;
    private final List<SqlType> types;
    private final int width;
    private long made;

    FunctionRows(Run run, Iterator<@Nullable Object[]> rows, List<SqlType> types, int width) {
      this.run = run;
      this.rows = rows;
      this.types = types;
      this.width = width;
    }

    @Override
    public @Nullable Rows next() {
      run.environment().checkCancelled();
      if (!rows.hasNext()) {
        return null;
      }
      int capacity =
          rows instanceof TableFunction.OnDemand ? 1 : made == 0 ? FIRST_BATCH_ROWS : Batches.ROWS;
      VectorBuilder[] builders = new VectorBuilder[types.size()];
      Arrays.setAll(builders, i -> new VectorBuilder(types.get(i), capacity));
      int size = 0;
      for (; size < capacity && rows.hasNext(); size++) {
        @Nullable Object[] row = rows.next();
        made++;
        for (int i = 0; i < width; i++) {
          builders[i].append(row[i]);
        }
        if (builders.length > width) {
          builders[width].appendLong(made);
        }
      }
      return new Rows(
          Arrays.stream(builders).map(VectorBuilder::build).toArray(Vector[]::new), size);
    }
  }
}
