package turntable.rewrite;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/**
 * Prints the nodes whose rows come from several places, and so need one carrier for each column.
 */
record Unions(PlanPrinter plans) {
  /** One source of rows, and its columns in order. */
  record Branch(Select select, List<Sql> items) {
    static Branch of(Select select, List<Column> output) {
      return new Branch(select, output.stream().map(select::column).toList());
    }
  }

  Select values(Plan.Values values) {
    Context context = plans.context();
    List<Column> output = values.output();
    List<List<Expr>> rows = values.rows();
    if (rows.isEmpty()) {
      List<Expr> nulls =
          output.stream().<Expr>map(column -> new Expr.Constant(null, column.type())).toList();
      return plans.select(new Plan.Filter(new Plan.Values(List.of(nulls), output), Exprs.FALSE));
    }
    Select noTable = new Select(context, "", Map.of());
    if (rows.size() == 1) {
      // As a select list it would lose an unread outer column, and then run only once.
      if (!Plans.freeColumns(values).isEmpty()
          && rows.getFirst().stream()
              .anyMatch(value ->
                  Exprs.any(value, ExprPrinter::isVolatile)
                      && Exprs.freeColumns(value).isEmpty())) {
        throw SqlException.unsupported(
            "a volatile value beside an outer column in VALUES on engine B");
      }
      List<Plan.Assignment> row =
          IntStream.range(0, output.size())
              .mapToObj(i -> new Plan.Assignment(output.get(i), rows.getFirst().get(i)))
              .toList();
      Select input = plans.openFor(values, noTable);
      return row.isEmpty() ? input : input.compute(plans.assign(input, row), "");
    }
    List<ExprPrinter.Merged> columns =
        IntStream.range(0, output.size())
            .mapToObj(i ->
                plans
                    .outerExprs()
                    .merge(rows.stream().map(row -> row.get(i)).toList(), output.get(i).type()))
            .toList();
    List<SparkType> types = columns.stream().map(ExprPrinter.Merged::type).toList();
    Stream<List<Sql>> printed =
        IntStream.range(0, rows.size())
            .mapToObj(row -> columns.stream().map(column -> column.values().get(row)).toList());
    if (!output.isEmpty()
        && rows.stream().flatMap(List::stream).allMatch(ExprPrinter::isFoldable)) {
      return Select.from(
          context,
          printed.map(Sql::list).collect(Collectors.joining("), (", "(VALUES (", "))")),
          Select.ids(output),
          types,
          true);
    }
    return Select.from(
        context,
        new Query(printed.map(noTable::render).collect(Collectors.joining(" UNION ALL ")), types),
        output);
  }

  Select setOperation(Plan.SetOperation operation) {
    Deque<Plan> operands = new ArrayDeque<>();
    Plan rest = operation;
    while (rest instanceof Plan.SetOperation next
        && next.kind() == operation.kind()
        && next.all() == operation.all()) {
      operands.addFirst(next.right());
      rest = next.left();
    }
    operands.addFirst(rest);
    List<Branch> branches = operands.stream().map(this::branch).toList();
    return combine(
        branches, operation.kind() + (operation.all() ? " ALL" : ""), operation.output());
  }

  private Branch branch(Plan plan) {
    return Branch.of(plans.select(plan), plan.output());
  }

  Select combine(List<Branch> branches, String operator, List<Column> output) {
    List<SparkType> types =
        IntStream.range(0, output.size())
            .mapToObj(i ->
                Carriers.merged(
                    output.get(i).type(),
                    branches.stream().map(branch -> branch.items().get(i)).toList()))
            .toList();
    String text =
        branches.stream()
            .map(branch -> render(branch, types))
            .collect(Collectors.joining(" " + operator + " "));
    return Select.from(plans.context(), new Query(text, types), output);
  }

  private String render(Branch branch, List<SparkType> types) {
    Query query = branch.select().query(branch.items());
    if (IntStream.range(0, types.size())
        .noneMatch(i -> Carriers.needsConversion(query.types().get(i), types.get(i)))) {
      return "(" + query.text() + ")";
    }
    Select nested =
        Select.from(
            plans.context(),
            "(" + query.text() + ")",
            IntStream.range(0, types.size()).boxed().toList(),
            query.types(),
            false);
    Carriers carriers = new Carriers(plans.context());
    return "("
        + nested.render(
            IntStream.range(0, types.size())
                .mapToObj(
                    i -> carriers.convert(requireNonNull(nested.columns().get(i)), types.get(i)))
                .toList())
        + ")";
  }

  /** Numerics are packed here, because each round may widen them. */
  Select recursive(Plan.Recursive recursive) {
    Context context = plans.context();
    context.use(Rule.DEEP_RECURSION);
    List<SparkType> types =
        recursive.output().stream().map(column -> SparkType.computed(column.type())).toList();
    String seed = render(branch(recursive.seed()), types);
    String name = context.newTableName();
    context.share(recursive.id(), recursive.all() ? name : "inline(" + name + ".fresh)", types);
    String step = render(branch(recursive.step()), types);
    String text =
        "WITH RECURSIVE "
            + name
            + " MAX RECURSION LEVEL 2147483647 AS "
            + (recursive.all()
                ? "(%s UNION ALL %s) SELECT * FROM %s".formatted(seed, step, name)
                : distinctRounds(name, seed, step, types.size()));
    return Select.from(context, new Query(text, types), recursive.output());
  }

  private String distinctRounds(String name, String seed, String step, int width) {
    if (width == 0) {
      throw SqlException.unsupported("a recursive UNION of no columns on engine B");
    }
    plans.context().use(Rule.DISTINCT_RECURSION);
    String columns =
        IntStream.range(0, width).mapToObj(i -> "r.c" + i).collect(Collectors.joining(", "));
    String gathered = "SELECT collect_list(struct(" + columns + ")) FROM ";
    return """
    (SELECT r.fresh seen, r.fresh fresh FROM (SELECT array_distinct((%2$s%3$s r)) fresh) r \
    UNION ALL SELECT concat(r.seen, r.fresh), r.fresh FROM (SELECT %1$s.seen seen, \
    array_except((%2$s%4$s r), %1$s.seen) fresh FROM %1$s WHERE size(%1$s.fresh) > 0) r) \
    SELECT %5$s FROM %1$s JOIN LATERAL (SELECT * FROM inline(%1$s.fresh)) r ON TRUE\
    """
        .formatted(name, gathered, seed, step, columns);
  }
}
