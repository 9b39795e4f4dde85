package turntable.kernel.window;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.eval.InParts;
import turntable.kernel.spill.Shelf;
import turntable.kernel.vector.Form;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.AggregateFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Hoisting;
import turntable.sql.plan.WindowCall;

/** One compiled window call. */
public final class WindowFunction {
  private final WindowCall call;
  private final List<Argument> arguments;
  private final @Nullable Evaluator filter;
  private final FrameEdge start;
  private final FrameEdge end;

  public WindowFunction(WindowCall call, Compiler compiler) {
    this.call = call;
    Expr condition = call.filter();
    filter = condition == null ? null : InParts.compile(condition, compiler);
    // An argument is not evaluated for a row that the filter rejects.
    arguments =
        call.arguments().stream()
            .map(argument -> Argument.of(Hoisting.where(condition, argument), compiler))
            .toList();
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

  private Frames frames(Chunk chunk) {
    return new Frames(
        start.positions(chunk), end.positions(chunk), call.frame().exclusion(), chunk.peers());
  }

  /**
   * Whether PostgreSQL would give a row's result without reading past a chunk, which is the start
   * of one partition. It finds the end of an aggregate's frame by reading the row after it.
   */
  boolean isSettled(Chunk chunk, int row) {
    // It finds the end of a frame that goes by the order for any function.
    if (end.unit() != WindowCall.Unit.ROWS
        && end.edge() != WindowCall.Edge.UNBOUNDED_FOLLOWING
        && !chunk.order().keys().isEmpty()
        && !endsWithin(chunk, row)) {
      return false;
    }
    return switch (call.kind()) {
      case ROW_NUMBER, RANK, DENSE_RANK -> true;
      case PERCENT_RANK, CUME_DIST, NTILE -> false;
      case LAG -> row - count(chunk, row) < chunk.size();
      case LEAD -> row + count(chunk, row) < chunk.size();
      case FIRST_VALUE, NTH_VALUE ->
          frames(chunk).nth(row, Math.max(0, count(chunk, row) - 1)) >= 0 || endsWithin(chunk, row);
      case LAST_VALUE -> end.isAtLastRow(chunk, row) || endsWithin(chunk, row);
      case AGGREGATE -> endsWithin(chunk, row);
    };
  }

  private boolean endsWithin(Chunk chunk, int row) {
    return end.positions(chunk).intAt(row) < chunk.size();
  }

  /** The second argument, which counts rows. */
  private long count(Chunk chunk, int row) {
    return arguments.size() < 2
        ? 1
        : arguments.get(1).over(chunk).apply(row) instanceof Long rows ? rows : 0;
  }

  Computed compute(Chunk chunk, Progress before) {
    Spans partitions = chunk.partitions();
    Spans peers = chunk.peers();
    Frames frames = frames(chunk);
    AggregateFunction function = call.aggregate();
    List<IntFunction<@Nullable Object>> values =
        function == null ? arguments.stream().map(it -> it.over(chunk)).toList() : List.of();
    FrameAggregate aggregate =
        function == null
            ? null
            : new FrameAggregate(
                function,
                chunk,
                arguments.stream()
                    .map(it -> chunk.evaluate(it.evaluator(), Chunk.MOVING_PAGES))
                    .toList(),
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
          case NTILE -> new Tiles(values.getFirst(), partitions);
          case LAG -> row -> shifted(values, row, -1, partitions);
          case LEAD -> row -> shifted(values, row, 1, partitions);
          case FIRST_VALUE -> valueAt(values.getFirst(), row -> frames.nth(row, 0));
          case LAST_VALUE -> valueAt(values.getFirst(), frames::last);
          case NTH_VALUE ->
              valueAt(
                  values.getFirst(),
                  row ->
                      values.getLast().apply(row) instanceof Long n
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

  private static IntFunction<@Nullable Object> valueAt(
      IntFunction<@Nullable Object> values, IntUnaryOperator place) {
    return row -> {
      int at = place.applyAsInt(row);
      return at < 0 ? null : values.apply(at);
    };
  }

  private static @Nullable Object shifted(
      List<IntFunction<@Nullable Object>> arguments, int row, int direction, Spans partitions) {
    if (!((arguments.size() > 1 ? arguments.get(1).apply(row) : 1L) instanceof Long distance)) {
      return null;
    }
    long at = row + direction * distance;
    if (at >= partitions.start(row) && at < partitions.end(row)) {
      return arguments.getFirst().apply((int) at);
    }
    return arguments.size() > 2 ? arguments.getLast().apply(row) : null;
  }

  /** For rows in order. A partition's tiles start at its first row whose argument is not NULL. */
  private static final class Tiles implements IntFunction<@Nullable Object> {
    private final IntFunction<@Nullable Object> argument;
    private final Spans partitions;
    private int first = -1;
    private long tiles;

    Tiles(IntFunction<@Nullable Object> argument, Spans partitions) {
      this.argument = argument;
      this.partitions = partitions;
    }

    @Override
    public @Nullable Object apply(int row) {
      if (first < partitions.start(row)) {
        if (!(argument.apply(row) instanceof Long count)) {
          return null;
        }
        tiles = count;
        first = row;
      }
      return tile(tiles, row - first, partitions.length(row));
    }
  }

  /** The first tiles take one more row each, until the remainder is used up. */
  private static long tile(long tiles, int position, int rows) {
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
