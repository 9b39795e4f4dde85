package turntable.spark;

import static turntable.spark.SparkValues.seq;

import java.io.Serializable;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Ascending$;
import org.apache.spark.sql.catalyst.expressions.Collate;
import org.apache.spark.sql.catalyst.expressions.Descending$;
import org.apache.spark.sql.catalyst.expressions.ElementAt;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NullsFirst$;
import org.apache.spark.sql.catalyst.expressions.NullsLast$;
import org.apache.spark.sql.catalyst.expressions.ResolvedCollation;
import org.apache.spark.sql.catalyst.expressions.RowFrame$;
import org.apache.spark.sql.catalyst.expressions.RowNumber;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.expressions.SpecifiedWindowFrame;
import org.apache.spark.sql.catalyst.expressions.UnboundedFollowing$;
import org.apache.spark.sql.catalyst.expressions.UnboundedPreceding$;
import org.apache.spark.sql.catalyst.expressions.UnspecifiedFrame$;
import org.apache.spark.sql.catalyst.expressions.WindowExpression;
import org.apache.spark.sql.catalyst.expressions.WindowSpecDefinition;
import org.apache.spark.sql.catalyst.expressions.aggregate.V2Aggregator;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.StringType;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import turntable.sql.pack.Directions;
import turntable.sql.pack.RowCount;
import turntable.sql.pack.Signature;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.TypeLabel;
import turntable.sql.pack.WindowShape;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Constant;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/** Installs the pack in a Spark session. */
public final class SparkPack {
  /** Each function, and how many literals come before its operands. */
  private static final Map<String, Integer> FUNCTIONS =
      Map.ofEntries(
          Map.entry("pg_call", 1),
          Map.entry("pg_volatile", 1),
          Map.entry("pg_value", 1),
          Map.entry("pg_as", 1),
          Map.entry("pg_any", 1),
          Map.entry("pg_all", 1),
          Map.entry("pg_limit", 0),
          Map.entry("pg_offset", 0),
          Map.entry("pg_long_limit", 0),
          Map.entry("pg_long_offset", 0),
          Map.entry("pg_rows", 1),
          Map.entry("pg_numbered_rows", 1),
          Map.entry("pg_agg", 1),
          Map.entry("pg_ordered_agg", 2),
          Map.entry("pg_window", 2));

  /**
   * What the pack's functions may ask of their statement. It travels with them to Spark's
   * executors.
   */
  public interface Surroundings extends Environment, Serializable {
    @Override
    default ZoneId timeZone() {
      return ZoneOffset.UTC;
    }

    GatheredRows gatheredRows();
  }

  /** An environment without sequences. */
  public record Clock(long transactionTime, long statementTime) implements Environment {
    @Override
    public ZoneId timeZone() {
      return ZoneOffset.UTC;
    }
  }

  private final String name;
  private final List<String> literals;
  private final List<Expression> operands;
  private final Bodies bodies;

  private SparkPack(String name, List<Expression> arguments, int literalCount, Bodies bodies) {
    this.name = name;
    this.bodies = bodies;
    literals =
        arguments.subList(0, literalCount).stream()
            .map(literal -> literal.eval(null).toString())
            .toList();
    operands = arguments.subList(literalCount, arguments.size());
  }

  /** {@code statement} is asked whenever a query is analysed. */
  public static void install(SparkSession session, Supplier<Surroundings> statement) {
    FUNCTIONS.forEach((name, literalCount) ->
        session
            .sessionState()
            .functionRegistry()
            .createOrReplaceTempFunction(
                name,
                arguments ->
                    new SparkPack(
                            name,
                            CollectionConverters.asJava(arguments),
                            literalCount,
                            new Bodies(statement.get()))
                        .build(),
                "java_udf"));
  }

  /** The lambdas travel to the executors, so they capture only local variables. */
  private Expression build() {
    Bodies body = bodies;
    String first = literals.isEmpty() ? "" : literals.getFirst();
    return switch (name) {
      case "pg_call", "pg_volatile" ->
          scalar(carrier(Signature.parse(first).result()), () -> body.call(Signature.parse(first)));
      case "pg_value" ->
          scalar(
              carrier(TypeLabel.parse(first)),
              () -> values -> body.parse(TypeLabel.parse(first), values.getFirst()));
      case "pg_as" ->
          scalar(
              carrier(TypeLabel.parse(first)),
              () -> values -> Bodies.toSpark(values.getFirst().value(), TypeLabel.parse(first)));
      case "pg_any", "pg_all" -> {
        boolean all = name.equals("pg_all");
        yield scalar(
            DataTypes.BooleanType,
            () ->
                values ->
                    body.compare(
                        Expr.Comparison.valueOf(first), all, values.getFirst(), values.getLast()));
      }
      case "pg_limit", "pg_offset" -> {
        RowCount count = RowCount.ofFunction(name);
        yield scalar(DataTypes.IntegerType, () -> values -> count.toInt(values.getFirst().value()));
      }
      case "pg_long_limit", "pg_long_offset" -> {
        RowCount count = RowCount.ofFunction(name);
        yield scalar(DataTypes.LongType, () -> values -> count.toLong(values.getFirst().value()));
      }
      case "pg_rows", "pg_numbered_rows" -> {
        boolean numbered = name.equals("pg_numbered_rows");
        List<SparkType> types =
            Stream.concat(
                    Signature.parse(first).table().columnTypes().stream(),
                    numbered ? Stream.of(SqlType.INT8) : Stream.empty())
                .map(SparkType::computed)
                .toList();
        yield scalar(
            DataTypes.createArrayType(SparkValues.struct(i -> "c" + i, types)),
            () -> values -> body.rows(Signature.parse(first), numbered, values));
      }
      case "pg_window" -> window();
      default -> {
        String directions = literals.size() > 1 ? literals.getLast() : "";
        if (directions.isEmpty() && SummaryAggregate.canCompute(Signature.parse(first))) {
          DataType type = carrier(Signature.parse(first).result());
          yield new V2Aggregator<>(
              new SummaryAggregate(first, type, operandTypes(), body.statement()),
              seq(operands),
              0,
              0);
        }
        yield gathering(
            carrier(Signature.parse(first).result()),
            () -> rows -> body.aggregate(Signature.parse(first), directions, rows));
      }
    };
  }

  /** Computes a whole partition at once, and lets each row pick its own result. */
  private Expression window() {
    Bodies body = bodies;
    String shapeText = literals.getFirst();
    String function = literals.getLast();
    WindowShape shape = WindowShape.parse(shapeText);
    boolean aggregates = shape.kind() == WindowCall.Kind.AGGREGATE;
    String type = aggregates ? TypeLabel.of(Signature.parse(function).result()) : function;
    V2Aggregator<?, ?> results =
        gathering(
            DataTypes.createArrayType(carrier(TypeLabel.parse(type))),
            () ->
                rows ->
                    body.window(
                        WindowShape.parse(shapeText),
                        aggregates ? Signature.parse(function) : null,
                        TypeLabel.parse(type),
                        rows));
    List<SortOrder> order = new ArrayList<>();
    for (SortKey key :
        Directions.apply(
            shape.directions(),
            Collections.nCopies(Directions.count(shape.directions()), Exprs.TRUE))) {
      order.add(
          sortOrder(
              operands.get(shape.partitionKeys() + order.size()),
              key.descending(),
              key.nullsFirst()));
    }
    if (order.isEmpty()) {
      order.add(sortOrder(Literal.TrueLiteral(), false, true));
    }
    Seq<Expression> partition = seq(operands.subList(0, shape.partitionKeys()));
    SpecifiedWindowFrame whole =
        new SpecifiedWindowFrame(
            RowFrame$.MODULE$, UnboundedPreceding$.MODULE$, UnboundedFollowing$.MODULE$);
    return new ElementAt(
        new WindowExpression(
            results.toAggregateExpression(),
            new WindowSpecDefinition(partition, seq(order), whole)),
        new WindowExpression(
            new RowNumber(),
            new WindowSpecDefinition(partition, seq(order), UnspecifiedFrame$.MODULE$)));
  }

  /** Whether it has an aggregate that makes a list with no order of its own, or adds up floats. */
  public static boolean dependsOnOrder(Expression value) {
    return value.exists(node ->
        node instanceof V2Aggregator<?, ?> call
            && (call.aggrFunc().name().startsWith("pg_agg") || addsFloats(call)));
  }

  /** Whether it is one of the pack's counts, its only aggregates that have a value for no rows. */
  public static boolean isCount(Expression node) {
    return node instanceof V2Aggregator<?, ?> call
        && call.aggrFunc() instanceof SummaryAggregate summary
        && Signature.parse(summary.name()).name().endsWith("count");
  }

  public static boolean addsFloats(Expression node) {
    return node instanceof V2Aggregator<?, ?>
        && node.children()
            .exists(operand ->
                operand.dataType() instanceof DoubleType
                    || operand.dataType() instanceof FloatType);
  }

  public static SortOrder sortOrder(Expression key, boolean descending, boolean nullsFirst) {
    return new SortOrder(
        key,
        descending ? Descending$.MODULE$ : Ascending$.MODULE$,
        nullsFirst ? NullsFirst$.MODULE$ : NullsLast$.MODULE$,
        seq(List.of()));
  }

  private Expression scalar(DataType type, Routine.Start<List<Constant>> start) {
    Expression call =
        new PackScalar(
            new Routine<>(name + literals, type, !name.equals("pg_volatile"), start),
            seq(operands));
    // Spark would otherwise derive the result's collation from the operands.
    return type instanceof StringType text
        ? new Collate(
            call, new ResolvedCollation(text.collationId() == 0 ? "UTF8_BINARY" : "UTF8_LCASE"))
        : call;
  }

  private V2Aggregator<?, ?> gathering(DataType type, Routine.Start<List<List<Constant>>> start) {
    return new V2Aggregator<>(
        new GatheringAggregate(
            new Routine<>(name + literals, type, true, start), operandTypes(), bodies.statement()),
        seq(operands),
        0,
        0);
  }

  private List<DataType> operandTypes() {
    return operands.stream().map(Expression::dataType).toList();
  }

  private static DataType carrier(SqlType type) {
    return SparkValues.dataType(SparkType.computed(type));
  }
}
