package turntable.sql.bind;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.schema.Access;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.*;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.Query;

/**
 * The locking subquery by which an UPDATE or DELETE picks its rows, as a worker on a queue does:
 * {@code WHERE id IN (SELECT id FROM jobs LIMIT 1 FOR UPDATE SKIP LOCKED)}. The subquery reads the
 * target's own slot. That is exact only if the statement changes just the rows that the subquery
 * locks, so the two must be joined by the primary key and nothing else. Any other is one of the
 * {@link NestedLocks}.
 */
final class LockingSubquery {
  private final Query query;
  private final WriteTarget target;

  /** The terms of the subquery, as the write reads it, that only {@link PassedRows} test again. */
  private final Set<Expr> settled = new HashSet<>();

  /** Queries that have a second test of their own. */
  private final Map<Plan, Plan> retests = new HashMap<>();

  private @Nullable Integer lateTies;

  /** Whether the statement reads it as a single value. */
  private boolean scalar;

  private LockingSubquery(Query query, WriteTarget target) {
    this.query = query;
    this.target = target;
  }

  Query query() {
    return query;
  }

  WriteTarget target() {
    return target;
  }

  boolean hasSettledTerms() {
    return !settled.isEmpty();
  }

  /** As {@link Program.Write#lateTies}. */
  @Nullable Integer lateTies() {
    return lateTies;
  }

  boolean isScalar() {
    return scalar;
  }

  void pickFirst(int ties) {
    lateTies = ties;
  }

  void retestAs(Plan rows, Plan secondTest) {
    retests.put(rows, secondTest);
  }

  /** Under KEY SHARE a row can change after its test. A joined one keeps what it was joined to. */
  private boolean isSettled(Expr term) {
    return LockBinder.strength(query) == Program.Strength.KEY_SHARE
        || (LockBinder.command(query) == Program.Command.LOCK
            && SecondTest.isJoin(term, target.binding()));
  }

  /**
   * Null unless the statement has a locking query as its only CTE, its only FROM item, or the right
   * side of its only condition.
   */
  static @Nullable LockingSubquery find(
      Modification statement, List<FromItem> from, @Nullable Expression where, WriteTarget target) {
    Query inCondition =
        where instanceof QuantifiedQuery in
            ? in.query()
            : where instanceof Infix(var _, var _, Subquery right, var _) ? right.query() : null;
    Query query =
        from.isEmpty()
            ? inCondition
            : from.size() == 1 && from.getFirst() instanceof FromItem.Derived derived
                ? derived.query()
                : null;
    Query.With with = statement.with();
    if (with != null
        && with.tables().size() == 1
        && !NestedLocks.isHoisted(with.tables().getFirst())
        && with.tables().getFirst().query() instanceof Query common
        && readsWhole(query, from, with.tables().getFirst().name())) {
      query = common;
    }
    return query == null || query.locking().isEmpty() ? null : new LockingSubquery(query, target);
  }

  private static boolean readsWhole(@Nullable Query query, List<FromItem> from, String table) {
    List<FromItem> items =
        query == null
            ? from
            : QueryBinder.isBare(query)
                    && query.body() instanceof Query.Select select
                    && select.where() == null
                ? select.from()
                : List.of();
    return items.size() == 1
        && items.getFirst() instanceof FromItem.Named named
        && named.name().toString().equals(table);
  }

  /** Whether the subquery is the statement's WITH query, and so does not see that name. */
  boolean isCommonTableOf(Modification statement) {
    return statement.with() != null && statement.with().tables().getFirst().query().equals(query);
  }

  static SqlException unsupported() {
    return SqlException.unsupported("FOR UPDATE inside this kind of statement");
  }

  /**
   * The writer that picks the rows also computes their changes. In a statement that runs as {@link
   * Pieces}, it lacks the session's values, and cannot share its own with the proxy.
   */
  static void requireWriterCanPick(BoundStatement statement) {
    if (statement.program() instanceof Program.Write<Plan> write
        && write.subqueryLock() != null
        && Pieces.areNeeded(statement)
        && !WriteDivider.canPick(statement)) {
      throw unsupported();
    }
  }

  /** Whether binding failed because a locking query needs a step of its own. */
  static boolean isNotEnough(SqlException error) {
    return error.getMessage().equals(unsupported().getMessage());
  }

  /** Binds the subquery's body. */
  Plan bind(Scope scope) {
    Plan plan = bind(scope, target.newOldRow(), List.of());
    for (Plan node = plan; !(node instanceof Plan.Scan); node = Plans.children(node).getFirst()) {
      if (node instanceof Plan.Filter filter) {
        Exprs.conjuncts(filter.condition()).stream().filter(this::isSettled).forEach(settled::add);
      }
    }
    return plan;
  }

  /** The {@code carried} values of the row follow the subquery's own. */
  Plan bind(Scope scope, WriteTarget.OldRow row, List<Field> carried) {
    if (!(query.body() instanceof Query.Select select)
        || select.from().size() != 1
        || !(select.from().getFirst() instanceof FromItem.Named table)
        || CommonTables.read(table.name(), scope) != null
        || scope.binding().slots().find(table.name()).id() != target.relation().id()) {
      throw unsupported();
    }
    target.need(Access.Privilege.SELECT);
    target.needOnlyRight(Access.Privilege.UPDATE);
    SelectBinder binder =
        new SelectBinder(query, select, target.scan(row, table.alias(), scope), scope);
    Plan plan = binder.bind(carried);
    binder.requireLockable();
    if (!Plans.freeColumns(plan).isEmpty() || scope.binding().isVolatile(plan)) {
      throw unsupported();
    }
    return plan;
  }

  /**
   * The write without its subquery's LIMIT and OFFSET, to test again the rows that those picked.
   */
  Plan withoutLimit(Plan changes, int targetSlot) {
    if (changes instanceof Plan.Limit limit && JoinedPairs.scans(limit, targetSlot)) {
      return withoutLimit(limit.input(), targetSlot);
    }
    Plan retest = retests.get(changes);
    if (retest != null) {
      return retest;
    }
    if (changes instanceof Plan.Filter(Plan input, Expr condition)
        && Exprs.conjuncts(condition).stream().anyMatch(settled::contains)) {
      return new Plan.Filter(
          withoutLimit(input, targetSlot),
          Exprs.and(
              Exprs.conjuncts(condition).stream().filter(it -> !settled.contains(it)).toList()));
    }
    return Plans.mapExpressions(
        Plans.mapChildren(changes, child -> withoutLimit(child, targetSlot)),
        expr -> withoutLimit(expr, targetSlot));
  }

  private Expr withoutLimit(Expr expr, int targetSlot) {
    if (expr instanceof Expr.Compare(var how, Expr key, Expr.ScalarSubquery one)
        && JoinedPairs.scans(one.query(), targetSlot)) {
      // It may now give several rows.
      return new Expr.CompareSubquery(
          how, false, List.of(key), withoutLimit(one.query(), targetSlot));
    }
    return Exprs.mapSubquery(
        Exprs.mapChildren(expr, child -> withoutLimit(child, targetSlot)),
        query -> withoutLimit(query, targetSlot));
  }

  /** Checks that the statement's condition equates the two sides' primary keys. */
  void requireJoinByKey(Expr condition, WriteTarget.OldRow old) {
    Set<Column> joined = new HashSet<>();
    for (Expr term : Exprs.conjuncts(condition)) {
      scalar |= term instanceof Expr.Compare(_, _, Expr.ScalarSubquery _);
      switch (term) {
        case Expr.CompareSubquery(var how, var all, var values, var rows)
            when how == Expr.Comparison.EQUAL && !all ->
            IntStream.range(0, values.size())
                .forEach(i ->
                    joined.add(
                        ownSide(values.get(i), new Expr.Reference(rows.output().get(i)), old)));
        case Expr.Compare(var how, var left, var right) when how == Expr.Comparison.EQUAL ->
            joined.add(
                ownSide(
                    left,
                    right instanceof Expr.ScalarSubquery one
                        ? new Expr.Reference(one.query().output().getFirst())
                        : right,
                    old));
        default -> throw unsupported();
      }
    }
    if (!joined.equals(
        Slots.primaryKey(target.table()).stream()
            .map(old.columns()::get)
            .collect(Collectors.toSet()))) {
      throw unsupported();
    }
  }

  /** Of two copies of one stored column, the target's. */
  private Column ownSide(Expr left, Expr right, WriteTarget.OldRow old) {
    if (left instanceof Expr.Reference(var one)
        && right instanceof Expr.Reference(var other)
        && target.binding().sameOrigin(one, other)
        && old.columns().contains(one) != old.columns().contains(other)) {
      return old.columns().contains(one) ? one : other;
    }
    throw unsupported();
  }
}
