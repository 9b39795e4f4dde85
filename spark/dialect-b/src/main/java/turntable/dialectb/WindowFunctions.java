package turntable.dialectb;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.function.AggregateFunction;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.pack.WindowShape;
import turntable.sql.plan.Expr;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;
import turntable.sql.plan.WindowCall.Edge;
import turntable.sql.plan.WindowCall.Frame;
import turntable.sql.plan.WindowCall.Kind;

/** Binds Spark's window functions, and the pack's. */
record WindowFunctions(TermBinder terms) {
  private static final Frame DEFAULT_FRAME =
      new Frame(
          WindowCall.Unit.RANGE,
          new WindowCall.Bound(Edge.UNBOUNDED_PRECEDING, null, null),
          new WindowCall.Bound(Edge.CURRENT_ROW, null, null),
          WindowCall.Exclusion.NO_OTHERS);
  private static final Term.Over IN_INPUT_ORDER = new Term.Over(List.of(), List.of(), null);

  record Bound(WindowShape.Call call, SparkType type) {}

  static boolean isWindow(Term.Apply call) {
    return call.over() != null
        || call.name().equals("pg_window")
        || call.name().equals("monotonically_increasing_id");
  }

  Bound bind(Term.Apply call) {
    if (call.distinct() || call.filter() != null) {
      throw SqlException.unsupported("DISTINCT or FILTER in a window on engine B");
    }
    List<Typed> arguments = terms.bind(call.arguments());
    Term.Over over = call.over();
    if (over == null) {
      return call.name().equals("pg_window")
          ? Pack.window(arguments, terms.compilation())
          : make(IN_INPUT_ORDER, Kind.ROW_NUMBER, null, List.of(), Simple.BIGINT);
    }
    if (Aggregates.NAMES.contains(call.name())) {
      Aggregates.Bound aggregate = Aggregates.bind(call.name(), arguments);
      if (!aggregate.order().isEmpty()) {
        throw SqlException.unsupported("an ordered aggregate in a window on engine B");
      }
      return make(
          over, Kind.AGGREGATE, aggregate.function(), aggregate.arguments(), aggregate.type());
    }
    Kind kind =
        Stream.of(Kind.values())
            .filter(each -> each != Kind.AGGREGATE && each.name().equalsIgnoreCase(call.name()))
            .findFirst()
            .orElseThrow(() -> Coercions.unknownFunction(call.name(), arguments));
    if (over.order().isEmpty()) {
      throw Coercions.mismatch(call.name() + " needs an ordered window");
    }
    List<Expr> exprs = new ArrayList<>(Typed.exprs(arguments));
    if (exprs.size() == 3) {
      exprs.set(2, Coercions.widen(arguments.get(2), arguments.getFirst().type()).expr());
    }
    return make(
        over,
        kind,
        null,
        exprs,
        switch (kind) {
          case ROW_NUMBER, RANK, DENSE_RANK, NTILE -> Simple.INT;
          case PERCENT_RANK, CUME_DIST -> Simple.DOUBLE;
          default -> arguments.getFirst().type();
        });
  }

  private Bound make(
      Term.Over over,
      Kind kind,
      @Nullable AggregateFunction aggregate,
      List<Expr> arguments,
      SparkType type) {
    List<SortKey> order =
        over.order().stream()
            .filter(key -> !(key.value() instanceof Term.Literal))
            .map(key ->
                new SortKey(terms.bind(key.value()).expr(), key.descending(), key.nullsFirst()))
            .toList();
    WindowCall call =
        new WindowCall(
            terms.compilation().newColumn(type.inMemory()),
            kind,
            aggregate,
            arguments,
            null,
            Objects.requireNonNullElse(over.frame(), DEFAULT_FRAME));
    return new Bound(
        new WindowShape.Call(Typed.exprs(terms.bind(over.partition())), order, call), type);
  }
}
