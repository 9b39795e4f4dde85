package turntable.dialectb;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.type.SqlType;

/**
 * Binds expressions under Spark's type rules.
 *
 * @param computedEarlier gives the column for a term that a grouping or a window computes
 */
record TermBinder(
    Compilation compilation, VisibleNames scope, Function<Term, @Nullable Typed> computedEarlier) {
  private static final Map<String, Comparison> COMPARISONS =
      Map.of(
          "=",
          Comparison.EQUAL,
          "<>",
          Comparison.NOT_EQUAL,
          "!=",
          Comparison.NOT_EQUAL,
          "<",
          Comparison.LESS,
          "<=",
          Comparison.LESS_OR_EQUAL,
          ">",
          Comparison.GREATER,
          ">=",
          Comparison.GREATER_OR_EQUAL,
          "<=>",
          Comparison.NOT_DISTINCT,
          "is distinct from",
          Comparison.DISTINCT);

  Typed bind(Term term) {
    Typed earlier = computedEarlier.apply(term);
    if (earlier != null) {
      return earlier;
    }
    return switch (term) {
      case Term.Literal(var value, var type) ->
          new Typed(new Expr.Constant(value, type.inMemory()), type);
      case Term.Name name -> scope.findColumn(name);
      case Term.Parameter(var name) -> compilation.parameter(name);
      case Term.Cast(var operand, var type) -> Conversions.cast(bind(operand), type);
      case Term.Apply(var name, var operands, _, _, _)
          when name.equals("not") && operands.getFirst() instanceof Term.InQuery in ->
          falseIfNull(new Expr.Not(in(in)));
      case Term.Apply call when Idioms.isRowIn(call) ->
          Typed.condition(in((Term.InQuery) call.arguments().getFirst()));
      case Term.Apply call
          when Idioms.asAny(call) instanceof Idioms.Any(var comparison, var value, var rows) ->
          Typed.condition(any(requireNonNull(COMPARISONS.get(comparison)), List.of(value), rows));
      case Term.Apply call -> {
        if (call.distinct() || call.filter() != null || call.over() != null) {
          throw Coercions.mismatch(call.name() + " cannot aggregate here");
        }
        yield apply(call.name(), bind(call.arguments()));
      }
      case Term.Subquery(var query) -> {
        Rows rows = queries().bind(query);
        SparkType type = rows.types().getFirst();
        yield new Typed(
            new Expr.ScalarSubquery(queries().plan(rows, List.of(type)), type.inMemory()), type);
      }
      case Term.Exists(var query) -> Typed.condition(new Expr.Exists(queries().bind(query).plan()));
      case Term.InQuery in -> falseIfNull(in(in));
    };
  }

  List<Typed> bind(List<Term> terms) {
    List<Typed> bound = new ArrayList<>(terms.size());
    for (Term term : terms) {
      bound.add(bind(term));
    }
    return bound;
  }

  /** Binds a term for a place where NULL counts as false. */
  Expr condition(Term term) {
    return asFilter(condition(bind(term)));
  }

  /** Spark answers IN and NOT IN over a subquery by a join, which has no third outcome. */
  private static Typed falseIfNull(Expr condition) {
    return Typed.condition(new Expr.Coalesce(List.of(condition, Exprs.FALSE), SqlType.BOOL));
  }

  private static Expr asFilter(Expr condition) {
    return switch (condition) {
      case Expr.And _, Expr.Or _ -> Exprs.mapChildren(condition, TermBinder::asFilter);
      case Expr.Coalesce(var operands, _)
          when operands.size() == 2 && operands.getLast().equals(Exprs.FALSE) ->
          operands.getFirst();
      default -> condition;
    };
  }

  private static Expr condition(Typed value) {
    return Coercions.widen(value, Simple.BOOLEAN).expr();
  }

  private QueryBinder queries() {
    return new QueryBinder(compilation, scope);
  }

  private Typed apply(String name, List<Typed> arguments) {
    Comparison comparison = COMPARISONS.get(name);
    if (comparison != null) {
      List<Typed> sides = Coercions.comparable(arguments);
      Expr compare = new Expr.Compare(comparison, sides.getFirst().expr(), sides.getLast().expr());
      return new Typed(
          compare, Simple.BOOLEAN, Formula.compare(comparison, sides.getFirst(), sides.getLast()));
    }
    if (name.startsWith("pg_")) {
      return Pack.scalar(name, arguments);
    }
    return switch (name) {
      case "and" ->
          Typed.condition(new Expr.And(arguments.stream().map(TermBinder::condition).toList()));
      case "or" ->
          Typed.condition(new Expr.Or(arguments.stream().map(TermBinder::condition).toList()));
      case "not" -> Typed.condition(new Expr.Not(condition(arguments.getFirst())));
      case "isnull" -> Typed.condition(new Expr.IsNull(arguments.getFirst().expr()));
      case "in" -> {
        List<Expr> all = Typed.exprs(Coercions.comparable(arguments));
        yield Typed.condition(new Expr.InList(all.getFirst(), all.subList(1, all.size())));
      }
      case "case", "if" -> choose(arguments);
      case "coalesce" -> {
        SparkType type = Coercions.common(arguments);
        yield new Typed(
            new Expr.Coalesce(Typed.exprs(Coercions.widen(arguments, type)), type.inMemory()),
            type);
      }
      case "+", "-", "*", "/", "%", "div", "abs" -> Arithmetic.bind(name, arguments);
      case "greatest", "least" -> Arithmetic.extreme(name, arguments);
      case "||", "length", "replace", "startswith", "like" -> Strings.bind(name, arguments);
      default -> new Times(compilation).bind(name, arguments);
    };
  }

  /** The operands are conditions and results in turn, then the result otherwise. */
  private static Typed choose(List<Typed> operands) {
    List<Typed> conditions = new ArrayList<>();
    List<Typed> written = new ArrayList<>();
    for (int i = 0; i < operands.size(); i++) {
      (i % 2 == 0 && i + 1 < operands.size() ? conditions : written).add(operands.get(i));
    }
    SparkType type = Coercions.common(written);
    List<Typed> results = Coercions.widen(written, type);
    Formula formula = Formula.choose(conditions, results);
    if (formula != null) {
      return formula.typed(type);
    }
    List<Expr.When> branches =
        IntStream.range(0, conditions.size())
            .mapToObj(i ->
                new Expr.When(
                    Objects.requireNonNullElse(
                        Formula.asOneCall(conditions.get(i)), condition(conditions.get(i))),
                    results.get(i).expr()))
            .toList();
    return new Typed(new Expr.Case(branches, results.getLast().expr(), type.inMemory()), type);
  }

  private Expr in(Term.InQuery in) {
    return any(Comparison.EQUAL, in.values(), in.query());
  }

  private Expr any(Comparison comparison, List<Term> compared, Query candidates) {
    List<Typed> values = bind(compared);
    Rows rows = queries().bind(candidates);
    if (values.size() != rows.fields().size()) {
      throw Coercions.mismatch("the two sides of IN have different numbers of columns");
    }
    List<List<Typed>> pairs =
        IntStream.range(0, values.size())
            .mapToObj(
                i -> Coercions.comparable(List.of(values.get(i), rows.fields().get(i).value())))
            .toList();
    Plan query =
        Projection.of(compilation, rows.plan(), pairs.stream().map(List::getLast).toList());
    return new Expr.CompareSubquery(
        comparison, false, pairs.stream().map(pair -> pair.getFirst().expr()).toList(), query);
  }
}
