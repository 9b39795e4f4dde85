package turntable.sql.bind;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.CallOrder;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Once;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;
import turntable.sql.type.SqlType;

/**
 * Takes off the top of a query what PostgreSQL does to each row as it is fetched: the limit, and
 * the select list unless that is sorted. Subqueries stay below, so what is taken off reads no
 * table.
 */
final class LateItems {
  private final Binding binding;
  private final boolean locking;
  private final List<Plan.With> commonTables = new ArrayList<>();

  /** Lowest first. */
  private final List<Plan> top = new ArrayList<>();

  private Plan.@Nullable Limit limit;
  private final Plan rest;

  LateItems(Plan query, boolean locking, Binding binding) {
    this.binding = binding;
    this.locking = locking;
    Plan plan = query;
    for (; plan instanceof Plan.With with; plan = with.input()) {
      commonTables.addFirst(with);
    }
    this.rest = withWhatIsRead(takeOff(new Plan.Project(plan, Plans.passOn(plan.output()))));
  }

  private Plan takeOff(Plan plan) {
    Plan rows = afterKeyOrder(takeOffLimit(plan));
    if (!(rows instanceof Plan.Project(Plan input, var items))) {
      return rows;
    }
    List<Plan.Assignment> early = new ArrayList<>();
    top.addFirst(
        new Plan.Project(
            input,
            items.stream()
                .map(it -> new Plan.Assignment(it.column(), withoutSubqueries(it.value(), early)))
                .toList()));
    if (early.isEmpty()) {
      return takeOff(input);
    }
    early.addAll(Plans.passOn(input.output()));
    return new Plan.Project(takeOffLimit(input), early);
  }

  private Plan afterKeyOrder(Plan rows) {
    return ties().isEmpty() ? CallOrder.sortedFirst(rows, binding.slots().sources()) : rows;
  }

  private Plan takeOffLimit(Plan plan) {
    if (limit != null || !(plan instanceof Plan.Limit it) || !(locking || it.ties().isEmpty())) {
      return plan;
    }
    limit = it;
    top.addFirst(it);
    return it.input();
  }

  /** A value that is not volatile moves as a whole, since a CASE may guard its subquery. */
  private Expr withoutSubqueries(Expr value, List<Plan.Assignment> early) {
    if (!Exprs.any(value, node -> Exprs.subquery(node) != null)) {
      return value;
    }
    if (Exprs.subquery(value) == null
        && (binding.isVolatile(value) || Exprs.any(value, Once::isStandIn))) {
      return Exprs.mapChildren(value, child -> withoutSubqueries(child, early));
    }
    early.add(binding.assignment("early", value));
    return new Expr.Reference(early.getLast().column());
  }

  private Plan withWhatIsRead(Plan rows) {
    Set<Column> read = new LinkedHashSet<>();
    ties().forEach(key -> read.addAll(Exprs.freeColumns(key.value())));
    top.forEach(node -> Plans.expressions(node).forEach(it -> read.addAll(Exprs.freeColumns(it))));
    read.retainAll(Set.copyOf(rows.output()));
    return new Plan.Project(rows, Plans.passOn(List.copyOf(read)));
  }

  /** The rows under what was taken off, with the columns that it reads. Ties' keys come first. */
  Plan rest() {
    return rest;
  }

  List<SortKey> ties() {
    return limit == null ? List.of() : limit.ties();
  }

  /** One row with the limit and the offset, either of which may be NULL. Null if there are none. */
  @Nullable Plan counts() {
    if (limit == null) {
      return null;
    }
    return binding.project(
        FromBinder.ONE_ROW,
        Stream.of(limit.count(), limit.offset())
            .map(it -> new Field("count", it == null ? Coercions.nullOf(SqlType.INT8) : it))
            .toList());
  }

  /** What was taken off, over some of the rows. It steps over so many of them, and has no limit. */
  Plan over(Plan rows, Expr skipped) {
    Plan plan = rows;
    for (Plan node : top) {
      if (node instanceof Plan.Project project) {
        plan = new Plan.Project(plan, project.assignments());
      } else if (((Plan.Limit) node).offset() != null) {
        plan = new Plan.Limit(plan, null, skipped, List.of());
      }
    }
    return plan;
  }

  /** Gives a part of the query the WITH queries that it reads. */
  Plan withCommonTables(Plan part) {
    Plan plan = part;
    for (Plan.With with : commonTables) {
      if (CommonTables.uses(plan, with.id()) > 0) {
        plan = new Plan.With(with.id(), with.definition(), plan);
      }
    }
    return plan;
  }
}
