package turntable.rewrite;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.ScalarFunction;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.pack.TypeLabel;
import turntable.sql.pack.WindowShape;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Hoisting;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Ties;
import turntable.sql.plan.WindowCall;
import turntable.sql.plan.WindowCall.Bound;
import turntable.sql.plan.WindowCall.Edge;
import turntable.sql.plan.WindowCall.Frame;
import turntable.sql.type.SqlType;

/** Prints window functions. */
record Windows(PlanPrinter plans) {
  Select print(Plan.Window written) {
    Context context = plans.context();
    // Each call states the keys again, and all must see the rows in one order.
    Hoisting hoisting =
        context.hoisting(operand ->
            context.repeats().mayVary(operand)
                || (written.calls().size() > 1
                    && !(operand instanceof Expr.Reference || operand instanceof Expr.Constant)
                    && Ties.keys(written).contains(operand)));
    Plan.Window window = hoisting.window(written);
    Select select =
        plans.openFor(window, plans.select(hoisting.input(window.input(), context::isInUse)));
    ExprPrinter exprs = plans.exprs(select);
    Map<Integer, Sql> columns = new LinkedHashMap<>(select.columns());
    List<Select.Key> order = exprs.keys(window.order());
    String over = over(exprs.print(window.partition()), order);
    for (WindowCall call : window.calls()) {
      Sql own = own(exprs, call, over);
      columns.put(
          call.output().id(),
          own != null
              ? own
              : packed(
                  exprs, new WindowShape.Call(window.partition(), window.order(), guarded(call))));
    }
    return select.compute(columns, "").keep(window.output());
  }

  /** Spark computes all of a pack function's operands, even for a row that the FILTER drops. */
  private static WindowCall guarded(WindowCall call) {
    Expr filter = call.filter();
    if (filter == null) {
      return call;
    }
    List<Expr> arguments =
        Exprs.map(
            call.arguments(),
            argument ->
                argument instanceof Expr.Reference || ExprPrinter.isFoldable(argument)
                    ? argument
                    : Hoisting.where(filter, argument));
    return new WindowCall(
        call.output(), call.kind(), call.aggregate(), arguments, filter, call.frame());
  }

  /** An OVER clause without its frame and closing parenthesis. Spark's ranks insist on an order. */
  static String over(List<Sql> partition, List<Select.Key> order) {
    return " OVER ("
        + (partition.isEmpty() ? "" : "PARTITION BY " + Sql.list(partition) + " ")
        + "ORDER BY "
        + (order.isEmpty()
            ? "TRUE"
            : order.stream().map(Select.Key::text).collect(Collectors.joining(", ")));
  }

  private static @Nullable Sql own(ExprPrinter exprs, WindowCall call, String over) {
    String name = call.kind().name().toLowerCase(Locale.ROOT);
    List<Expr> arguments = call.arguments();
    String frame = frame(call.frame());
    // A rank or a lag has no use for its frame, but fails if an offset is negative or NULL.
    if (Stream.of(call.frame().start(), call.frame().end())
        .anyMatch(bound -> WindowShape.hasOffset(bound.edge()) && count(bound.offset()) < 0)) {
      return null;
    }
    return switch (call.kind()) {
      case ROW_NUMBER, RANK, DENSE_RANK ->
          Sql.atom(name + "()" + over + ")", Simple.INT).cast(Simple.BIGINT);
      case PERCENT_RANK, CUME_DIST -> Sql.atom(name + "()" + over + ")", Simple.DOUBLE);
      case NTILE ->
          count(arguments.getFirst()) > 0
              ? Sql.atom("ntile(" + count(arguments.getFirst()) + ")" + over + ")", Simple.INT)
              : null;
      case LAG, LEAD -> {
        int distance = arguments.size() == 1 ? 1 : count(arguments.get(1));
        if (distance < 0) {
          yield null;
        }
        ExprPrinter.Merged values =
            exprs.merge(
                arguments.size() == 3
                    ? List.of(arguments.get(0), arguments.get(2))
                    : List.of(arguments.get(0)),
                call.output().type());
        // Spark casts the default to the value's type.
        Sql value = values.values().getFirst();
        String fallback = arguments.size() == 3 ? ", " + values.values().get(1).text() : "";
        yield value.equals(Literals.NULL)
            ? null
            : Sql.atom(
                name
                    + "("
                    + value.cast(values.type()).text()
                    + ", "
                    + distance
                    + fallback
                    + ")"
                    + over
                    + ")",
                values.type());
      }
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> {
        if (frame == null || (arguments.size() == 2 && count(arguments.get(1)) <= 0)) {
          yield null;
        }
        Sql value = exprs.print(arguments.getFirst());
        yield Sql.atom(
            name
                + "("
                + value.text()
                + (arguments.size() == 2 ? ", " + count(arguments.get(1)) : "")
                + ")"
                + over
                + frame
                + ")",
            value.type());
      }
      case AGGREGATE -> {
        if (frame == null || call.filter() != null) {
          yield null;
        }
        Sql value =
            Aggregates.call(exprs, requireNonNull(call.aggregate()), arguments, false, List.of());
        yield Sql.atom(value.text() + over + frame + ")", value.type());
      }
    };
  }

  /** The value of a constant from zero to the largest INT, or else -1. */
  static int count(@Nullable Expr expr) {
    if (expr instanceof Expr.Call call
        && call.function().intrinsic() == ScalarFunction.Intrinsic.IDENTITY) {
      return count(call.arguments().getFirst());
    }
    return expr instanceof Expr.Constant(Long value, _) && value >= 0 && value <= Integer.MAX_VALUE
        ? value.intValue()
        : -1;
  }

  private static @Nullable String frame(Frame frame) {
    if (frame.unit() == WindowCall.Unit.GROUPS
        || frame.exclusion() != WindowCall.Exclusion.NO_OTHERS) {
      return null;
    }
    for (Bound bound : List.of(frame.start(), frame.end())) {
      if (WindowShape.hasOffset(bound.edge())
          && (frame.unit() == WindowCall.Unit.RANGE || count(bound.offset()) < 0)) {
        return null;
      }
    }
    // Spark rejects a frame that is always empty.
    return position(frame.start()) > position(frame.end())
        ? null
        : " " + frame.unit() + " BETWEEN " + bound(frame.start()) + " AND " + bound(frame.end());
  }

  private static long position(Bound bound) {
    return switch (bound.edge()) {
      case UNBOUNDED_PRECEDING -> Long.MIN_VALUE;
      case PRECEDING -> -count(bound.offset());
      case CURRENT_ROW -> 0;
      case FOLLOWING -> count(bound.offset());
      case UNBOUNDED_FOLLOWING -> Long.MAX_VALUE;
    };
  }

  private static String bound(Bound bound) {
    Edge edge = bound.edge();
    return WindowShape.hasOffset(edge)
        ? count(bound.offset()) + " " + edge
        : edge.name().replace('_', ' ');
  }

  private static Sql packed(ExprPrinter exprs, WindowShape.Call call) {
    exprs.context().use(Rule.PACK_WINDOW);
    AggregateFunction aggregate = call.function().aggregate();
    SqlType type = call.function().output().type();
    List<Sql> arguments = exprs.print(call.operands());
    arguments.addFirst(
        aggregate == null
            ? PackCalls.word(TypeLabel.of(type))
            : new PackCalls(exprs.context()).signature(aggregate));
    arguments.addFirst(PackCalls.word(call.shape().text()));
    return Sql.call("pg_window", arguments, SparkType.computed(type));
  }
}
