package turntable.sql.show;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.Casts;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.TableFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Reduces a bound query or expression to a list that is equal for two texts only if they mean the
 * same, whatever names they use and whichever casts they write out.
 */
final class Meaning {
  private final List<Object> parts = new ArrayList<>();
  private final Map<Object, Integer> numbers = new HashMap<>();
  private final List<Relation> relations;
  private final Environment session;

  private Meaning(List<Relation> relations, Environment session) {
    this.relations = relations;
    this.session = session;
  }

  static List<Object> of(Object tree, List<Relation> relations, Environment session) {
    Meaning meaning = new Meaning(relations, session);
    meaning.add(tree);
    return meaning.parts;
  }

  private void add(@Nullable Object node) {
    switch (node) {
      case null -> parts.add(Void.class);
      case Column column -> parts.add(numbers.computeIfAbsent(column.id(), _ -> numbers.size()));
      case Plan.Scan scan -> all(relations.get(scan.slot()).id(), scan.fields(), scan.output());
      case Plan.With with ->
          all(Plan.With.class, shared(with.id()), with.definition(), with.input());
      case Plan.SharedScan scan -> all(Plan.SharedScan.class, shared(scan.id()), scan.output());
      case Plan.Recursive step ->
          all(shared(step.id()), step.all(), step.seed(), step.step(), step.output());
      case ScalarFunction function -> all(function.name(), function.result().toString());
      case AggregateFunction function -> all(function.name(), function.result().toString());
      case TableFunction function -> all(function.name(), function.columnTypes().toString());
      case Expr expr -> expression(expr);
      case List<?> list -> {
        parts.add(list.size());
        list.forEach(this::add);
      }
      case Record record -> components(record);
      default -> parts.add(node);
    }
  }

  private void expression(Expr expr) {
    switch (expr) {
      case Expr.Constant(var value, var type) ->
          all(type.kind(), value == null ? null : Types.codec(type).toText(value, session));
      case Expr.Call(var function, var arguments)
          when function.intrinsic() == ScalarFunction.Intrinsic.IDENTITY ->
          add(arguments.getFirst());
      case Expr.Call(var function, var arguments)
          when function.parameters().equals(List.of(SqlType.UNKNOWN))
              && arguments.getFirst() instanceof Expr.Constant(String text, var _)
              && Casts.literalVolatility(text, function.result())
                  == ScalarFunction.Volatility.ZONED ->
          add(
              new Expr.Constant(
                  Types.codec(function.result()).fromText(text, session), function.result()));
      // A view has the id of a relation that a string names, and the shown text its present name.
      case Expr.Call(var function, var _)
          when function.parameters().equals(List.of(SqlType.UNKNOWN))
              && function.volatility() == ScalarFunction.Volatility.SESSION ->
          add(function);
      case Expr.CompareArray(
              var comparison,
              boolean all,
              var value,
              Expr.Call(var function, var elements))
          when function.name().equals("array")
              && !elements.getFirst().type().array()
              && comparison == (all ? Expr.Comparison.NOT_EQUAL : Expr.Comparison.EQUAL) ->
          add(
              all
                  ? new Expr.Not(new Expr.InList(value, elements))
                  : new Expr.InList(value, elements));
      case Expr.InList(var value, var candidates) ->
          add(
              new Expr.Or(
                  Exprs.map(
                      candidates, each -> new Expr.Compare(Expr.Comparison.EQUAL, value, each))));
      case Expr.Not(Expr.InList(var value, var candidates)) ->
          add(
              new Expr.And(
                  Exprs.map(
                      candidates,
                      each -> new Expr.Compare(Expr.Comparison.NOT_EQUAL, value, each))));
      case Expr.Not(Expr.Compare(var comparison, var left, var right))
          when comparison == Expr.Comparison.DISTINCT ->
          add(new Expr.Compare(Expr.Comparison.NOT_DISTINCT, left, right));
      case Expr.And _, Expr.Or _ -> run(expr);
      default -> components((Record) expr);
    }
  }

  /** A run of AND or of OR, however it is nested. */
  private void run(Expr run) {
    List<Expr> terms = terms(run, run.getClass()).toList();
    if (terms.size() == 1) {
      add(terms.getFirst());
    } else {
      all(run.getClass(), terms);
    }
  }

  private static Stream<Expr> terms(Expr expr, Class<?> kind) {
    return kind.isInstance(expr)
        ? Exprs.children(expr).stream().flatMap(term -> terms(term, kind))
        : Stream.of(expr);
  }

  private int shared(int id) {
    return numbers.computeIfAbsent("shared " + id, _ -> numbers.size());
  }

  private void components(Record record) {
    parts.add(record.getClass());
    Spelling.components(record).forEach(this::add);
  }

  private void all(@Nullable Object... nodes) {
    Arrays.stream(nodes).forEach(this::add);
  }
}
