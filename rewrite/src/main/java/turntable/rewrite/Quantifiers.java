package turntable.rewrite;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Plan;

/** Prints IN, ANY and ALL over a subquery. */
record Quantifiers(ExprPrinter exprs) {
  /** Each level of nesting doubles the text. */
  private static final int MAX_REPEATED_CHARS = 4 << 20;

  Sql print(Expr.CompareSubquery compare) {
    Sql any = any(compare);
    if (underAny(compare) == Comparison.EQUAL) {
      exprs.context().use(Rule.NULL_IN_SUBQUERY);
      if (any.text().length() > MAX_REPEATED_CHARS) {
        throw SqlException.unsupported("so large an IN subquery outside a filter on engine B");
      }
      any =
          Sql.atom(
              "CASE WHEN %s THEN TRUE WHEN %s THEN FALSE END"
                  .formatted(any.text(), not(any).text()),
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
        : byExtremes(values.getFirst(), underAny(compare), compare.query());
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

  private Sql byExtremes(Sql value, Comparison comparison, Plan query) {
    Context context = exprs.context();
    context.use(Rule.QUANTIFIED_SUBQUERY);
    Query rows = exprs.subqueries().query(query);
    String totals = context.newAlias();
    SparkType type = rows.types().getFirst();
    Sql low = exprs.compare(comparison, value, Sql.atom(totals + ".low", type));
    Sql high = exprs.compare(comparison, value, Sql.atom(totals + ".high", type));
    String text =
        ("(SELECT %1$s.n > 0 AND (%2$s OR %3$s OR IF(%1$s.n > %1$s.known, NULL, FALSE)) FROM (SELECT count(*) n, count(%4$s.c0) known,"
                + " min(%4$s.c0) low, max(%4$s.c0) high FROM (%5$s) %4$s) %1$s)")
            .formatted(totals, low.text(), high.text(), context.newAlias(), rows.text());
    return Sql.atom(text, Simple.BOOLEAN);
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
