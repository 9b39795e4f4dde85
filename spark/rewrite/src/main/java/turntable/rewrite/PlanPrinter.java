package turntable.rewrite;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import turntable.sql.SqlException;
import turntable.sql.pack.SlotColumns;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.Source;

/** Prints plans, whose expressions may refer to the columns of {@code outer}. */
record PlanPrinter(Context context, ColumnTexts outer) {
  Query query(Plan plan) {
    Select select = select(plan);
    return select.query(plan.output().stream().map(select::column).toList());
  }

  Select select(Plan plan) {
    return node(plan).marked(context.repeats().markOf(plan));
  }

  private Select node(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> scan(scan);
      case Plan.Values values -> new Unions(this).values(values);
      case Plan.FunctionScan scan ->
          subqueries(scan.arguments()).isEmpty() ? functionScan(scan) : argumentsFirst(scan);
      case Plan.Filter(var input, var condition) -> {
        Select select = openFor(plan, select(input));
        yield select.where(exprs(select).filter(condition)).keep(plan.output());
      }
      case Plan.Project project -> project(project);
      case Plan.Join join -> {
        Plan moved = JoinSubqueries.outOfCondition(join, context);
        yield moved == null ? join(join) : select(moved);
      }
      case Plan.Aggregate aggregate -> new Aggregates(this).print(aggregate);
      case Plan.Window window -> new Windows(this).print(window);
      case Plan.Sort sort ->
          subqueries(Plans.expressions(sort)).isEmpty()
              ? sort(select(sort.input()), sort.keys())
              : keysFirst(sort);
      case Plan.Limit limit -> new RowLimits(this).limit(limit);
      case Plan.DistinctOn distinct -> new RowLimits(this).distinctOn(distinct);
      case Plan.SetOperation operation -> new Unions(this).setOperation(operation);
      case Plan.Recursive recursive -> new Unions(this).recursive(recursive);
      case Plan.With with -> with(with);
      case Plan.SharedScan(int id, var output) ->
          Select.from(
              context,
              context.shared(id).relation(),
              Select.ids(output),
              context.shared(id).types(),
              false);
    };
  }

  ExprPrinter exprs(Select select) {
    return new ExprPrinter(context, outer.with(select.columns()));
  }

  ExprPrinter outerExprs() {
    return new ExprPrinter(context, outer);
  }

  Select sort(Select input, List<SortKey> keys) {
    Select select = input.sortable(keys.stream().allMatch(key -> isColumnOf(input, key.value())));
    return select.orderBy(exprs(select).keys(keys));
  }

  /** Spark takes no correlated subquery among the keys of an ORDER BY. */
  private Select keysFirst(Plan.Sort sort) {
    Select input = openFor(sort, select(sort.input()));
    Map<Integer, Sql> columns = new LinkedHashMap<>(input.columns());
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : sort.keys()) {
      Column column = new Column(-1 - keys.size(), "key", key.value().type());
      columns.put(column.id(), exprs(input).print(key.value()));
      keys.add(new SortKey(new Expr.Reference(column), key.descending(), key.nullsFirst()));
    }
    return sort(input.compute(columns, "").nest(), keys).keep(sort.output());
  }

  /** The node's input, ready for the node's expressions. */
  Select openFor(Plan node, Select input) {
    return handDown(
        input.open(),
        Plans.expressions(node).stream()
            .flatMap(expr -> Exprs.conjuncts(expr).stream())
            .filter(term -> !subqueries(List.of(term)).isEmpty())
            .flatMap(term -> Exprs.freeColumns(term).stream())
            .toList());
  }

  static List<Plan> subqueries(List<Expr> exprs) {
    List<Plan> found = new ArrayList<>();
    for (Expr expr : exprs) {
      if (Exprs.subquery(expr) != null) {
        found.add(Exprs.subquery(expr));
      }
      found.addAll(subqueries(Exprs.children(expr)));
    }
    return found;
  }

  /**
   * Adds, as columns of its own, those of enclosing queries that a subquery, or a term that holds
   * one, needs.
   */
  private Select handDown(Select select, Collection<Column> needed) {
    Map<Integer, Sql> columns = new LinkedHashMap<>(select.columns());
    if (outer.outer() != null) {
      needed.forEach(column -> columns.computeIfAbsent(column.id(), _ -> outer.find(column)));
    }
    if (columns.size() == select.columns().size()) {
      return select;
    }
    context.use(Rule.FAR_REFERENCE);
    return select.compute(columns, "").nest();
  }

  private static boolean isColumnOf(Select select, Expr expr) {
    return expr instanceof Expr.Reference(var column) && select.columns().containsKey(column.id());
  }

  private Select scan(Plan.Scan scan) {
    Source source = context.source(scan.slot());
    if (source.role() == Source.Role.SYSTEM) {
      throw SqlException.unsupported("a system view on engine B");
    }
    String alias = context.newAlias();
    Map<Integer, Sql> columns = new LinkedHashMap<>();
    for (int i = 0; i < scan.fields().size(); i++) {
      if (!context.isInUse(scan.output().get(i))) {
        continue;
      }
      int field = scan.fields().get(i);
      String name = SlotColumns.name(source, field);
      columns.put(
          scan.output().get(i).id(),
          Sql.atom(
              alias + "." + (SlotColumns.isPlain(name) ? name : "`" + name + "`"),
              SparkType.stored(source.types().get(field))));
    }
    return new Select(context, "t" + scan.slot() + " " + alias, columns);
  }

  /** Spark takes no correlated subquery among a generator's arguments. */
  private Select argumentsFirst(Plan.FunctionScan scan) {
    List<Column> arguments =
        IntStream.range(0, scan.arguments().size())
            .mapToObj(i -> new Column(-1 - i, "argument", scan.arguments().get(i).type()))
            .toList();
    Plan rows =
        new Plan.FunctionScan(
            scan.function(), Exprs.references(arguments), scan.ordinality(), scan.output());
    return join(new Plan.Join(
            Plan.JoinKind.INNER,
            new Plan.Values(List.of(scan.arguments()), arguments),
            rows,
            Exprs.TRUE,
            true))
        .nest();
  }

  private Select functionScan(Plan.FunctionScan scan) {
    context.use(Rule.PACK_ROWS);
    List<Sql> arguments =
        PackCalls.prepend(
            new PackCalls(context).signature(scan.function()),
            outerExprs().print(scan.arguments()));
    String rows =
        "inline("
            + (scan.ordinality() ? "pg_numbered_rows(" : "pg_rows(")
            + Sql.list(arguments)
            + "))";
    List<SparkType> types =
        scan.output().stream().map(column -> SparkType.computed(column.type())).toList();
    return Select.from(context, rows, Select.ids(scan.output()), types, true);
  }

  private Select project(Plan.Project project) {
    Select input = select(project.input());
    boolean renames =
        project.assignments().stream()
            .allMatch(assignment -> isColumnOf(input, assignment.value()));
    if (renames
        && project.assignments().stream()
            .map(assignment -> ((Expr.Reference) assignment.value()).column().id())
            .toList()
            .equals(List.copyOf(input.columns().keySet()))) {
      return input.rename(assign(input, project.assignments()));
    }
    Select select = renames ? input.renamable(outer.outer() != null) : openFor(project, input);
    Map<Integer, Sql> columns = assign(select, project.assignments());
    return renames ? select.rename(columns) : select.compute(columns, "");
  }

  Map<Integer, Sql> assign(Select select, List<Plan.Assignment> assignments) {
    ExprPrinter exprs = exprs(select);
    Map<Integer, Sql> columns = new LinkedHashMap<>();
    for (Plan.Assignment assignment : assignments) {
      columns.put(assignment.column().id(), exprs.print(assignment.value()));
    }
    return columns;
  }

  private Select join(Plan.Join join) {
    Select left =
        handDown(
            select(join.left()).bare(),
            join.lateral() ? Plans.freeColumns(join.right()) : List.of());
    Select right;
    if (join.lateral()) {
      right = new PlanPrinter(context, outer.with(left.columns())).select(join.right()).nest();
    } else {
      Select rows = select(join.right());
      // Spark reads a join on the right side as part of the outer chain.
      right = isJoin(join.right()) ? rows.nest() : rows.bare();
    }
    Map<Integer, Sql> columns = new LinkedHashMap<>(left.columns());
    columns.putAll(right.columns());
    Sql condition = new ExprPrinter(context, outer.with(columns)).joinCondition(join.condition());
    String kind = join.kind() == Plan.JoinKind.INNER ? "" : " " + join.kind();
    return new Select(
            context,
            left.fromClause()
                + kind
                + (join.lateral() ? " JOIN LATERAL " : " JOIN ")
                + right.fromClause()
                + " ON "
                + condition.text(),
            columns)
        .keep(join.output());
  }

  private static boolean isJoin(Plan plan) {
    return plan instanceof Plan.Join
        || (plan instanceof Plan.Project project && isJoin(project.input()));
  }

  private Select with(Plan.With with) {
    Query definition = query(with.definition());
    String name = context.newTableName();
    context.share(with.id(), name, definition.types());
    Query body = query(with.input());
    return Select.from(
        context,
        new Query("WITH " + name + " AS (" + definition.text() + ") " + body.text(), body.types()),
        with.output());
  }
}
