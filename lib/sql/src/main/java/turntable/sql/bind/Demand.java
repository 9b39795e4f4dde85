package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Folding;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.type.SqlType;

/**
 * Works out the condition under which a statement asks for the rows of one WITH query. PostgreSQL
 * runs a locking query only then. Where that depends on its plan, the answer here is yes.
 */
final class Demand {
  private final Binding binding;
  private final boolean steady;
  private final IntFunction<List<Plan>> definitions;
  private final Map<Integer, Expr> ofShared = new HashMap<>();

  /**
   * @param definitions gives the queries of each part of the statement, by its id
   * @param steady false if a row may be tested again with newer values, as after a write's wait
   */
  Demand(int wanted, IntFunction<List<Plan>> definitions, boolean steady, Binding binding) {
    this.steady = steady;
    this.binding = binding;
    this.definitions = definitions;
    ofShared.put(wanted, Exprs.TRUE);
  }

  Expr ofAll(List<Plan> queries) {
    return any(queries.stream().map(Folding::prune).map(this::of));
  }

  private Expr of(Plan plan) {
    return switch (plan) {
      case Plan.SharedScan(int id, _) -> {
        Expr known = ofShared.get(id);
        Expr demand = known != null ? known : ofAll(definitions.apply(id));
        ofShared.put(id, demand);
        yield demand;
      }
      case Plan.With(int id, Plan definition, Plan input) -> {
        ofShared.put(id, of(definition));
        Expr demand = of(input);
        yield demand instanceof Expr.Constant
            ? demand
            : new Expr.Exists(new Plan.With(id, definition, rowIf(demand)));
      }
      case Plan.Recursive recursive ->
          of(recursive.step()).equals(Exprs.FALSE) ? of(recursive.seed()) : Exprs.TRUE;
      case Plan.Filter(Plan input, Expr condition) -> ofFilter(input, of(input), condition);
      case Plan.Join(_, Plan left, Plan right, Expr condition, boolean lateral) ->
          any(
              Stream.of(
                  of(left),
                  lateral ? forSomeRow(left, of(right)) : of(right),
                  ofFilter(
                      new Plan.Join(Plan.JoinKind.INNER, left, right, Exprs.TRUE, lateral),
                      Exprs.FALSE,
                      condition)));
      default -> {
        List<Plan> inputs = Plans.children(plan);
        Expr own = any(Plans.expressions(plan).stream().map(this::of));
        boolean once = inputs.isEmpty() || plan instanceof Plan.Limit;
        yield any(
            Stream.concat(
                inputs.stream().map(this::of),
                Stream.of(once ? own : forSomeRow(inputs.getFirst(), own))));
      }
    };
  }

  /** Terms that read no column of the input are tested once, before it starts. */
  private Expr ofFilter(Plan input, Expr ofInput, Expr condition) {
    List<Expr> first = new ArrayList<>();
    List<Expr> others = new ArrayList<>();
    List<Expr> demands = new ArrayList<>();
    for (Expr term : Exprs.conjuncts(condition)) {
      if (!binding.isVolatile(term)
          && Collections.disjoint(Exprs.freeColumns(term), input.output())) {
        first.add(term);
        continue;
      }
      demands.add(of(term));
      if (demands.getLast().equals(Exprs.FALSE) && !binding.isVolatile(term)) {
        others.add(term);
      }
    }
    Expr own = any(demands.stream());
    // A term such as "id = (subquery)" may be an index's bound, which needs no row.
    Expr ofRows =
        own.equals(Exprs.TRUE) ? own : forSomeRow(new Plan.Filter(input, Exprs.and(others)), own);
    return inTurn(
        constantsFirst(first),
        term -> new Expr.Not(is(term, Exprs.TRUE)),
        any(Stream.of(ofInput, ofRows)));
  }

  private Expr of(Expr expr) {
    return switch (expr) {
      case Expr.Case(var branches, Expr otherwise, _) -> {
        Expr rest = of(otherwise);
        for (Expr.When when : branches.reversed()) {
          rest = or(of(when.condition()), choice(when.condition(), of(when.result()), rest));
        }
        yield rest;
      }
      case Expr.Coalesce(var operands, _) ->
          inTurn(operands, value -> new Expr.Not(new Expr.IsNull(value)), Exprs.FALSE);
      case Expr.And(var terms) ->
          inTurn(constantsFirst(terms), term -> is(term, Exprs.FALSE), Exprs.FALSE);
      case Expr.Or(var terms) -> inTurn(constantsFirst(terms), term -> term, Exprs.FALSE);
      default ->
          any(
              Stream.concat(
                  Exprs.children(expr).stream().map(this::of),
                  Stream.ofNullable(Exprs.subquery(expr)).map(this::of)));
    };
  }

  /** The operands are computed until one {@code ends} the search. If none does, {@code last}. */
  private Expr inTurn(List<Expr> operands, UnaryOperator<Expr> ends, Expr last) {
    Expr rest = last;
    for (Expr operand : operands.reversed()) {
      rest = or(of(operand), choice(ends.apply(operand), Exprs.FALSE, rest));
    }
    return rest;
  }

  /** PostgreSQL computes those as it plans. */
  private List<Expr> constantsFirst(List<Expr> terms) {
    return terms.stream()
        .sorted(
            Comparator.comparing(term ->
                binding.isVolatile(term)
                    || Exprs.any(
                        term,
                        node -> node instanceof Expr.Reference || Exprs.subquery(node) != null)))
        .toList();
  }

  /** Volatile rows cannot be computed twice, so there are taken to be some. */
  private Expr forSomeRow(Plan rows, Expr ofRow) {
    Expr demand = steady || Exprs.freeColumns(ofRow).isEmpty() ? ofRow : Exprs.TRUE;
    return demand.equals(Exprs.FALSE)
            || rows.equals(FromBinder.ONE_ROW)
            || (binding.isVolatile(rows)
                && Collections.disjoint(Exprs.freeColumns(demand), rows.output()))
        ? demand
        : new Expr.Exists(new Plan.Filter(rows, demand));
  }

  static Plan rowIf(Expr condition) {
    return new Plan.Filter(FromBinder.ONE_ROW, condition);
  }

  private static Expr is(Expr value, Expr truth) {
    return new Expr.Compare(Expr.Comparison.NOT_DISTINCT, value, truth);
  }

  private static Expr any(Stream<Expr> demands) {
    return demands.reduce(Exprs.FALSE, Demand::or);
  }

  /** The second may read the wanted rows if the first holds, so it is then not computed. */
  private static Expr or(Expr first, Expr second) {
    return second.equals(Exprs.FALSE) ? first : choice(first, Exprs.TRUE, second);
  }

  private static Expr choice(Expr condition, Expr then, Expr otherwise) {
    if (condition.equals(Exprs.TRUE) || then.equals(otherwise)) {
      return then;
    }
    return condition instanceof Expr.Constant
        ? otherwise
        : new Expr.Case(List.of(new Expr.When(condition, then)), otherwise, SqlType.BOOL);
  }
}
