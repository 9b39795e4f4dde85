package turntable.proxy.drift;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.Ties;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.SqlType;

/**
 * Makes a near twin of a statement that has one right answer on any tables, and a small one. Its
 * rows' text breaks all ties, floats are added in that order, and its series and recursions are
 * short.
 */
final class Settled {
  private static final int SERIES_STEPS = 3;

  private Settled() {}

  static BoundStatement in(BoundStatement statement) {
    return statement.with(
        statement.program().map(query -> settle(inOneSpelling(MadeUpDraws.in(query)))),
        statement.parameters());
  }

  private static Plan inOneSpelling(Plan query) {
    return new Spellings(query).changeValues() ? SpellingChoices.settled(query) : query;
  }

  private static Plan settle(Plan written) {
    Plan node =
        Plans.mapExpressions(Plans.mapChildren(written, Settled::settle), Settled::inSubqueries);
    return switch (node) {
      case Plan.Sort(var input, var keys) -> new Plan.Sort(input, total(keys, input));
      case Plan.Limit(var input, var count, var offset, _) ->
          new Plan.Limit(sorted(input), count, offset, List.of());
      case Plan.DistinctOn(var input, var keys) -> new Plan.DistinctOn(sorted(input), keys);
      case Plan.Aggregate(var input, var keys, var sets, var calls, var groupingId) ->
          new Plan.Aggregate(
              input,
              keys,
              sets,
              calls.stream().map(call -> ordered(call, input)).toList(),
              groupingId);
      case Plan.Window(var input, var partition, var order, var calls) ->
          new Plan.Window(
              input,
              partition,
              total(order, input),
              calls.stream().map(Settled::withoutRange).toList());
      case Plan.FunctionScan scan when scan.function().name().equals("generate_series") ->
          shortened(scan);
      case Plan.Recursive recursive -> oneRound(recursive);
      default -> node;
    };
  }

  private static Expr inSubqueries(Expr expr) {
    return Exprs.mapSubquery(Exprs.mapChildren(expr, Settled::inSubqueries), Settled::settle);
  }

  private static Plan sorted(Plan rows) {
    return TieStops.isSorted(rows) ? rows : new Plan.Sort(rows, total(List.of(), rows));
  }

  /** Rows that still tie on these keys cannot be told apart. */
  private static List<SortKey> total(List<SortKey> keys, Plan rows) {
    List<Expr> arguments = new ArrayList<>(Exprs.references(rows.output()));
    arguments.addFirst(new Expr.Constant("%L,".repeat(arguments.size()), SqlType.TEXT));
    return Stream.concat(
            keys.stream(), Stream.of(new SortKey(Calls.call("format", arguments), false, false)))
        .toList();
  }

  /** DISTINCT sorts the values itself. */
  private static AggregateCall ordered(AggregateCall call, Plan rows) {
    return call.distinct()
            || !(Ties.dependsOnOrder(call.function()) || Ties.rounds(call.function()))
        ? call
        : new AggregateCall(
            call.output(),
            call.function(),
            call.arguments(),
            false,
            call.filter(),
            total(call.order(), rows));
  }

  /** A frame that is measured in the key's values allows no second key. */
  private static WindowCall withoutRange(WindowCall call) {
    return call.frame().start().limit() == null && call.frame().end().limit() == null
        ? call
        : new WindowCall(
            call.output(),
            call.kind(),
            call.aggregate(),
            call.arguments(),
            call.filter(),
            TieStops.PEERS);
  }

  private static Plan oneRound(Plan.Recursive recursive) {
    List<Expr> values = Exprs.references(recursive.step().output());
    return new Plan.With(
        recursive.id(),
        recursive.seed(),
        new Plan.Project(
            recursive.step(),
            IntStream.range(0, values.size())
                .mapToObj(i -> new Plan.Assignment(recursive.output().get(i), values.get(i)))
                .toList()));
  }

  /** A subquery cannot be planned twice, so a series that has one stays as it is. */
  private static Plan shortened(Plan.FunctionScan series) {
    List<Expr> arguments = new ArrayList<>(series.arguments());
    Expr stop = arguments.getFirst();
    Expr step = arguments.size() > 2 ? arguments.get(2) : Calls.cast(Calls.integer(1), stop.type());
    if (Stream.of(stop, step).anyMatch(it -> Exprs.any(it, part -> Exprs.subquery(part) != null))) {
      return series;
    }
    for (int i = 0; i < SERIES_STEPS; i++) {
      stop = Calls.operator("+", stop, step);
    }
    arguments.set(1, stop);
    return new Plan.FunctionScan(
        series.function(), arguments, series.ordinality(), series.output());
  }
}
