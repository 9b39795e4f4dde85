package turntable.rewrite;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.bind.DomainCast;
import turntable.sql.function.ScalarFunction;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.SortKey;
import turntable.sql.type.SqlType;

/** Prints the expressions of one scope. */
record ExprPrinter(Context context, ColumnTexts scope) {
  Sql print(Expr expr) {
    return switch (expr) {
      case Expr.Reference(var column) -> scope.find(column);
      case Expr.Constant(var value, var type) -> new Literals(context).print(value, type);
      case Expr.Parameter(int index, var type) -> Sql.atom(":p" + index, SparkType.computed(type));
      case Expr.Call call -> context.repeats().marked(call, new Calls(this).print(call));
      case Expr.Compare(var comparison, var left, var right) ->
          compare(comparison, print(left), print(right));
      case Expr.And(var terms) -> Sql.and(print(terms));
      case Expr.Or(var terms) -> Sql.or(print(terms));
      case Expr.Not(Expr.IsNull(var operand)) ->
          Sql.condition(print(operand).operand() + " IS NOT NULL");
      case Expr.Not(var operand) -> Sql.condition("NOT " + print(operand).operand());
      case Expr.IsNull(var operand) -> Sql.condition(print(operand).operand() + " IS NULL");
      case Expr.InList(var value, var candidates) -> inList(value, candidates);
      case Expr.CompareArray compare -> compareArray(compare);
      case Expr.Case choice -> choose(choice);
      case Expr.Coalesce(var operands, var type) -> {
        Merged merged = merge(operands, type);
        yield Sql.call("coalesce", merged.values(), merged.type());
      }
      case Expr.ScalarSubquery(var query, _) -> {
        Query printed = subqueries().query(query);
        yield Sql.atom("(" + printed.text() + ")", printed.types().getFirst());
      }
      case Expr.Exists(var query) ->
          Sql.condition("EXISTS (" + subqueries().query(query).text() + ")");
      case Expr.CompareSubquery compare -> new Quantifiers(this).print(compare);
    };
  }

  /** Prints the condition of a WHERE clause, where NULL counts as false. */
  Sql filter(Expr condition) {
    return switch (condition) {
      case Expr.And(var terms) -> Sql.and(terms.stream().map(this::filter).toList());
      case Expr.Or(var terms) -> Sql.or(terms.stream().map(this::filter).toList());
      case Expr.CompareSubquery compare -> new Quantifiers(this).filter(compare, false);
      case Expr.Not(Expr.CompareSubquery compare) -> new Quantifiers(this).filter(compare, true);
      default -> print(condition);
    };
  }

  /**
   * Prints the condition of a join. NULL counts as false there too, but Spark's NOT IN is wrong
   * there.
   */
  Sql joinCondition(Expr condition) {
    return switch (condition) {
      case Expr.And(var terms) -> Sql.and(terms.stream().map(this::joinCondition).toList());
      case Expr.CompareSubquery compare when !compare.all() -> filter(compare);
      default -> print(condition);
    };
  }

  List<Sql> print(List<Expr> exprs) {
    List<Sql> printed = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      printed.add(print(expr));
    }
    return printed;
  }

  Carriers carriers() {
    return new Carriers(context);
  }

  PlanPrinter subqueries() {
    return new PlanPrinter(context, scope);
  }

  Sql compare(Comparison comparison, Sql left, Sql right) {
    List<Sql> sides = carriers().comparable(List.of(left, right));
    return Sql.infix(sides.get(0), symbol(comparison), sides.get(1), Simple.BOOLEAN);
  }

  private static String symbol(Comparison comparison) {
    return switch (comparison) {
      case EQUAL -> "=";
      case NOT_EQUAL -> "<>";
      case LESS -> "<";
      case LESS_OR_EQUAL -> "<=";
      case GREATER -> ">";
      case GREATER_OR_EQUAL -> ">=";
      case DISTINCT -> "IS DISTINCT FROM";
      case NOT_DISTINCT -> "<=>";
    };
  }

  private Sql inList(Expr value, List<Expr> candidates) {
    if (candidates.isEmpty()) {
      return print(Exprs.FALSE);
    }
    List<Sql> all = carriers().comparable(PackCalls.prepend(print(value), print(candidates)));
    return Sql.condition(
        all.getFirst().operand() + " IN (" + Sql.list(all.subList(1, all.size())) + ")");
  }

  private Sql compareArray(Expr.CompareArray compare) {
    context.use(Rule.ARRAY_COMPARISON);
    List<Sql> arguments =
        List.of(
            PackCalls.word(compare.comparison().name()),
            print(compare.value()),
            print(compare.array()));
    return Sql.call(compare.all() ? "pg_all" : "pg_any", arguments, Simple.BOOLEAN);
  }

  private Sql choose(Expr.Case choice) {
    if (choice.branches().isEmpty()) {
      return print(choice.otherwise());
    }
    List<Expr> results = new ArrayList<>();
    choice.branches().forEach(branch -> results.add(branch.result()));
    results.add(choice.otherwise());
    Merged merged = merge(results, choice.type());
    StringBuilder text = new StringBuilder("CASE");
    for (int i = 0; i < choice.branches().size(); i++) {
      text.append(" WHEN ")
          .append(print(choice.branches().get(i).condition()).text())
          .append(" THEN ")
          .append(merged.values().get(i).text());
    }
    if (!merged.values().getLast().equals(Literals.NULL)) {
      text.append(" ELSE ").append(merged.values().getLast().text());
    }
    return Sql.atom(text.append(" END").toString(), merged.type());
  }

  /** Values that can flow into one result of this type. */
  record Merged(List<Sql> values, SparkType type) {}

  Merged merge(List<Expr> exprs, SqlType type) {
    boolean typed = !exprs.stream().allMatch(ExprPrinter::isNull);
    List<Sql> values = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      values.add(typed && isNull(expr) ? Literals.NULL : print(expr));
    }
    SparkType carrier = Carriers.merged(type, values);
    return new Merged(carriers().convert(values, carrier), carrier);
  }

  private static boolean isNull(Expr expr) {
    return expr instanceof Expr.Constant constant && constant.value() == null;
  }

  /** Prints sort keys. Constants order nothing, and Spark would take an integer for a position. */
  List<Select.Key> keys(List<SortKey> keys) {
    List<Select.Key> printed = new ArrayList<>();
    for (SortKey key : keys) {
      if (!(key.value() instanceof Expr.Constant)) {
        context.use(Rule.NULL_ORDER);
        printed.add(
            new Select.Key(
                print(key.value()),
                (key.descending() ? " DESC" : "")
                    + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST")));
      }
    }
    return printed;
  }

  /** Whether Spark can work the value out before it reads any row. */
  static boolean isFoldable(Expr expr) {
    return !Exprs.any(
        expr, part -> part instanceof Expr.Reference || !isPlain(part) || checksDomain(part));
  }

  /** It may fail only if a row needs it, so the pack keeps Spark from folding it. */
  private static boolean checksDomain(Expr node) {
    return node instanceof Expr.Call call && call.function().name().equals(DomainCast.NAME);
  }

  /** Whether it is neither a subquery nor a volatile call. */
  static boolean isPlain(Expr node) {
    return Exprs.subquery(node) == null && !isVolatile(node);
  }

  static boolean isVolatile(Expr node) {
    return node instanceof Expr.Call call
        && call.function().volatility() == ScalarFunction.Volatility.VOLATILE;
  }
}
