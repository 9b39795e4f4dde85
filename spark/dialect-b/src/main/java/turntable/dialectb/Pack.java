package turntable.dialectb;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.function.TableFunction;
import turntable.sql.pack.Directions;
import turntable.sql.pack.FixedZone;
import turntable.sql.pack.RowCount;
import turntable.sql.pack.Signature;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.pack.TypeLabel;
import turntable.sql.pack.WindowShape;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * The {@code pg_*} pack. Its first argument is a literal that names a PostgreSQL function or type.
 * The stand-in keeps packed values decoded, so a call costs what it does on engine A.
 */
final class Pack {
  private record ZonedBody(ScalarFunction.Body body, ZoneId zone)
      implements ScalarFunction.LongBody {
    @Override
    public @Nullable LongUnaryOperator over(
        int varying, @Nullable Object[] arguments, Environment environment) {
      return body instanceof ScalarFunction.LongBody fast
          ? fast.over(varying, arguments, new FixedZone(environment, zone))
          : null;
    }

    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
      return body.apply(arguments, new FixedZone(environment, zone));
    }
  }

  private record ZonedAccumulator(Accumulator inner, ZoneId zone) implements Accumulator {
    @Override
    public void add(@Nullable Object[] arguments, Environment environment) {
      inner.add(arguments, new FixedZone(environment, zone));
    }

    @Override
    public @Nullable Object result(Environment environment) {
      return inner.result(new FixedZone(environment, zone));
    }
  }

  private Pack() {}

  static Typed scalar(String name, List<Typed> arguments) {
    return switch (name) {
      case "pg_call", "pg_volatile" ->
          call(Signature.parse(arguments.getFirst().text()), rest(arguments, 1));
      case "pg_value" -> value(TypeLabel.parse(arguments.getFirst().text()), arguments.get(1));
      case "pg_as" -> carryAs(TypeLabel.parse(arguments.getFirst().text()), arguments.get(1));
      case "pg_any", "pg_all" ->
          Typed.condition(
              new Expr.CompareArray(
                  Expr.Comparison.valueOf(arguments.getFirst().text()),
                  name.equals("pg_all"),
                  arguments.get(1).expr(),
                  arguments.get(2).expr()));
      case "pg_limit", "pg_offset" ->
          count(name, arguments, Simple.INT, RowCount.ofFunction(name)::toInt);
      case "pg_long_limit", "pg_long_offset" ->
          count(name, arguments, Simple.BIGINT, RowCount.ofFunction(name)::toLong);
      default -> throw Coercions.unknownFunction(name, arguments);
    };
  }

  private static List<Expr> rest(List<Typed> arguments, int from) {
    return Typed.exprs(arguments.subList(from, arguments.size()));
  }

  private static Typed call(Signature signature, List<Expr> arguments) {
    ScalarFunction function = signature.scalar();
    if (!signature.zone().equals(ZoneOffset.UTC)) {
      function =
          new ScalarFunction(
              function.name(),
              function.parameters(),
              function.result(),
              function.volatility(),
              function.strict(),
              function.intrinsic(),
              new ZonedBody(function.body(), signature.zone()));
    }
    return new Typed(new Expr.Call(function, arguments), SparkType.computed(function.result()));
  }

  private static Typed value(SqlType type, Typed text) {
    return new Typed(
        new Expr.Constant(
            text.type() == Simple.VOID
                ? null
                : Types.codec(type).fromText(text.text(), FixedZone.UTC),
            type),
        SparkType.computed(type));
  }

  private static Typed carryAs(SqlType type, Typed value) {
    SparkType carrier = SparkType.computed(type);
    return value.type() instanceof SparkType.Decimal
        ? new Typed(value.expr(), carrier)
        : Calls.strict("pg_as", List.of(value.expr()), carrier, Intrinsic.IDENTITY, a -> a[0]);
  }

  private static Typed count(
      String name, List<Typed> arguments, Simple type, ToLongFunction<@Nullable Object> count) {
    return Calls.of(
        name,
        Typed.exprs(arguments),
        type,
        false,
        Intrinsic.NONE,
        (values, _) -> count.applyAsLong(values[0]));
  }

  /** An ordered call has the directions as its second argument, and the sort keys last. */
  static Aggregates.Bound aggregate(boolean ordered, List<Typed> arguments) {
    AggregateFunction function = aggregate(Signature.parse(arguments.getFirst().text()));
    String directions = ordered ? arguments.get(1).text() : "";
    List<Expr> operands = rest(arguments, ordered ? 2 : 1);
    int keys = operands.size() - Directions.count(directions);
    return new Aggregates.Bound(
        function,
        operands.subList(0, keys),
        Directions.apply(directions, operands.subList(keys, operands.size())),
        SparkType.computed(function.result()));
  }

  private static AggregateFunction aggregate(Signature signature) {
    AggregateFunction function = signature.aggregate();
    return signature.zone().equals(ZoneOffset.UTC)
        ? function
        : new AggregateFunction(
            function.name(),
            function.parameters(),
            function.result(),
            function.intrinsic(),
            () -> new ZonedAccumulator(function.accumulator().get(), signature.zone()));
  }

  /** The second argument is the aggregate's signature, or any other function's result type. */
  static WindowFunctions.Bound window(List<Typed> arguments, Compilation compilation) {
    WindowShape shape = WindowShape.parse(arguments.getFirst().text());
    AggregateFunction aggregate =
        shape.kind() == WindowCall.Kind.AGGREGATE
            ? aggregate(Signature.parse(arguments.get(1).text()))
            : null;
    SqlType type =
        aggregate != null ? aggregate.result() : TypeLabel.parse(arguments.get(1).text());
    return new WindowFunctions.Bound(
        shape.assemble(rest(arguments, 2), aggregate, compilation.newColumn(type)),
        SparkType.computed(type));
  }

  static Rows rows(String name, List<Typed> arguments, Compilation compilation) {
    boolean numbered = name.equals("pg_numbered_rows");
    if (!numbered && !name.equals("pg_rows")) {
      throw Coercions.unknownFunction(name, arguments);
    }
    Signature signature = Signature.parse(arguments.getFirst().text());
    TableFunction own = signature.table();
    TableFunction function =
        new TableFunction(
            own.name(),
            own.parameters(),
            own.columnNames(),
            own.columnTypes(),
            (values, environment) ->
                own.body().rows(values, new FixedZone(environment, signature.zone())));
    List<SparkType> types =
        Stream.concat(
                function.columnTypes().stream(),
                numbered ? Stream.of(SqlType.INT8) : Stream.empty())
            .map(SparkType::computed)
            .toList();
    return Rows.of(
        new Plan.FunctionScan(
            function, rest(arguments, 1), numbered, compilation.newColumns(types)),
        IntStream.range(0, types.size()).mapToObj(i -> "c" + i).toList(),
        types);
  }
}
