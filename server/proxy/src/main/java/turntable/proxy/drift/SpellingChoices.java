package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction;
import turntable.sql.pack.FixedZone;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** Passes the values among whose {@link Spellings} a query chooses through a function. */
final class SpellingChoices {
  private final Spellings spellings;

  /** Makes the function for the values of one choice. */
  private final Function<SqlType, UnaryOperator<Expr>> passes;

  private int lastId;

  private SpellingChoices(Plan query, Function<SqlType, UnaryOperator<Expr>> passes) {
    this.spellings = new Spellings(query);
    this.passes = passes;
    Plans.forEach(
        query, node -> node.output().forEach(column -> lastId = Math.max(lastId, column.id())));
  }

  /**
   * The query, but cancelled where it meets two spellings of one value. It remembers what it has
   * seen, so it serves for one run.
   */
  static Plan stopping(Plan query) {
    return new SpellingChoices(query, SpellingChoices::stop).in(query);
  }

  /** A near twin that gives equal numbers and intervals one spelling before it chooses. */
  static Plan settled(Plan query) {
    return new SpellingChoices(query, type -> value -> Calls.cast(plainest(value), type)).in(query);
  }

  private static Expr plainest(Expr value) {
    SqlType type = value.type().unmodified();
    if (type.array()) {
      return value;
    }
    return switch (type.kind()) {
      case INTERVAL -> Calls.call("justify_interval", List.of(value));
      case NUMERIC -> Calls.call("trim_scale", List.of(value));
      case FLOAT4, FLOAT8 -> Calls.operator("+", value, new Expr.Constant(0.0, type));
      default -> value;
    };
  }

  private Plan in(Plan written) {
    Plan node = Plans.mapExpressions(Plans.mapChildren(written, this::in), this::inSubqueries);
    return switch (node) {
      case Plan.Aggregate(var input, var keys, var sets, var calls, var groupingId) ->
          new Plan.Aggregate(
              input,
              keys.stream()
                  .map(key -> new Plan.Assignment(key.column(), passed(key.value())))
                  .toList(),
              sets,
              calls.stream().map(this::passed).toList(),
              groupingId);
      case Plan.Window(var input, var partition, var order, var calls) ->
          new Plan.Window(input, partition, order, calls.stream().map(this::passed).toList());
      case Plan.SetOperation set when !set.all() || set.kind() != Plan.SetKind.UNION ->
          bothSides(set);
      case Plan.Recursive recursive when !recursive.all() -> bothSides(recursive);
      default -> node;
    };
  }

  private Expr inSubqueries(Expr expr) {
    return Exprs.mapSubquery(Exprs.mapChildren(expr, this::inSubqueries), this::in);
  }

  private AggregateCall passed(AggregateCall call) {
    return Spellings.picks(call.function(), call.distinct() || !call.order().isEmpty())
        ? new AggregateCall(
            call.output(),
            call.function(),
            Exprs.map(call.arguments(), this::passed),
            call.distinct(),
            call.filter(),
            call.order())
        : call;
  }

  private WindowCall passed(WindowCall call) {
    return call.aggregate() != null && Spellings.picks(call.aggregate(), false)
        ? new WindowCall(
            call.output(),
            call.kind(),
            call.aggregate(),
            Exprs.map(call.arguments(), this::passed),
            call.filter(),
            call.frame())
        : call;
  }

  private Plan bothSides(Plan node) {
    List<UnaryOperator<Expr>> columns =
        Exprs.references(node.output()).stream().map(this::passFor).toList();
    return Plans.mapChildren(
        node,
        side -> {
          List<Plan.Assignment> made = new ArrayList<>();
          for (Column column : side.output()) {
            made.add(
                new Plan.Assignment(
                    new Column(++lastId, column.name(), column.type()),
                    columns.get(made.size()).apply(new Expr.Reference(column))));
          }
          return new Plan.Project(side, made);
        });
  }

  private Expr passed(Expr value) {
    return passFor(value).apply(value);
  }

  private UnaryOperator<Expr> passFor(Expr value) {
    return spellings.vary(value) ? passes.apply(value.type()) : UnaryOperator.identity();
  }

  private static UnaryOperator<Expr> stop(SqlType type) {
    ScalarFunction stop =
        new ScalarFunction(
            "one_spelling",
            List.of(type),
            type,
            // So that the planner neither moves nor drops it.
            ScalarFunction.Volatility.VOLATILE,
            true,
            ScalarFunction.Intrinsic.NONE,
            new FirstSeen(Types.codec(type)));
    return value -> new Expr.Call(stop, List.of(value));
  }

  private static final class FirstSeen implements ScalarFunction.Body {
    private final TypeCodec codec;
    private final Map<Object, String> seen;

    FirstSeen(TypeCodec codec) {
      this.codec = codec;
      seen = new TreeMap<>(codec::compare);
    }

    @Override
    public synchronized Object apply(@Nullable Object[] arguments, Environment environment) {
      Object value = requireNonNull(arguments[0]);
      String text = codec.toText(value, FixedZone.UTC);
      if (!seen.computeIfAbsent(value, _ -> text).equals(text)) {
        throw new SqlException(SqlState.QUERY_CANCELED, "a value has several right spellings");
      }
      return value;
    }
  }
}
