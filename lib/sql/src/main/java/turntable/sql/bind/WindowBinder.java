package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;
import turntable.sql.plan.WindowCall.Edge;
import turntable.sql.plan.WindowCall.Kind;
import turntable.sql.plan.WindowCall.Unit;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.WindowSpec;
import turntable.sql.type.SqlType;

/**
 * Window function calls. Each is left with its query level, and stands in its expression as a
 * column.
 */
final class WindowBinder {
  private static final Map<String, Kind> KINDS =
      Stream.of(Kind.values())
          .filter(kind -> kind != Kind.AGGREGATE)
          .collect(
              Collectors.toUnmodifiableMap(
                  kind -> kind.name().toLowerCase(Locale.ROOT), kind -> kind));
  private static final WindowSpec.Frame DEFAULT_FRAME =
      new WindowSpec.Frame(
          Unit.RANGE,
          new WindowSpec.Bound(Edge.UNBOUNDED_PRECEDING, null),
          new WindowSpec.Bound(Edge.CURRENT_ROW, null),
          WindowCall.Exclusion.NO_OTHERS);

  private record Resolved(
      Kind kind, @Nullable AggregateFunction aggregate, List<Expr> arguments, SqlType result) {}

  private WindowBinder() {}

  static boolean isWindowFunction(String name) {
    return KINDS.containsKey(name);
  }

  /** Takes in the WINDOW clause, where each definition may build on an earlier one. */
  static void define(List<Query.NamedWindow> windows, Scope scope) {
    for (Query.NamedWindow window : windows) {
      if (scope.block().namedWindows.put(window.name(), complete(window.spec(), scope.block()))
          != null) {
        throw error("window \"" + window.name() + "\" is already defined")
            .at(window.spec().position());
      }
      scope.binding().slots().note(_ -> nameColumns(window.spec(), scope));
    }
  }

  /** A view needs what a window names, even if no function uses that window. */
  private static void nameColumns(WindowSpec spec, Scope scope) {
    Scope inner = scope.in(Clause.WINDOW);
    inner.bind(spec.partition());
    spec.order().forEach(key -> inner.bind(key.value()));
  }

  static Expr function(String name, FunctionCall call, Scope scope) {
    if (call.withinGroup()) {
      return HypotheticalRanks.bind(name, call, scope);
    }
    Resolved resolved =
        resolve(
            name, requireNonNull(KINDS.get(name)), scope.bind(call.arguments()), scope.binding());
    if (call.over() == null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
    }
    if (call.filter() != null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "FILTER is not implemented for non-aggregate window functions");
    }
    return add(resolved, call, scope);
  }

  static Expr aggregate(String name, Functions.Kind kind, FunctionCall call, Scope scope) {
    if (kind == Functions.Kind.ORDERED_SET) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "OVER is not supported for ordered-set aggregate " + name);
    }
    List<Expr> arguments = scope.bind(call.arguments());
    AggregateFunction function = AggregateBinder.plain(name, call, arguments, scope.binding());
    return add(
        new Resolved(
            Kind.AGGREGATE,
            function,
            Coercions.arguments(scope.binding(), arguments, function.parameters()),
            function.result()),
        call,
        scope);
  }

  private static Resolved resolve(String name, Kind kind, List<Expr> arguments, Binding binding) {
    List<SqlType> given = Coercions.types(arguments);
    SqlType value = given.isEmpty() ? SqlType.UNKNOWN : given.getFirst().ownUnmodified();
    if (given.size() == 3) {
      value = commonOrUnknown(value, given.getLast());
    }
    List<SqlType> parameters =
        switch (kind) {
          case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST, AGGREGATE -> List.of();
          case NTILE -> List.of(SqlType.INT4);
          case FIRST_VALUE, LAST_VALUE -> List.of(value);
          case NTH_VALUE -> List.of(value, SqlType.INT4);
          case LAG, LEAD ->
              List.of(value, SqlType.INT4, value).subList(0, Math.clamp(given.size(), 1, 3));
        };
    if (parameters.size() != given.size()
        || IntStream.range(0, given.size())
            .anyMatch(
                i -> Casts.find(given.get(i), parameters.get(i), Casts.Context.IMPLICIT) == null)) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          given.stream()
              .map(Coercions::name)
              .collect(Collectors.joining(", ", "function " + name + "(", ") does not exist")));
    }
    if (parameters.contains(SqlType.UNKNOWN)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "could not determine polymorphic type because input has type unknown");
    }
    SqlType result =
        !parameters.isEmpty()
            ? parameters.getFirst()
            : kind == Kind.PERCENT_RANK || kind == Kind.CUME_DIST ? SqlType.FLOAT8 : SqlType.INT8;
    return new Resolved(
        kind,
        null,
        IntStream.range(0, given.size())
            .mapToObj(i -> Coercions.exact(binding, arguments.get(i), parameters.get(i)))
            .toList(),
        result);
  }

  private static SqlType commonOrUnknown(SqlType first, SqlType second) {
    if (first.equals(SqlType.UNKNOWN) != second.equals(SqlType.UNKNOWN)) {
      return (first.equals(SqlType.UNKNOWN) ? second : first).ownUnmodified();
    }
    try {
      return Casts.commonType(List.of(first, second), "a window function").ownUnmodified();
    } catch (SqlException _) {
      return SqlType.UNKNOWN;
    }
  }

  private static Expr add(Resolved function, FunctionCall call, Scope scope) {
    Block block = scope.block();
    if (call.distinct() || !call.order().isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          (call.distinct() ? "DISTINCT" : "aggregate ORDER BY")
              + " is not implemented for window functions");
    }
    if (scope.clause() != Clause.SELECT) {
      throw scope.clause().forbids("window functions", SqlState.WINDOWING_ERROR, 0);
    }
    if (function.arguments().stream().anyMatch(block::hasWindow)) {
      throw error("window function calls cannot be nested");
    }
    block.rejectSetFunctions(function.arguments(), "window function calls", 0);
    Expr filter = AggregateBinder.filter(call, scope);
    WindowSpec spec = complete(requireNonNull(call.over()), block);
    Scope inner = scope.in(Clause.WINDOW);
    List<Expr> partition =
        spec.partition().stream()
            .map(key -> Coercions.comparable(scope.binding(), key(key, inner), false))
            .toList();
    WindowSpec.Frame written = spec.frame() == null ? DEFAULT_FRAME : spec.frame();
    List<SortKey> order =
        order(
            AggregateBinder.sortKeys(spec.order(), key -> key(key, inner), scope.binding()),
            written,
            scope.binding());
    WindowCall.Frame frame =
        new WindowCall.Frame(
            written.unit(),
            bound(written.start(), written.unit(), order, scope),
            bound(written.end(), written.unit(), order, scope),
            written.exclusion());
    Function<Column, WindowCall> into =
        output ->
            new WindowCall(
                output, function.kind(), function.aggregate(), function.arguments(), filter, frame);
    List<List<Expr>> spellings =
        Stream.concat(partition.stream(), order.stream().map(SortKey::value))
            .filter(_ -> block.hasGroupingSets)
            .map(new KeySpellings(scope)::identity)
            .toList();
    List<WindowCall> calls =
        block.windows.computeIfAbsent(
            new Block.WindowKey(partition, order, spellings), _ -> new ArrayList<>());
    if (!calls.isEmpty()) {
      block.merged.addAll(partition);
      order.forEach(key -> block.merged.add(key.value()));
    }
    for (WindowCall known : calls) {
      if (known.equals(into.apply(known.output()))
          && Stream.concat(function.arguments().stream(), Stream.ofNullable(filter))
              .noneMatch(scope.binding()::isVolatile)) {
        block.merged.addAll(function.arguments());
        return new Expr.Reference(known.output());
      }
    }
    calls.add(into.apply(scope.binding().column(call.name().name(), function.result())));
    return new Expr.Reference(calls.getLast().output());
  }

  /** A volatile key is bound once, since two bindings of a subquery do not come out equal. */
  private static Expr key(Expression written, Scope scope) {
    for (Map.Entry<Expression, Expr> known : scope.block().drawnKeys.entrySet()) {
      if (scope.repeats(written, known.getKey())) {
        return known.getValue();
      }
    }
    Expr key = scope.bind(written);
    if (scope.binding().isVolatile(key)) {
      scope.block().drawnKeys.put(written, key);
    }
    return key;
  }

  /** Copies in what a definition takes from the window that it names. */
  private static WindowSpec complete(WindowSpec spec, Block block) {
    if (spec.base() == null) {
      return spec;
    }
    String window = "window \"" + spec.base() + '"';
    WindowSpec base = block.namedWindows.get(spec.base());
    if (base == null) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, window + " does not exist")
          .at(spec.position());
    }
    if (spec.bare()) {
      return base;
    }
    if (!spec.partition().isEmpty()) {
      throw error("cannot override PARTITION BY clause of " + window);
    }
    if (!spec.order().isEmpty() && !base.order().isEmpty()) {
      throw error("cannot override ORDER BY clause of " + window);
    }
    if (base.frame() != null) {
      throw error("cannot copy " + window + " because it has a frame clause");
    }
    return new WindowSpec(
        null,
        false,
        base.partition(),
        spec.order().isEmpty() ? base.order() : spec.order(),
        spec.frame(),
        spec.position());
  }

  /**
   * Checks the order against the frame. The key is sorted as a type that still holds it once it is
   * moved by an offset.
   */
  private static List<SortKey> order(List<SortKey> order, WindowSpec.Frame frame, Binding binding) {
    if (frame.unit() == Unit.GROUPS && order.isEmpty()) {
      throw error("GROUPS mode requires an ORDER BY clause");
    }
    if (frame.unit() != Unit.RANGE
        || (frame.start().offset() == null && frame.end().offset() == null)) {
      return order;
    }
    if (order.size() != 1) {
      throw error("RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    return Plans.mapKeys(
        order,
        key ->
            key.type().plain().equals(SqlType.DATE)
                ? Coercions.exact(binding, key, SqlType.TIMESTAMP)
                : key.type().plain().equals(SqlType.INT8)
                    ? Coercions.exact(binding, key, SqlType.NUMERIC)
                    : key);
  }

  private static WindowCall.Bound bound(
      WindowSpec.Bound bound, Unit unit, List<SortKey> order, Scope scope) {
    if (bound.offset() == null) {
      return new WindowCall.Bound(bound.edge(), null, null);
    }
    Scope inner = scope.in(Clause.FRAME);
    Expr offset =
        unit == Unit.RANGE
            ? distance(
                order.getFirst().value().type().plain(),
                inner.bind(bound.offset()),
                scope.binding())
            : inner.argument(bound.offset(), SqlType.INT8, unit.name());
    if (scope.block().readsInput(offset)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE, "argument of " + unit + " must not contain variables");
    }
    if (unit != Unit.RANGE) {
      return new WindowCall.Bound(bound.edge(), offset, null);
    }
    SortKey key = order.getFirst();
    if (scope.binding().isVolatile(key.value()) || scope.binding().isVolatile(offset)) {
      throw SqlException.unsupported("a volatile key or offset of RANGE");
    }
    String toward = (bound.edge() == Edge.PRECEDING) == key.descending() ? "+" : "-";
    return new WindowCall.Bound(
        bound.edge(),
        offset,
        ExpressionBinder.operator(
            scope.binding(), toward, List.of(key.value(), addable(offset, scope.binding()))));
  }

  /** A distance that spans all integers of 32 bits is cut, so that adding it cannot overflow. */
  private static Expr addable(Expr distance, Binding binding) {
    long span = 1L << Integer.SIZE;
    return !distance.type().equals(SqlType.INT8)
            || (distance instanceof Expr.Constant(Long steps, var _) && steps <= span)
        ? distance
        : CallBinder.scalar(
            binding, "least", List.of(distance, new Expr.Constant(span, SqlType.INT8)));
  }

  private static Expr distance(SqlType key, Expr offset, Binding binding) {
    SqlType type =
        key.array()
            ? null
            : switch (key.kind()) {
              case INT2, INT4, INT8 -> SqlType.INT8;
              case NUMERIC -> SqlType.NUMERIC;
              case FLOAT4, FLOAT8 -> SqlType.FLOAT8;
              case TIMESTAMP, TIMESTAMPTZ, INTERVAL -> SqlType.INTERVAL;
              default -> null;
            };
    Expr distance =
        type == null ? null : Coercions.attempt(binding, offset, type, Casts.Context.IMPLICIT);
    if (distance != null) {
      return distance;
    }
    throw SqlException.unsupported(
        "RANGE with offset PRECEDING/FOLLOWING for column type "
            + Coercions.name(key)
            + " and offset type "
            + Coercions.name(offset.type()));
  }

  private static SqlException error(String message) {
    return new SqlException(SqlState.WINDOWING_ERROR, message);
  }
}
