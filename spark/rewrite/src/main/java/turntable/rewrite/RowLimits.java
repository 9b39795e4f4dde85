package turntable.rewrite;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.pack.RowCount;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;
import turntable.sql.type.SqlType;

/** Prints the nodes that keep rows by their position: LIMIT, OFFSET and DISTINCT ON. */
record RowLimits(PlanPrinter plans) {
  /** Ids for the columns added here. A plan's own are never negative. */
  private static final int NUMBER = -1;

  private static final int RANK = -2;

  Select limit(Plan.Limit limit) {
    // In a correlated subquery Spark forgets the order, unless each key is in the select list.
    boolean correlatedOrder = isSorted(limit.input()) && !Plans.freeColumns(limit).isEmpty();
    if (correlatedOrder
        || !limit.ties().isEmpty()
        || !counts(limit).allMatch(RowLimits::suitsClause)) {
      return numberedLimit(limit);
    }
    Select select = plans.select(limit.input()).limitable();
    return select.limit(
        clause(" LIMIT ", "pg_limit", limit.count())
            + clause(" OFFSET ", "pg_offset", limit.offset()));
  }

  private static boolean suitsClause(Expr count) {
    return ExprPrinter.isFoldable(count)
        && !(count instanceof Expr.Constant(Long rows, _) && rows > RowCount.MAX);
  }

  private String clause(String keyword, String function, @Nullable Expr count) {
    return count == null || (count instanceof Expr.Constant constant && constant.value() == null)
        ? ""
        : keyword + count(function, count);
  }

  private String count(String function, Expr count) {
    int constant = Windows.count(count);
    if (constant >= 0 && constant <= RowCount.MAX) {
      return Integer.toString(constant);
    }
    plans.context().use(Rule.PACK_LIMIT);
    return function + "(" + plans.outerExprs().print(count).text() + ")";
  }

  private Select numberedLimit(Plan.Limit limit) {
    if (limit.input() instanceof Plan.Project project
        && Plans.expressions(project).stream()
            .anyMatch(item -> Exprs.any(item, ExprPrinter::isVolatile))
        && counts(limit).anyMatch(count -> Exprs.any(count, part -> !ExprPrinter.isPlain(part)))) {
      // All rows would be numbered, and so make their calls.
      throw SqlException.unsupported(
          "a volatile column under a LIMIT or OFFSET that varies on engine B");
    }
    plans.context().use(Rule.NUMBERED_LIMIT);
    Select rows =
        counts(limit)
                .anyMatch(count ->
                    Exprs.any(count, ExprPrinter::isVolatile)
                        || plans.context().repeats().mayVary(count))
            ? countsFirst(limit)
            : numbered(limit);
    Sql number = requireNonNull(rows.columns().get(NUMBER));
    return rows.orderBy(List.of(new Select.Key(number, ""))).keep(limit.output());
  }

  private static Stream<Expr> counts(Plan.Limit limit) {
    return Stream.of(limit.offset(), limit.count()).filter(Objects::nonNull);
  }

  /**
   * A condition on the row numbers runs for each row, so counts that are drawn come from a row of
   * their own.
   */
  private Select countsFirst(Plan.Limit limit) {
    Context context = plans.context();
    List<Column> columns = counts(limit).map(count -> context.newColumn(count.type())).toList();
    Select drawn = plans.select(new Plan.Values(List.of(counts(limit).toList()), columns)).nest();
    Plan.Limit byColumns =
        new Plan.Limit(
            limit.input(),
            limit.count() == null ? null : new Expr.Reference(columns.getLast()),
            limit.offset() == null ? null : new Expr.Reference(columns.getFirst()),
            limit.ties());
    Select rows =
        new RowLimits(new PlanPrinter(context, plans.outer().with(drawn.columns())))
            .numbered(byColumns)
            .nest();
    return new Select(
        context,
        drawn.fromClause() + " JOIN LATERAL " + rows.fromClause() + " ON TRUE",
        rows.columns());
  }

  /** The rows that the limit keeps, with their numbers. */
  private Select numbered(Plan.Limit limit) {
    Ordered input = ordered(limit.input());
    Select select = input.select();
    Map<Integer, Sql> columns = new LinkedHashMap<>(select.columns());
    columns.put(
        NUMBER,
        Sql.atom(
            "row_number()" + Windows.over(List.of(), plans.exprs(select).keys(input.keys())) + ")",
            Simple.INT));
    if (!limit.ties().isEmpty()) {
      columns.put(
          RANK,
          Sql.atom(
              "rank()" + Windows.over(List.of(), plans.exprs(select).keys(limit.ties())) + ")",
              Simple.INT));
    }
    Select numbered = select.compute(columns, "").nest();
    Sql number = requireNonNull(numbered.columns().get(NUMBER));
    String offset = limit.offset() == null ? "0" : count("pg_long_offset", limit.offset());
    numbered.where(Sql.condition(number.text() + " > " + offset));
    if (limit.count() != null) {
      String count = count("pg_long_limit", limit.count());
      String last = count + (limit.offset() == null ? "" : " + " + offset);
      // With ties the offset must be checked even if the count is 0.
      String some = limit.ties().isEmpty() ? count + " > 0" : last + " > " + offset;
      numbered.where(
          Sql.condition(
              some
                  + " AND "
                  + numbered.columns().getOrDefault(RANK, number).text()
                  + " <= "
                  + last));
    }
    return numbered;
  }

  Select distinctOn(Plan.DistinctOn distinct) {
    plans.context().use(Rule.DISTINCT_ON);
    Ordered input = ordered(distinct.input());
    Select select = input.select();
    ExprPrinter exprs = plans.exprs(select);
    Map<Integer, Sql> columns = new LinkedHashMap<>(select.columns());
    columns.put(
        NUMBER,
        Sql.atom(
            "row_number()"
                + Windows.over(exprs.print(distinct.keys()), exprs.keys(input.keys()))
                + ")",
            Simple.INT));
    Select numbered = select.compute(columns, "").nest();
    numbered.where(Sql.condition(requireNonNull(numbered.columns().get(NUMBER)).text() + " = 1"));
    return plans.sort(numbered, input.keys()).keep(distinct.output());
  }

  /** Rows, and the keys that give them in the plan's order. */
  private record Ordered(Select select, List<SortKey> keys) {}

  private Ordered ordered(Plan plan) {
    if (plan instanceof Plan.Sort(var input, var keys)) {
      return new Ordered(plans.select(input).open(), keys);
    }
    Select select = plans.select(plan).open();
    if (!isSorted(plan)) {
      return new Ordered(select, List.of());
    }
    Column position = new Column(-3, "position", SqlType.INT8);
    Map<Integer, Sql> columns = new LinkedHashMap<>(select.columns());
    columns.put(position.id(), Sql.atom("monotonically_increasing_id()", Simple.BIGINT));
    return new Ordered(
        select.compute(columns, "").nest(),
        List.of(new SortKey(new Expr.Reference(position), false, false)));
  }

  private static boolean isSorted(Plan plan) {
    return plan instanceof Plan.Sort
        || (plan instanceof Plan.SameColumns node && isSorted(node.input()))
        || (plan instanceof Plan.Project project && isSorted(project.input()));
  }
}
