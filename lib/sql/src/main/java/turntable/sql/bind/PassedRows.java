package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import turntable.sql.function.Functions;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.SortKey;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/**
 * The rows that a {@link LockingSubquery} goes through. PostgreSQL locks them in the subquery's
 * order, and also those that OFFSET steps over and the one that ends a tie. So they come first
 * among the write's changes, as rows that it only locks. If their newest values decide ties, or the
 * write draws from a sequence, they are its only changes until the writer has picked among them.
 */
record PassedRows(LockingSubquery lockingSubquery, Scope outer) {
  private static final Expr NONE = new Expr.Constant(0L, SqlType.INT8);

  Plan before(Plan changes) {
    Query query = lockingSubquery.query();
    boolean more = query.offset() != null || query.withTies();
    boolean inOrder =
        !query.order().isEmpty() && LockBinder.command(query) != Program.Command.LOCK_SKIP_LOCKED;
    boolean late = query.withTies() || Plans.anyExpression(changes, PassedRows::isDraw);
    if (!more && !inOrder && !late && !lockingSubquery.hasSettledTerms()) {
      return changes;
    }
    Binding binding = outer.binding();
    WriteTarget target = lockingSubquery.target();
    CommonTables tables = new CommonTables(query.with(), outer);
    WriteTarget.OldRow row = target.newOldRow();
    List<Field> lock =
        target.changes(
            WriteTarget.action(Program.Action.LOCK), row, Exprs.references(row.columns()));
    Plan rows = bind(tables, row, lock);
    List<Column> found = rows.output();
    List<Column> terms = new ArrayList<>();
    Plan passed = late ? withTerms(rows, terms) : rows;
    List<Field> fields =
        fields(found.subList(found.size() - lock.size(), found.size()), changes.output());
    fields.addAll(Field.of(terms));
    List<Column> shape = Stream.concat(changes.output().stream(), terms.stream()).toList();
    Plan locks = binding.project(more ? widened(passed, count(tables)) : passed, fields);
    locks = tables.around(SetOperations.converted(locks, Plans.types(shape), binding));
    SecondTest.Queries pairs =
        lockingSubquery.hasSettledTerms() ? JoinedPairs.of(locks, target, target.slot()) : null;
    if (pairs != null) {
      List<Column> own = locks.output();
      locks = pairs.changes();
      lockingSubquery.retestAs(locks, padded(pairs.recheck(), own, locks.output()));
    }
    Plan writes = padded(changes, changes.output(), locks.output());
    return new Plan.SetOperation(
        Plan.SetKind.UNION,
        true,
        locks,
        // The second test has no limits.
        late ? new Plan.Limit(writes, NONE, null, List.of()) : writes,
        binding.copies(locks.output()));
  }

  /** The matches in the order of a subquery in FROM, if their changes draw from a sequence. */
  Plan inOrder(Plan matches, WriteTarget.OldRow old, List<Field> changes) {
    Query query = lockingSubquery.query();
    if (query.order().isEmpty()
        || changes.stream().noneMatch(each -> Exprs.any(each.value(), PassedRows::isDraw))) {
      return matches;
    }
    CommonTables tables = new CommonTables(query.with(), outer);
    List<SortKey> keys = List.of();
    for (Plan node = bind(tables, old, List.of());
        !(node instanceof Plan.Scan);
        node = Plans.children(node).getFirst()) {
      if (node instanceof Plan.Sort sort) {
        keys = sort.keys();
      } else if (node instanceof Plan.Project project) {
        Map<Integer, Expr> values = new HashMap<>();
        project.assignments().forEach(each -> values.put(each.column().id(), each.value()));
        keys = Plans.mapKeys(keys, key -> Exprs.substitute(key, values));
      }
    }
    return keys.isEmpty() ? matches : tables.around(new Plan.Sort(matches, keys));
  }

  /** These columns of the rows, and NULL for the further ones of {@code shape}. */
  private Plan padded(Plan rows, List<Column> first, List<Column> shape) {
    return outer.binding().project(rows, fields(first, shape));
  }

  private static List<Field> fields(List<Column> first, List<Column> shape) {
    List<Field> fields = new ArrayList<>(Field.of(first));
    for (Column extra : shape.subList(first.size(), shape.size())) {
      fields.add(new Field(extra.name(), Coercions.nullOf(extra.type())));
    }
    return fields;
  }

  static boolean isDraw(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals(Functions.nextValue());
  }

  /** Has each row also carry what {@link Program.Write#lateTies} lists, as {@code terms}. */
  private Plan withTerms(Plan rows, List<Column> terms) {
    if (rows instanceof Plan.Project project) {
      Plan input = withTerms(project.input(), terms);
      return new Plan.Project(
          input,
          Stream.concat(project.assignments().stream(), Plans.passOn(terms).stream()).toList());
    }
    Plan.Limit limit =
        rows instanceof Plan.Limit it ? it : new Plan.Limit(rows, null, null, List.of());
    lockingSubquery.pickFirst(limit.ties().size());
    List<Expr> values = new ArrayList<>(limit.ties().stream().map(SortKey::value).toList());
    values.add(Objects.requireNonNullElse(limit.count(), Coercions.nullOf(SqlType.INT8)));
    values.add(Objects.requireNonNullElse(limit.offset(), NONE));
    values.add(new Expr.Constant(lockingSubquery.isScalar(), SqlType.BOOL));
    List<Plan.Assignment> all = Plans.passOn(rows.output());
    for (Expr value : values) {
      all.add(outer.binding().assignment("_term" + terms.size(), value));
      terms.add(all.getLast().column());
    }
    return new Plan.Project(rows, all);
  }

  private Plan bind(CommonTables tables, WriteTarget.OldRow row, List<Field> carried) {
    return QueryBinder.typed(
        lockingSubquery.bind(tables.scope().nested(), row, carried), outer.binding());
  }

  /** How many rows the subquery gives. */
  private Expr count(CommonTables tables) {
    Column count = outer.binding().column("count", SqlType.INT8);
    return SubqueryBinder.scalar(
        new Plan.Aggregate(
            bind(tables, lockingSubquery.target().newOldRow(), List.of()),
            List.of(),
            List.of(),
            List.of(
                new AggregateCall(
                    count,
                    Functions.aggregate("count", List.of()),
                    List.of(),
                    false,
                    null,
                    List.of())),
            null));
  }

  private Plan widened(Plan rows, Expr given) {
    if (rows instanceof Plan.Project project) {
      return new Plan.Project(widened(project.input(), given), project.assignments());
    }
    Plan.Limit limit = (Plan.Limit) rows;
    Expr count = limit.count();
    if (count == null) {
      return limit.input();
    }
    Expr skipped =
        limit.offset() == null
            ? NONE
            : new Expr.Coalesce(List.of(limit.offset(), NONE), SqlType.INT8);
    Expr past = new Expr.Constant(limit.ties().isEmpty() ? 0L : 1L, SqlType.INT8);
    // Counting what the subquery gives raises the error for a negative count.
    Expr reached =
        new Expr.Case(
            List.of(
                new Expr.When(
                    new Expr.And(List.of(apply("=", count, NONE), apply(">=", skipped, NONE))),
                    NONE)),
            apply("+", skipped, apply("+", given, past)),
            SqlType.INT8);
    return new Plan.Limit(limit.input(), reached, null, List.of());
  }

  private Expr apply(String operator, Expr left, Expr right) {
    return ExpressionBinder.operator(outer.binding(), operator, List.of(left, right));
  }
}
