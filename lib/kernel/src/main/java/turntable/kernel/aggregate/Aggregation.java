package turntable.kernel.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.ColumnValue;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.eval.Halving;
import turntable.kernel.eval.Portion;
import turntable.kernel.eval.Selection;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.sort.Ordering;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Vector;
import turntable.sql.function.AggregateFunction;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Expr;
import turntable.sql.plan.SortKey;
import turntable.sql.type.SqlType;

/**
 * One compiled aggregate call.
 *
 * @param arrangement with DISTINCT or ORDER BY: the order of rows made of the group number, the
 *     arguments and the sort keys
 */
public record Aggregation(
    AggregateFunction function,
    List<Evaluator> arguments,
    @Nullable Evaluator filter,
    boolean distinct,
    List<Evaluator> sortKeys,
    Ordering arrangement,
    List<SqlType> groupAndArgumentTypes,
    Halving halving) {
  public static Aggregation compile(AggregateCall call, Compiler compiler) {
    List<SqlType> types = new ArrayList<>(List.of(SqlType.INT8));
    call.arguments().forEach(argument -> types.add(argument.type()));
    List<Ordering.Key> keys = new ArrayList<>(List.of(Ordering.Key.ascending(0, SqlType.INT8)));
    List<Evaluator> sortKeys = new ArrayList<>();
    for (SortKey key : call.order()) {
      keys.add(Ordering.Key.of(types.size() + sortKeys.size(), key));
      sortKeys.add(compiler.compile(key.value()));
    }
    for (int i = 1; call.distinct() && i < types.size(); i++) {
      keys.add(Ordering.Key.ascending(i, types.get(i)));
    }
    Expr filter = call.filter();
    return new Aggregation(
        call.function(),
        compiler.compile(call.arguments()),
        filter == null ? null : compiler.compile(filter),
        call.distinct(),
        sortKeys,
        new Ordering(keys),
        types,
        Halving.of(
            Stream.of(
                    call.arguments().stream(),
                    call.order().stream().map(SortKey::value),
                    Stream.ofNullable(filter))
                .flatMap(each -> each)
                .toList()));
  }

  States newStates(Run run) {
    States states = States.of(function, run.environment());
    return distinct
            || !sortKeys.isEmpty()
            || (states instanceof Accumulators each && each.collects())
        ? new ArrangedStates(states, this, run)
        : states;
  }

  /**
   * If the values are too large to compute at once, {@code betweenParts} is run on the way. It may
   * replace the states, and renumber the groups.
   */
  void add(
      Supplier<States> states,
      Rows rows,
      int[] groups,
      IntSupplier groupCount,
      Run run,
      Runnable betweenParts) {
    halving.<Runnable>forEach(
        rows.size(),
        (start, count) -> {
          if (count == rows.size()) {
            return prepare(states.get(), rows, groups, groupCount.getAsInt(), run);
          }
          int[] some = Arrays.copyOfRange(groups, start, start + count);
          Runnable part =
              prepare(states.get(), rows.slice(start, count), some, groupCount.getAsInt(), run);
          return () -> {
            part.run();
            betweenParts.run();
          };
        },
        Runnable::run);
  }

  /** Computes the arguments, and leaves the states as they are until the result is run. */
  private Runnable prepare(States states, Rows all, int[] allGroups, int groupCount, Run run) {
    Selection passed = filter == null ? null : Selection.whereTrue(filter.evaluate(all, run));
    Rows rows = passed == null ? all : passed.of(all);
    int[] groups = passed == null ? allGroups : passed.of(allGroups);
    if (rows.size() == 0) {
      return () -> {};
    }
    if (states instanceof ExactSums sums) {
      if (arguments.getFirst() instanceof ColumnValue(int column)) {
        return () ->
            sums.add(groups, groupCount, rows.source(column), rows.places(column), rows.size());
      }
      List<Portion> pieces = arguments.getFirst().pieces(rows, run);
      return () ->
          pieces.forEach(piece ->
              states.add(
                  piece.sameRowsOf(groups),
                  groupCount,
                  new Vector[] {piece.values()},
                  piece.values().size()));
    }
    List<Evaluator> inputs =
        sortKeys.isEmpty()
            ? arguments
            : Stream.concat(arguments.stream(), sortKeys.stream()).toList();
    Vector[] values = Evaluator.evaluateAll(inputs, rows, run);
    if (states instanceof ArrangedStates) {
      Vector[] kept =
          Rows.lent(new Batch(values, rows.size()), rows.scratch()).kept().toBatch().columns();
      return () -> states.add(groups, groupCount, kept, rows.size());
    }
    return () -> states.add(groups, groupCount, values, rows.size());
  }
}
