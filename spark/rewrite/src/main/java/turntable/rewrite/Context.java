package turntable.rewrite;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import turntable.sql.SqlException;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Hoisting;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Source;
import turntable.sql.plan.Ties;
import turntable.sql.type.SqlType;

/** What the printers of one statement share. */
final class Context {
  /** A grand total prints its input again, so nested ones double the text at each level. */
  private static final int MAX_RELATIONS = 20_000;

  private final List<Source> sources;
  private final ZoneId zone;
  private final Set<Rule> used = EnumSet.noneOf(Rule.class);
  private final Map<Integer, Shared> shared = new HashMap<>();
  private final Set<Integer> columnsInUse = new HashSet<>();
  private final Repeats repeats;
  private int aliases;

  /** Counts up from the least int, clear of a plan's own ids and of the printers' small ones. */
  private int addedColumn = Integer.MIN_VALUE;

  /** What a FROM clause says to read a common table expression. */
  record Shared(String relation, List<SparkType> types) {}

  Context(List<Source> sources, ZoneId zone) {
    this.sources = sources;
    this.zone = zone;
    repeats = new Repeats(new Ties(sources));
  }

  Repeats repeats() {
    return repeats;
  }

  /** Makes the picked operands of a node columns of its input. */
  Hoisting hoisting(Predicate<Expr> picked) {
    return new Hoisting(picked, value -> newColumn(value.type()));
  }

  /**
   * The plan that {@code reader} makes of some rows, which it may read any number of times. Rows
   * that could differ between two runs are computed once, in a WITH.
   */
  Plan readingAgain(Plan rows, UnaryOperator<Plan> reader) {
    if (!repeats.mayVary(rows)) {
      return reader.apply(rows);
    }
    use(Rule.SHARED_INPUT);
    int id = addedColumn++;
    List<Column> columns = rows.output().stream().filter(this::isInUse).toList();
    return new Plan.With(
        id,
        new Plan.Project(rows, Plans.passOn(columns)),
        reader.apply(new Plan.SharedScan(id, columns)));
  }

  Source source(int slot) {
    return sources.get(slot);
  }

  /** Notes the columns that are named, or taken by position, anywhere in a query. */
  void findColumnsInUse(Plan query) {
    useOutput(query);
    Plans.forEach(
        query,
        node -> {
          Plans.expressions(node).forEach(this::useColumns);
          if (node instanceof Plan.SetOperation
              || node instanceof Plan.Recursive
              || node instanceof Plan.With) {
            Plans.children(node).forEach(this::useOutput);
          }
        });
  }

  private void useColumns(Expr expr) {
    if (expr instanceof Expr.Reference(var column)) {
      columnsInUse.add(column.id());
    }
    Plan subquery = Exprs.subquery(expr);
    if (subquery != null) {
      useOutput(subquery);
    }
    Exprs.children(expr).forEach(this::useColumns);
  }

  private void useOutput(Plan plan) {
    plan.output().forEach(column -> columnsInUse.add(column.id()));
  }

  boolean isInUse(Column column) {
    return columnsInUse.contains(column.id());
  }

  Column newColumn(SqlType type) {
    Column column = new Column(addedColumn++, "value", type);
    columnsInUse.add(column.id());
    return column;
  }

  ZoneId zone() {
    return zone;
  }

  void use(Rule rule) {
    used.add(rule);
  }

  List<String> rulesUsed() {
    return used.stream().map(Rule::label).toList();
  }

  /** Aliases never repeat, so an inner query cannot hide an outer one's column. */
  String newAlias() {
    if (aliases > MAX_RELATIONS) {
      throw SqlException.unsupported(
          "a rewrite of more than " + MAX_RELATIONS + " relations on engine B");
    }
    return "r" + aliases++;
  }

  String newTableName() {
    return "w" + aliases++;
  }

  void share(int id, String relation, List<SparkType> types) {
    shared.put(id, new Shared(relation, types));
  }

  Shared shared(int id) {
    return requireNonNull(shared.get(id));
  }
}
