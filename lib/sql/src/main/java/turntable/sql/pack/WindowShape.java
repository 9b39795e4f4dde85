package turntable.sql.pack;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.AggregateFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;
import turntable.sql.plan.WindowCall.Bound;
import turntable.sql.plan.WindowCall.Edge;
import turntable.sql.plan.WindowCall.Exclusion;
import turntable.sql.plan.WindowCall.Frame;
import turntable.sql.plan.WindowCall.Kind;
import turntable.sql.plan.WindowCall.Unit;

/**
 * Says what the operands of {@code pg_window} mean. They are the partition keys, the sort keys, the
 * filter, each bound's offset (and its limit, for RANGE), then the function's arguments.
 */
public record WindowShape(
    Kind kind,
    Unit unit,
    Edge start,
    Edge end,
    Exclusion exclusion,
    int partitionKeys,
    String directions) {
  /** One window function with its keys. */
  public record Call(List<Expr> partition, List<SortKey> order, WindowCall function) {
    public WindowShape shape() {
      Frame frame = function.frame();
      return new WindowShape(
          function.kind(),
          frame.unit(),
          frame.start().edge(),
          frame.end().edge(),
          frame.exclusion(),
          partition.size(),
          Directions.of(order));
    }

    public List<Expr> operands() {
      List<Expr> operands = new ArrayList<>(partition);
      order.forEach(key -> operands.add(key.value()));
      operands.add(Objects.requireNonNullElse(function.filter(), Exprs.TRUE));
      for (Bound bound : List.of(function.frame().start(), function.frame().end())) {
        if (hasOffset(bound.edge())) {
          operands.add(requireNonNull(bound.offset()));
          if (function.frame().unit() == Unit.RANGE) {
            operands.add(requireNonNull(bound.limit()));
          }
        }
      }
      operands.addAll(function.arguments());
      return operands;
    }
  }

  public static boolean hasOffset(Edge edge) {
    return edge == Edge.PRECEDING || edge == Edge.FOLLOWING;
  }

  public String text() {
    return "%s %s %s %s %s %s %s"
        .formatted(kind, unit, start, end, exclusion, partitionKeys, directions);
  }

  public static WindowShape parse(String text) {
    String[] words = text.split(" ", -1);
    return new WindowShape(
        Kind.valueOf(words[0]),
        Unit.valueOf(words[1]),
        Edge.valueOf(words[2]),
        Edge.valueOf(words[3]),
        Exclusion.valueOf(words[4]),
        Integer.parseInt(words[5]),
        words[6]);
  }

  /** Puts a call together again from its operands. */
  public Call assemble(List<Expr> operands, @Nullable AggregateFunction aggregate, Column output) {
    int keys = partitionKeys + Directions.count(directions);
    Deque<Expr> rest = new ArrayDeque<>(operands.subList(keys, operands.size()));
    Expr filter = rest.remove();
    Frame frame = new Frame(unit, bound(start, rest), bound(end, rest), exclusion);
    return new Call(
        operands.subList(0, partitionKeys),
        Directions.apply(directions, operands.subList(partitionKeys, keys)),
        new WindowCall(
            output,
            kind,
            aggregate,
            List.copyOf(rest),
            filter.equals(Exprs.TRUE) ? null : filter,
            frame));
  }

  private Bound bound(Edge edge, Deque<Expr> rest) {
    return hasOffset(edge)
        ? new Bound(edge, rest.remove(), unit == Unit.RANGE ? rest.remove() : null)
        : new Bound(edge, null, null);
  }
}
