package turntable.sql.bind;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.Modification.Delete;
import turntable.sql.syntax.Modification.SetClause;
import turntable.sql.syntax.Modification.Update;
import turntable.sql.syntax.Query;

/** UPDATE and DELETE, which differ only in the row that they leave. */
final class UpdateBinder {
  private final CommonTables tables;
  private final WriteTarget target;
  private final WriteTarget.OldRow old;
  private final Scope scope;
  private final Plan matches;
  private final ChangedRows changed;
  private final List<Field> extras;
  private final @Nullable PassedRows passed;
  private final boolean joins;

  private UpdateBinder(
      Modification statement,
      List<FromItem> from,
      @Nullable Expression where,
      List<Query.Item> returning,
      Scope root) {
    target = WriteTarget.of(statement, root.binding());
    LockingSubquery lockingSubquery = LockingSubquery.find(statement, from, where, target);
    if (lockingSubquery != null) {
      root.binding().allow(lockingSubquery);
    }
    tables = new CommonTables(statement.with(), root);
    Scope level = tables.scope().nested();
    old = target.newOldRow();
    Rows rows = target.scan(old, level);
    List<Range> others = List.of();
    joins = !from.isEmpty();
    if (joins) {
      Rows joined = new FromBinder(level).list(from, rows.ranges());
      if (!Collections.disjoint(Plans.freeColumns(joined.plan()), old.columns())) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "invalid reference to FROM-clause entry for table \"" + target.relation().name() + '"');
      }
      others = joined.ranges();
      rows = JoinBinder.cross(rows, joined);
    }
    scope = level.with(rows.ranges());
    Expr condition =
        target.discreet(
            where == null ? Exprs.TRUE : scope.in(Clause.WHERE).condition(where), joins, old);
    matches = where == null ? rows.plan() : new Plan.Filter(rows.plan(), condition);
    if (lockingSubquery != null) {
      lockingSubquery.requireJoinByKey(
          matches instanceof Plan.Filter filter ? filter.condition() : Exprs.FALSE, old);
    }
    passed =
        lockingSubquery == null
            ? null
            : new PassedRows(
                lockingSubquery,
                lockingSubquery.isCommonTableOf(statement) ? root : tables.scope());
    changed = new ChangedRows(target);
    extras = changed.bindReturning(returning, others, tables, level);
  }

  static Program.Write<Plan> update(Update update, Scope root) {
    UpdateBinder binder =
        new UpdateBinder(update, update.from(), update.where(), update.returning(), root);
    binder.target.need(Access.Privilege.UPDATE);
    return binder.finish(
        Program.Command.UPDATE,
        Program.Action.UPDATE,
        newRow(binder.target, binder.old, update.updates(), binder.scope));
  }

  static Program.Write<Plan> delete(Delete delete, Scope root) {
    UpdateBinder binder =
        new UpdateBinder(delete, delete.using(), delete.where(), delete.returning(), root);
    binder.target.need(Access.Privilege.DELETE);
    return binder.finish(
        Program.Command.DELETE, Program.Action.DELETE, Exprs.references(binder.old.columns()));
  }

  private Program.Write<Plan> finish(
      Program.Command command, Program.Action action, List<Expr> newRow) {
    List<Field> changes = target.changes(WriteTarget.action(action), old, newRow);
    changes.addAll(target.forTriggers(old));
    changes.addAll(extras);
    Plan rows =
        scope
            .binding()
            .project(
                passed == null || !joins ? matches : passed.inOrder(matches, old, changes),
                changes);
    return target.finish(
        command, tables.around(passed == null ? rows : passed.before(rows)), null, changed);
  }

  /** The old row after the clauses of a SET. */
  static List<Expr> newRow(
      WriteTarget target, WriteTarget.OldRow old, List<SetClause> clauses, Scope outer) {
    Scope scope = outer.in(Clause.UPDATE);
    List<Expr> row = Exprs.references(old.columns());
    // Whether each column was set in part, which may be done more than once.
    Map<Integer, Boolean> assigned = new HashMap<>();
    for (SetClause clause : clauses) {
      for (int i = 0; i < clause.columns().size(); i++) {
        int index = target.indexOf(clause.columns().get(i));
        target.noteSet(index);
        Definition.TableColumn column = target.columns().get(index);
        Expression written = clause.parenthesized() ? part(clause, i) : clause.value();
        Expression replicated = replicated(written, scope);
        written = replicated == null ? written : replicated;
        boolean inPart = !clause.subscripts().isEmpty();
        row.set(
            index,
            inPart
                ? target.assign(index, CompositeBinder.withElement(row.get(index), clause, scope))
                : written instanceof Expression.Default
                    ? target.defaultInUpdate(index)
                    : written != null
                        ? target.assign(index, written, scope)
                        : target.assign(index, subqueryColumn(clause, i, scope)));
        Boolean earlier = assigned.put(index, inPart);
        if (earlier != null && !(earlier && inPart)) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "multiple assignments to same column \"" + column.name() + '"');
        }
        if ((column.generated()
                || (target.declared(index).identity() == Definition.Identity.ALWAYS
                    && replicated == null))
            && (!(written instanceof Expression.Default) || target.isView())) {
          throw new SqlException(
              SqlState.GENERATED_ALWAYS,
              "column \"" + column.name() + "\" can only be updated to DEFAULT");
        }
      }
    }
    return row;
  }

  /** The value in {@code turntable.replicated(value)}, by which a replica sets an identity. */
  private static @Nullable Expression replicated(@Nullable Expression written, Scope scope) {
    return written instanceof Expression.FunctionCall call
            && call.name().toString().equals("turntable.replicated")
            && call.arguments().size() == 1
            && scope.binding().slots().namespace().mayReplicate()
        ? call.arguments().getFirst()
        : null;
  }

  /** One field of the row that several columns are set to, or null if that row is a subquery. */
  private static @Nullable Expression part(SetClause clause, int index) {
    if (clause.value() instanceof Expression.Subquery) {
      return null;
    }
    if (!(clause.value() instanceof Expression.RowOf row)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression");
    }
    if (row.fields().stream().anyMatch(Expression.Star.class::isInstance)) {
      throw SqlException.unsupported("a star in the row of a SET");
    }
    requireWidth(clause, row.fields().size());
    return row.fields().get(index);
  }

  private static Expr subqueryColumn(SetClause clause, int index, Scope scope) {
    Plan query = SubqueryBinder.query(((Expression.Subquery) clause.value()).query(), scope);
    requireWidth(clause, query.output().size());
    if (index > 0 && scope.binding().isVolatile(query)) {
      throw SqlException.unsupported("setting several columns from a volatile subquery");
    }
    return SubqueryBinder.scalar(
        scope.binding().project(query, Field.of(List.of(query.output().get(index)))));
  }

  private static void requireWidth(SetClause clause, int width) {
    if (width != clause.columns().size()) {
      throw new SqlException(
              SqlState.SYNTAX_ERROR, "number of columns does not match number of values")
          .at(clause.value().position());
    }
  }
}
