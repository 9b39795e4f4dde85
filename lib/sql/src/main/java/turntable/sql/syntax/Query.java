package turntable.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;

/** A query with the clauses that apply to its whole result. */
public record Query(
    @Nullable With with,
    Body body,
    List<Ordering> order,
    @Nullable Expression limit,
    @Nullable Expression offset,
    boolean withTies,
    List<Locking> locking)
    implements Statement.Plannable {
  /** Whether it is a select list, with no other clause. */
  public boolean isOnlyList() {
    return body instanceof Select select
        && equals(of(select))
        && !select.distinct()
        && select.from().isEmpty()
        && select.where() == null
        && select.groupBy().isEmpty()
        && select.having() == null;
  }

  /** Null unless it is just one expression, without a subquery. */
  public @Nullable Expression onlyExpression() {
    return isOnlyList()
            && body instanceof Select select
            && select.items().size() == 1
            && Nodes.all(Query.class, select).findAny().isEmpty()
        ? select.items().getFirst().value()
        : null;
  }

  public static Query of(Body body) {
    return new Query(null, body, List.of(), null, null, false, List.of());
  }

  public sealed interface Body {}

  /** {@code distinctOn} is empty for a plain DISTINCT. */
  public record Select(
      boolean distinct,
      List<Expression> distinctOn,
      List<Item> items,
      List<FromItem> from,
      @Nullable Expression where,
      List<Grouping> groupBy,
      boolean distinctGroups,
      @Nullable Expression having,
      List<NamedWindow> windows)
      implements Body {}

  public record ValueRows(List<List<Expression>> rows) implements Body {}

  public record Combination(Plan.SetKind kind, boolean all, Query left, Query right)
      implements Body {}

  public record Item(Expression value, @Nullable String alias) {}

  public record Ordering(Expression value, boolean descending, boolean nullsFirst) {}

  public record NamedWindow(String name, WindowSpec spec) {}

  public record With(boolean recursive, List<CommonTable> tables) {}

  /** {@code inlined} is set for NOT MATERIALIZED, which only PostgreSQL's planner heeds. */
  public record CommonTable(
      String name,
      List<String> columns,
      boolean materialized,
      boolean inlined,
      Statement.Plannable query,
      int position) {}

  /** FOR UPDATE or one of its weaker forms; {@code tables} is empty for all of them. */
  public record Locking(
      Program.Command command, Program.Strength strength, List<QualifiedName> tables) {}

  /** One element of GROUP BY. */
  public sealed interface Grouping {}

  /** Expressions that are in or out of a grouping set together; none for {@code ()}. */
  public record GroupKeys(List<Expression> keys) implements Grouping {}

  public record Rollup(List<GroupKeys> units) implements Grouping {}

  public record Cube(List<GroupKeys> units) implements Grouping {}

  public record GroupingSets(List<Grouping> sets) implements Grouping {}
}
