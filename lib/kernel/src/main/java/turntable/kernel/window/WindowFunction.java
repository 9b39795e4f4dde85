package turntable.kernel.window;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.spill.Shelf;
import turntable.kernel.vector.Form;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.AggregateFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Hoisting;
import turntable.sql.plan.WindowCall;

/** One compiled window call. */
public final class WindowFunction {
  private final WindowCall call;
  private final List<Evaluator> arguments;
  private final @Nullable Evaluator filter;
  private final FrameEdge start;
  private final FrameEdge end;

  public WindowFunction(WindowCall call, Compiler compiler) {
    this.call = call;
    Expr condition = call.filter();
    filter = condition == null ? null : compiler.compile(condition);
    // An argument is not evaluated for a row that the filter rejects.
    arguments =
        compiler.compile(
            Exprs.map(call.arguments(), argument -> Hoisting.where(condition, argument)));
    start = FrameEdge.compile(call.frame().unit(), call.frame().start(), false, compiler);
    end = FrameEdge.compile(call.frame().unit(), call.frame().end(), true, compiler);
  }

  /**
   * A chunk's results, and the progress to go on from if the next chunk continues its last
   * partition.
   */
  record Computed(Shelf values, Progress progress) {}

  Reach reach() {
    return Reach.of(call);
  }

  Computed compute(Chunk chunk, Progress before) {
    Shelf[] values =
        arguments.stream()
            .map(argument -> chunk.evaluate(argument, Chunk.MOVING_PAGES))
            .toArray(Shelf[]::new);
    Spans partitions = chunk.partitions();
    Spans peers = chunk.peers();
    Frames frames =
        new Frames(start.positions(chunk), end.positions(chunk), call.frame().exclusion(), peers);
    AggregateFunction function = call.aggregate();
    FrameAggregate aggregate =
        function == null
            ? null
            : new FrameAggregate(
                function,
                chunk,
                List.of(values),
                filter == null ? null : chunk.evaluate(filter, Chunk.MOVING_PAGES),
                frames,
                before.accumulator());
    IntFunction<@Nullable Object> result =
        switch (call.kind()) {
          case ROW_NUMBER -> row -> before.rowsBefore(row, chunk) + 1;
          case RANK -> row -> before.rowsBefore(peers.start(row), chunk) + 1;
          case DENSE_RANK -> row -> before.peerGroupsBefore(row, chunk) + 1;
          case PERCENT_RANK ->
              row ->
                  (double) (peers.start(row) - partitions.start(row))
                      / Math.max(1, partitions.length(row) - 1);
          case CUME_DIST ->
              row -> (double) (peers.end(row) - partitions.start(row)) / partitions.length(row);
          case NTILE ->
              row ->
                  tile(
                      values[0].get(partitions.start(row)),
                      row - partitions.start(row),
                      partitions.length(row));
          case LAG -> row -> shifted(values, row, -1, partitions);
          case LEAD -> row -> shifted(values, row, 1, partitions);
          case FIRST_VALUE -> valueAt(values[0], row -> frames.nth(row, 0));
          case LAST_VALUE -> valueAt(values[0], frames::last);
          case NTH_VALUE ->
              valueAt(
                  values[0],
                  row ->
                      values[1].get(row) instanceof Long n
                          ? frames.nth(
                              row,
                              positive(n, SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE, "nth_value") - 1)
                          : -1);
          case AGGREGATE -> requireNonNull(aggregate)::result;
        };
    Shelf results = chunk.newShelf(Form.of(call.output().type()), 1);
    for (int row = 0; row < chunk.size(); row++) {
      results.add(result.apply(row));
    }
    return new Computed(
        results, before.after(chunk, aggregate == null ? null : aggregate.accumulator()));
  }

  private static IntFunction<@Nullable Object> valueAt(Shelf values, IntUnaryOperator place) {
    return row -> {
      int at = place.applyAsInt(row);
      return at < 0 ? null : values.get(at);
    };
  }

  private static @Nullable Object shifted(
      Shelf[] arguments, int row, int direction, Spans partitions) {
    if (!((arguments.length > 1 ? arguments[1].get(row) : 1L) instanceof Long distance)) {
      return null;
    }
    long at = row + direction * distance;
    if (at >= partitions.start(row) && at < partitions.end(row)) {
      return arguments[0].get((int) at);
    }
    return arguments.length > 2 ? arguments[2].get(row) : null;
  }

  /** The first tiles take one more row each, until the remainder is used up. */
  private static @Nullable Long tile(@Nullable Object argument, int position, int rows) {
    if (!(argument instanceof Long tiles)) {
      return null;
    }
    long small = rows / positive(tiles, SqlState.INVALID_ARGUMENT_FOR_NTILE, "ntile");
    long largeTiles = rows % tiles;
    long inLargeTiles = largeTiles * (small + 1);
    return 1
        + (position < inLargeTiles
            ? position / (small + 1)
            : largeTiles + (position - inLargeTiles) / small);
  }

  private static long positive(long argument, SqlState state, String function) {
    if (argument <= 0) {
      throw new SqlException(state, "argument of " + function + " must be greater than zero");
    }
    return argument;
  }
}
