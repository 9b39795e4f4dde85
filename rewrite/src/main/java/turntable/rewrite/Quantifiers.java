package turntable.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import turntable.sql.SqlException;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;

/** Prints IN, ANY and ALL over a subquery. */
record Quantifiers(ExprPrinter exprs) {
  /** Each level of nesting doubles the text. */
  private static final int MAX_REPEATED_CHARS = 1 << 20;

  Sql print(Expr.CompareSubquery compare) {
    Sql any = any(compare);
    if (underAny(compare) == Comparison.EQUAL) {
      use(Rule.NULL_IN_SUBQUERY, compare);

      any =
          Sql.atom(
              "CASE WHEN %s THEN TRUE WHEN %s THEN FALSE END"
                  .formatted(repeatable(any.text()), not(any).text()),
              Simple.BOOLEAN);
    }
    return compare.all() ? not(any) : any;
  }

  /** As {@link #print}, for a place where NULL counts as false. */
  Sql filter(Expr.CompareSubquery compare, boolean negated) {
    return compare.all() != negated ? not(any(compare)) : any(compare);
  }

  /** {@code x op ALL (q)} is {@code NOT (x negated-op ANY (q))}, NULLs included. */
  private static Comparison underAny(Expr.CompareSubquery compare) {
    return compare.all() ? negate(compare.comparison()) : compare.comparison();
  }

  private Sql any(Expr.CompareSubquery compare) {
    List<Sql> values = exprs.print(compare.values());
    return underAny(compare) == Comparison.EQUAL
        ? in(values, compare.query())
        : byExtremes(values.getFirst(), compare);
  }

  private static Sql not(Sql condition) {
    return Sql.condition("NOT " + condition.operand());
  }

  private Sql in(List<Sql> values, Plan query) {
    Select select = exprs.subqueries().select(query).open();
    List<Sql> left = new ArrayList<>();
    List<Sql> right = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      List<Sql> pair =
          exprs.carriers().comparable(List.of(values.get(i), select.column(query.output().get(i))));
      left.add(pair.get(0));
      right.add(pair.get(1));
    }
    String row = left.size() == 1 ? left.getFirst().operand() : "(" + Sql.list(left) + ")";
    return Sql.condition(row + " IN (" + select.render(right) + ")");
  }

  /** The subqueries do not mention the value, so each runs once and not once for each row. */
  private Sql byExtremes(Sql value, Expr.CompareSubquery compare) {
    use(Rule.QUANTIFIED_SUBQUERY, compare);
    Comparison comparison = underAny(compare);

    Query rows = exprs.subqueries().query(compare.query());
    String from = " FROM (" + repeatable(rows.text()) + ") r)";
    List<String> extremes =
        switch (comparison) {
          case LESS, LESS_OR_EQUAL -> List.of("max");
          case GREATER, GREATER_OR_EQUAL -> List.of("min");
          default -> List.of("min", "max");
        };
    String holds =
        extremes.stream()
            .map(extreme ->
                exprs
                    .compare(
                        comparison,
                        value,
                        Sql.atom("(SELECT " + extreme + "(r.c0)" + from, rows.types().getFirst()))
                    .text())
            .collect(Collectors.joining(" OR "));
    // Failing that, it is false if there are no rows, or if neither side has a NULL.
    String doubt =
        "(SELECT CASE WHEN count(*) = 0 THEN 0 WHEN count(*) = count(r.c0) THEN 1 ELSE 2 END"
            + from;
    return Sql.atom(
        "CASE WHEN %s THEN TRUE WHEN %s < IF(%s IS NULL, 1, 2) THEN FALSE END"
            .formatted(holds, doubt, repeatable(value.operand())),
        Simple.BOOLEAN);
  }

  /** Both rules print their operands more than once. */
  private void use(Rule rule, Expr.CompareSubquery compare) {
    if (Exprs.any(compare, ExprPrinter::isVolatile)) {
      throw SqlException.unsupported(
          "a volatile function under ANY, ALL or an IN outside a filter on engine B");
    }
    exprs.context().use(rule);
  }

  private static String repeatable(String text) {
    if (text.length() > MAX_REPEATED_CHARS) {
      throw SqlException.unsupported("so large a subquery under IN, ANY or ALL on engine B");
    }
    return text;
  }

  private static Comparison negate(Comparison comparison) {
    return switch (comparison) {
      case EQUAL -> Comparison.NOT_EQUAL;
      case NOT_EQUAL -> Comparison.EQUAL;
      case LESS -> Comparison.GREATER_OR_EQUAL;
      case LESS_OR_EQUAL -> Comparison.GREATER;
      case GREATER -> Comparison.LESS_OR_EQUAL;
      case GREATER_OR_EQUAL -> Comparison.LESS;
      case DISTINCT, NOT_DISTINCT ->
          throw new IllegalArgumentException("not an operator: " + comparison);
    };
  }
}
