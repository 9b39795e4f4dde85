package turntable.kernel.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.ColumnValue;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.eval.Piece;
import turntable.kernel.eval.Selection;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.sort.Ordering;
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
    List<SqlType> groupAndArgumentTypes) {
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
        types);
  }

  States newStates(Run run) {
    States states = States.of(function, run.environment());
    return distinct
            || !sortKeys.isEmpty()
            || (states instanceof Accumulators each && each.collects())
        ? new ArrangedStates(states, this, run)
        : states;
  }

  void add(States states, Rows all, int[] allGroups, int groupCount, Run run) {
    Selection passed = filter == null ? null : Selection.whereTrue(filter.evaluate(all, run));
    Rows rows = passed == null ? all : passed.of(all);
    int[] groups = passed == null ? allGroups : passed.of(allGroups);
    if (rows.size() == 0) {
      return;
    }
    if (states instanceof ExactSums sums) {
      if (arguments.getFirst() instanceof ColumnValue(int column)) {
        sums.add(groups, groupCount, rows.source(column), rows.places(column), rows.size());
        return;
      }
      for (Piece piece : arguments.getFirst().pieces(rows, run)) {
        states.add(
            piece.sameRowsOf(groups),
            groupCount,
            new Vector[] {piece.values()},
            piece.values().size());
      }
    } else {
      List<Evaluator> inputs =
          sortKeys.isEmpty()
              ? arguments
              : Stream.concat(arguments.stream(), sortKeys.stream()).toList();
      states.add(groups, groupCount, Evaluator.evaluateAll(inputs, rows, run), rows.size());
    }
  }
}
