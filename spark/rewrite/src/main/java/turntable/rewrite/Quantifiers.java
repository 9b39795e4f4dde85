package turntable.rewrite;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import turntable.sql.SqlException;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.type.SqlType;

/** Prints IN, ANY and ALL over a subquery. */
record Quantifiers(ExprPrinter exprs) {
  /** Each level of nesting doubles the text. */
  private static final int MAX_REPEATED_CHARS = 1 << 20;

  /** The two sides, on carriers that can be compared. The query's columns are c0, c1 and so on. */
  private record Sides(List<Sql> values, Query rows) {
    Sql in() {
      return Sql.condition(
          (values.size() == 1 ? values.getFirst().operand() : "(" + Sql.list(values) + ")")
              + " IN ("
              + rows.text()
              + ")");
    }

    String from() {
      return " FROM (" + rows.text() + ") r";
    }
  }

  /**
   * Apart from a row's IN, no subquery mentions the value, so each runs once and not for each row.
   */
  Sql print(Expr.CompareSubquery compare) {
    Repeats repeats = exprs.context().repeats();
    if (Exprs.any(compare, ExprPrinter::isVolatile)) {
      throw SqlException.unsupported(
          "a volatile function under ANY, ALL or an IN outside WHERE on engine B");
    }
    if (repeats.mayVary(compare)
        || (compare.values().size() > 1 && !PlanPrinter.subqueries(compare.values()).isEmpty())) {
      return exprs.print(valuesFirst(compare));
    }
    Comparison comparison = underAny(compare);
    exprs
        .context()
        .use(comparison == Comparison.EQUAL ? Rule.NULL_IN_SUBQUERY : Rule.QUANTIFIED_SUBQUERY);
    Sides sides = sides(compare);
    if (sides.in().text().length() > MAX_REPEATED_CHARS) {
      throw SqlException.unsupported("so large a subquery under IN, ANY or ALL on engine B");
    }
    String holds =
        comparison == Comparison.EQUAL ? sides.in().text() : byExtremes(comparison, sides);
    Sql any =
        Sql.atom(
            "CASE WHEN " + holds + " THEN TRUE WHEN " + noDoubt(sides) + " THEN FALSE END",
            Simple.BOOLEAN);
    return compare.all() ? not(any) : any;
  }

  /**
   * As {@link #print}, for a WHERE clause. A correlated one becomes a join's condition in Spark.
   */
  Sql filter(Expr.CompareSubquery compare, boolean negated) {
    boolean notIn = compare.all() != negated;
    boolean correlated =
        compare.values().stream()
            .flatMap(value -> Exprs.freeColumns(value).stream())
            .anyMatch(column -> !exprs.scope().columns().containsKey(column.id()));
    if (underAny(compare) != Comparison.EQUAL || (notIn && correlated)) {
      return negated ? not(print(compare)) : print(compare);
    }
    return notIn ? not(sides(compare).in()) : sides(compare).in();
  }

  /** {@code x op ALL (q)} is {@code NOT (x negated-op ANY (q))}, NULLs included. */
  private static Comparison underAny(Expr.CompareSubquery compare) {
    return compare.all() ? compare.comparison().negated() : compare.comparison();
  }

  /**
   * Makes the values columns first. They are printed twice, and a row's inside a subquery, from
   * where their own subqueries could not see the outer query.
   */
  private Expr valuesFirst(Expr.CompareSubquery compare) {
    Context context = exprs.context();
    List<Column> values =
        compare.values().stream().map(value -> context.newColumn(value.type())).toList();
    Column answer = context.newColumn(SqlType.BOOL);
    return new Expr.ScalarSubquery(
        context.readingAgain(
            compare.query(),
            rows ->
                new Plan.Project(
                    new Plan.Values(List.of(compare.values()), values),
                    List.of(
                        new Plan.Assignment(
                            answer,
                            new Expr.CompareSubquery(
                                compare.comparison(),
                                compare.all(),
                                Exprs.references(values),
                                rows))))),
        SqlType.BOOL);
  }

  private static Sql not(Sql condition) {
    return Sql.condition("NOT " + condition.operand());
  }

  private Sides sides(Expr.CompareSubquery compare) {
    List<Sql> values = exprs.print(compare.values());
    Select select = exprs.subqueries().select(compare.query()).open();
    List<List<Sql>> pairs =
        IntStream.range(0, values.size())
            .mapToObj(i ->
                exprs
                    .carriers()
                    .comparable(
                        List.of(values.get(i), select.column(compare.query().output().get(i)))))
            .toList();
    return new Sides(
        pairs.stream().map(List::getFirst).toList(),
        select.query(pairs.stream().map(List::getLast).toList()));
  }

  private String byExtremes(Comparison comparison, Sides sides) {
    List<String> extremes =
        switch (comparison) {
          case LESS, LESS_OR_EQUAL -> List.of("max");
          case GREATER, GREATER_OR_EQUAL -> List.of("min");
          default -> List.of("min", "max");
        };
    return extremes.stream()
        .map(extreme ->
            Sql.atom(
                "(SELECT " + extreme + "(r.c0)" + sides.from() + ")",
                sides.rows().types().getFirst()))
        .map(extreme -> exprs.compare(comparison, sides.values().getFirst(), extreme).text())
        .collect(Collectors.joining(" OR "));
  }

  /** Given that no row matches: that none might have, were it not for a NULL. */
  private static String noDoubt(Sides sides) {
    List<Sql> values = sides.values();
    if (values.size() > 1) {
      return IntStream.range(0, values.size())
          .mapToObj(i -> "coalesce(" + values.get(i).operand() + " = r.c" + i + ", TRUE)")
          .collect(
              Collectors.joining(" AND ", "NOT EXISTS (SELECT 1" + sides.from() + " WHERE ", ")"));
    }
    return "(SELECT CASE WHEN count(*) = 0 THEN 0 WHEN count(*) = count(r.c0) THEN 1 ELSE 2 END%s) < IF(%s IS NULL, 1, 2)"
        .formatted(sides.from(), values.getFirst().operand());
  }
}
