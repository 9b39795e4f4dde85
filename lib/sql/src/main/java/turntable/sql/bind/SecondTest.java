package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.type.SqlType;

/**
 * Derives the query that tests a changed row again. As in PostgreSQL, the row keeps what it was
 * joined to and its place in the order. So each row of the first query carries the joined values,
 * and the second reads such pairs in place of the other tables.
 */
abstract class SecondTest {
  /** {@code changes} has the carried values as its last columns. */
  record Queries(Plan changes, Plan recheck) {}

  final Binding binding;
  final Column number;
  private final List<Plan.Assignment> carried = new ArrayList<>();

  /** The carried values that a projection of the changes has computed, and later ones pass on. */
  private final Set<Column> computed = new HashSet<>();

  SecondTest(Binding binding) {
    this.binding = binding;
    this.number = binding.column("_pair", SqlType.INT8);
  }

  /** As {@link #pin(Plan, Set)}, for a join or a single item of FROM. */
  abstract Queries pinFrom(Plan from, Set<Column> needed);

  /** What a pair has after its carried values. The number is the last. */
  abstract List<Column> labels();

  /** The second query gives the columns of the first, and then the pair's number. */
  final Queries derive(Plan changes) {
    Queries both = pin(changes, new HashSet<>(changes.output()));
    return new Queries(both.changes(), only(both.recheck(), changes.output()));
  }

  private Plan only(Plan recheck, List<Column> output) {
    return recheck instanceof Plan.With with
        ? new Plan.With(with.id(), with.definition(), only(with.input(), output))
        : new Plan.Project(
            recheck, Plans.passOn(Stream.concat(output.stream(), Stream.of(number)).toList()));
  }

  /** The second query needs to give only the {@code needed} columns, and those of the pair. */
  final Queries pin(Plan plan, Set<Column> needed) {
    return switch (plan) {
      case Plan.Project project -> pinItems(project, needed);
      case Plan.Filter(Plan input, Expr condition) -> {
        Expr again =
            Exprs.and(
                Exprs.conjuncts(condition).stream().map(this::pinTerm).map(this::again).toList());
        needed.addAll(Exprs.freeColumns(again));
        Queries under = pin(input, needed);
        yield new Queries(
            new Plan.Filter(under.changes(), condition), new Plan.Filter(under.recheck(), again));
      }
      case Plan.With(int id, Plan definition, Plan input) -> {
        Queries under = pin(input, needed);
        yield new Queries(
            new Plan.With(id, definition, under.changes()),
            CommonTables.uses(under.recheck(), id) == 0
                ? under.recheck()
                : new Plan.With(id, definition, under.recheck()));
      }
      case Plan.SameColumns ordered -> {
        Queries under = pin(ordered.input(), needed);
        yield new Queries(Plans.mapChildren(plan, _ -> under.changes()), under.recheck());
      }
      default -> pinFrom(plan, needed);
    };
  }

  private Queries pinItems(Plan.Project project, Set<Column> needed) {
    int first = carried.size();
    List<Plan.Assignment> again = new ArrayList<>();
    for (Plan.Assignment it : project.assignments()) {
      if (needed.contains(it.column())) {
        again.add(new Plan.Assignment(it.column(), again(it.value())));
      }
    }
    again.forEach(it -> needed.addAll(Exprs.freeColumns(it.value())));
    Queries under = pin(project.input(), needed);
    List<Plan.Assignment> changes = new ArrayList<>(project.assignments());
    for (Plan.Assignment value : carried.subList(first, carried.size())) {
      changes.addAll(
          computed.add(value.column()) ? List.of(value) : Plans.passOn(List.of(value.column())));
    }
    again.addAll(Plans.passOn(pairColumns()));
    return new Queries(
        new Plan.Project(under.changes(), changes), new Plan.Project(under.recheck(), again));
  }

  /** How the second query computes a value of the first. */
  Expr again(Expr value) {
    return value;
  }

  /** Whether PostgreSQL makes a join of this term of a condition. */
  static boolean isJoin(Expr term, Binding binding) {
    return switch (term) {
      case Expr.CompareSubquery(var how, boolean all, var values, Plan query) ->
          how == Expr.Comparison.EQUAL
              && !all
              && values.stream().noneMatch(binding::isVolatile)
              && values.stream().anyMatch(value -> !Exprs.freeColumns(value).isEmpty())
              && Plans.freeColumns(query).isEmpty();
      case Expr.Exists(Plan query) -> correlation(query, binding) != null;
      case Expr.Not(Expr.Exists(Plan query)) -> correlation(query, binding) != null;
      default -> false;
    };
  }

  /** The filter of a plain subquery that refers to the outer row there, and nowhere else. */
  private static Plan.@Nullable Filter correlation(Plan query, Binding binding) {
    return withoutShape(query) instanceof Plan.Filter filter
            && !(filter.input() instanceof Plan.Aggregate)
            && Plans.freeColumns(filter.input()).isEmpty()
            && !Plans.freeColumns(filter).isEmpty()
            && !binding.isVolatile(filter.condition())
        ? filter
        : null;
  }

  /** Under EXISTS, PostgreSQL drops what cannot change whether there is a row. */
  private static Plan withoutShape(Plan query) {
    return switch (query) {
      // Two select lists in a row are a subquery in FROM.
      case Plan.Project(Plan input, _) ->
          input instanceof Plan.Project ? input : withoutShape(input);
      case Plan.Sort sort -> withoutShape(sort.input());
      case Plan.Limit limit when limit.offset() == null -> withoutShape(limit.input());
      case Plan.Aggregate distinct
          when distinct.calls().isEmpty()
              && distinct.sets().isEmpty()
              && !distinct.keys().isEmpty() ->
          withoutShape(distinct.input());
      default -> query;
    };
  }

  /** The row must still fit the one that it found in a subquery. One that found none passes. */
  private Expr pinTerm(Expr term) {
    if (!isJoin(term, binding)) {
      return term;
    }
    if (term instanceof Expr.CompareSubquery in) {
      return Exprs.and(in.values().stream().map(this::unchanged).toList());
    }
    if (!(term instanceof Expr.Exists(Plan query)
        && withoutShape(query) instanceof Plan.Filter filter)) {
      return Exprs.TRUE;
    }
    List<Expr> terms = new ArrayList<>();
    List<Expr> inside = new ArrayList<>(Exprs.conjuncts(filter.condition()));
    List<Column> inner = filter.input().output();
    for (Expr part : Exprs.conjuncts(filter.condition())) {
      Expr equated = outerSide(part, inner);
      Set<Column> read = Exprs.freeColumns(part);
      if (equated != null) {
        terms.add(unchanged(equated));
      } else if (!Collections.disjoint(inner, read)
          && !inner.containsAll(read)
          && !Exprs.any(part, node -> Exprs.subquery(node) != null)) {
        Map<Integer, Expr> before = new HashMap<>();
        read.removeAll(inner);
        read.forEach(column -> before.put(column.id(), carry(new Expr.Reference(column))));
        inside.add(Exprs.substitute(part, before));
      }
    }
    terms.addFirst(
        new Expr.Exists(
            new Plan.Project(new Plan.Filter(filter.input(), Exprs.and(inside)), List.of())));
    return Exprs.and(terms);
  }

  /** The value of the outer row that a term equates with one of the inner row, if it does. */
  private static @Nullable Expr outerSide(Expr term, List<Column> inner) {
    if (term instanceof Expr.Compare(var how, Expr left, Expr right)
        && how == Expr.Comparison.EQUAL) {
      for (List<Expr> sides : List.of(List.of(left, right), List.of(right, left))) {
        if (Collections.disjoint(inner, Exprs.freeColumns(sides.getFirst()))
            && !Exprs.freeColumns(sides.getFirst()).isEmpty()
            && inner.containsAll(Exprs.freeColumns(sides.getLast()))) {
          return sides.getFirst();
        }
      }
    }
    return null;
  }

  private Expr unchanged(Expr value) {
    return new Expr.Compare(Expr.Comparison.EQUAL, value, carry(value));
  }

  /**
   * Has the pair carry what a value needs of an item. Its other columns are then {@code needed}.
   *
   * @param copies by id, the item's columns that are carried so far
   */
  final Expr fromPair(Expr value, Plan item, Map<Integer, Expr> copies, Set<Column> needed) {
    List<Column> own = item.output();
    for (Column part : Exprs.freeColumns(value)) {
      if (own.contains(part)) {
        copies.computeIfAbsent(part.id(), _ -> carry(new Expr.Reference(part)));
      } else {
        needed.add(part);
      }
    }
    return Exprs.substitute(value, copies);
  }

  final Expr carry(Expr value) {
    carried.add(binding.assignment("_joined" + carried.size(), value));
    return new Expr.Reference(carried.getLast().column());
  }

  final List<Column> pairColumns() {
    return Stream.concat(carried.stream().map(Plan.Assignment::column), labels().stream()).toList();
  }
}
