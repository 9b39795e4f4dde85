package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.function.Functions;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/**
 * The rows that a {@link Claim} goes through. PostgreSQL locks them in the subquery's order, and
 * also those that OFFSET steps over and the one that ends a tie. So they come first among the
 * write's changes, as rows that it only locks.
 */
record PassedRows(Claim claim, Scope outer) {
  private static final Expr NONE = new Expr.Constant(0L, SqlType.INT8);

  Plan before(Plan changes) {
    Query query = claim.query();
    boolean more = query.offset() != null || query.withTies();
    boolean inOrder =
        !query.order().isEmpty() && LockBinder.command(query) != Program.Command.LOCK_SKIP_LOCKED;
    if (!more && !inOrder && !claim.hasSettledTerms()) {
      return changes;
    }
    Binding binding = outer.binding();
    WriteTarget target = claim.target();
    CommonTables tables = new CommonTables(query.with(), outer);
    WriteTarget.OldRow row = target.newOldRow();
    List<Field> lock =
        target.changes(
            WriteTarget.action(Program.Action.LOCK), row, Exprs.references(row.columns()));
    Plan rows = bind(tables, row, lock);
    List<Column> found = rows.output();
    Plan locks =
        padded(
            more ? widened(rows, count(tables)) : rows,
            found.subList(found.size() - lock.size(), found.size()),
            changes.output());
    locks = tables.around(SetOperations.converted(locks, Plans.types(changes.output()), binding));
    SecondTest.Queries pairs =
        claim.hasSettledTerms() ? JoinedPairs.of(locks, target, target.slot()) : null;
    if (pairs != null) {
      List<Column> own = locks.output();
      locks = pairs.changes();
      claim.retestAs(locks, padded(pairs.recheck(), own, locks.output()));
    }
    return new Plan.SetOperation(
        Plan.SetKind.UNION,
        true,
        locks,
        padded(changes, changes.output(), locks.output()),
        binding.copies(locks.output()));
  }

  /** These columns of the rows, and NULL for the further ones of {@code shape}. */
  private Plan padded(Plan rows, List<Column> first, List<Column> shape) {
    List<Field> fields = new ArrayList<>(Field.of(first));
    for (Column extra : shape.subList(first.size(), shape.size())) {
      fields.add(new Field(extra.name(), Coercions.nullOf(extra.type())));
    }
    return outer.binding().project(rows, fields);
  }

  private Plan bind(CommonTables tables, WriteTarget.OldRow row, List<Field> carried) {
    return QueryBinder.typed(claim.bind(tables.scope().nested(), row, carried), outer.binding());
  }

  /** How many rows the subquery gives. */
  private Expr count(CommonTables tables) {
    Column count = outer.binding().column("count", SqlType.INT8);
    return SubqueryBinder.scalar(
        new Plan.Aggregate(
            bind(tables, claim.target().newOldRow(), List.of()),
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
    // The subquery itself raises the error for a negative count.
    Expr reached =
        new Expr.Case(
            List.of(
                new Expr.When(
                    new Expr.Or(List.of(apply("<=", count, NONE), apply("<", skipped, NONE))),
                    NONE)),
            apply("+", skipped, apply("+", given, past)),
            SqlType.INT8);
    return new Plan.Limit(limit.input(), reached, null, List.of());
  }

  private Expr apply(String operator, Expr left, Expr right) {
    return ExpressionBinder.operator(outer.binding(), operator, List.of(left, right));
  }
}
