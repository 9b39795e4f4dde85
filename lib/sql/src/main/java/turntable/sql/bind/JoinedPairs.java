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
import turntable.sql.plan.Source;
import turntable.sql.type.SqlType;

/**
 * Derives the query by which a write tests a changed row again. As in PostgreSQL, the row keeps
 * what it was joined to and its place in the order. So each row of changes carries the joined
 * values, and the new query reads those in place of the other tables.
 */
final class JoinedPairs {
  /** {@code changes} has the carried values as its last columns. */
  record Queries(Plan changes, Plan recheck) {}

  private final WriteTarget target;
  private final Binding binding;
  private final int targetSlot;
  private final Column rowId;
  private final Column number;
  private final List<Plan.Assignment> carried = new ArrayList<>();

  /** The carried values that a projection of the changes has computed, and later ones pass on. */
  private final Set<Column> computed = new HashSet<>();

  /** Whether running the changes over the row alone could give another answer. */
  private boolean differs;

  private JoinedPairs(WriteTarget target, int targetSlot) {
    this.target = target;
    this.binding = target.binding();
    this.targetSlot = targetSlot;
    this.rowId = binding.column("_for_row", SqlType.INT8);
    this.number = binding.column("_pair", SqlType.INT8);
  }

  /** Null if the changes themselves serve. */
  static @Nullable Queries of(Plan changes, WriteTarget target, int targetSlot) {
    JoinedPairs pairs = new JoinedPairs(target, targetSlot);
    if (!pairs.canPin(changes) || !pairs.differs) {
      return null;
    }
    Queries both = pairs.pin(changes, new HashSet<>(changes.output()));
    return new Queries(both.changes(), pairs.only(both.recheck(), changes.output()));
  }

  private Plan only(Plan recheck, List<Column> output) {
    return recheck instanceof Plan.With with
        ? new Plan.With(with.id(), with.definition(), only(with.input(), output))
        : new Plan.Project(
            recheck, Plans.passOn(Stream.concat(output.stream(), Stream.of(number)).toList()));
  }

  /** Whether a plan reads a slot, other than in a subquery. */
  static boolean scans(Plan plan, int slot) {
    return plan instanceof Plan.Scan scan
        ? scan.slot() == slot
        : Plans.children(plan).stream().anyMatch(child -> scans(child, slot));
  }

  private boolean canPin(Plan plan) {
    differs |=
        plan instanceof Plan.Join
            || plan instanceof Plan.Sort
            || (plan instanceof Plan.Filter filter
                && Exprs.conjuncts(filter.condition()).stream().anyMatch(this::isJoin));
    return switch (plan) {
      case Plan.Scan scan -> scan.slot() == targetSlot;
      case Plan.DistinctOn _ -> false;
      case Plan.SameColumns same -> canPin(same.input());
      case Plan.Project project -> canPin(project.input());
      case Plan.Join join ->
          (!join.lateral() || isComputedApart(join.right()))
              && join.kind() != Plan.JoinKind.FULL
              && canPin(scans(join.left(), targetSlot) ? join.left() : join.right());
      default -> false;
    };
  }

  /**
   * Whether PostgreSQL keeps the rows of a lateral item as they are, and tests none of its terms
   * again.
   */
  private static boolean isComputedApart(Plan item) {
    return item instanceof Plan.Project project
        ? isComputedApart(project.input())
        : item instanceof Plan.FunctionScan
            || item instanceof Plan.Limit
            || item instanceof Plan.Aggregate
            || item instanceof Plan.Sort;
  }

  /** The second query needs to give only the {@code needed} columns, and those of the pair. */
  private Queries pin(Plan plan, Set<Column> needed) {
    return switch (plan) {
      case Plan.Project project -> pin(project, needed);
      case Plan.Join join -> pin(join, needed);
      case Plan.Filter(Plan input, Expr condition) -> {
        Expr again = Exprs.and(Exprs.conjuncts(condition).stream().map(this::pin).toList());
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
      default ->
          new Queries(plan, new Plan.Join(Plan.JoinKind.INNER, plan, pairs(), isFor(plan), false));
    };
  }

  private Queries pin(Plan.Project project, Set<Column> needed) {
    List<Plan.Assignment> again =
        new ArrayList<>(
            project.assignments().stream().filter(it -> needed.contains(it.column())).toList());
    again.forEach(it -> needed.addAll(Exprs.freeColumns(it.value())));
    int first = carried.size();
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

  private Queries pin(Plan.Join join, Set<Column> needed) {
    boolean onLeft = scans(join.left(), targetSlot);
    Plan own = onLeft ? join.left() : join.right();
    needed.addAll(Exprs.freeColumns(join.condition()));
    boolean inner = join.kind() == Plan.JoinKind.INNER;
    boolean merges = !inner && onLeft == (join.kind() == Plan.JoinKind.RIGHT);
    Plan side = onLeft ? join.right() : join.left();
    List<Column> others = side.output().stream().filter(needed::contains).toList();
    Ingredients other =
        (inner || merges) && !join.lateral()
            ? Ingredients.of(side, needed, binding)
            : new Ingredients(side, Map.of());
    Map<Integer, Expr> copies = carry(others, other.recipes());
    Expr condition = Exprs.substitute(join.condition(), copies);
    Queries under =
        merges
            // A source row whose match is gone is then not matched.
            ? new Queries(
                own,
                new Plan.Join(
                    Plan.JoinKind.LEFT,
                    pairs(),
                    own,
                    Exprs.and(
                        Stream.concat(Stream.of(isFor(own)), Exprs.conjuncts(condition).stream())
                            .toList()),
                    false))
            : pin(own, needed);
    Plan rows = inner ? new Plan.Filter(under.recheck(), condition) : under.recheck();
    List<Plan.Assignment> columns = Plans.passOn(rows.output());
    for (Column column : others) {
      Expr copy = Exprs.substitute(new Expr.Reference(column), copies);
      columns.add(
          new Plan.Assignment(
              column,
              inner || merges
                  ? copy
                  : new Expr.Case(
                      List.of(new Expr.When(condition, copy)),
                      Coercions.nullOf(column.type()),
                      column.type())));
    }
    return new Queries(
        new Plan.Join(
            join.kind(),
            onLeft ? under.changes() : other.plan(),
            onLeft ? other.plan() : under.changes(),
            join.condition(),
            join.lateral()),
        new Plan.Project(rows, columns));
  }

  /** Whether PostgreSQL makes a join of this term of a condition. */
  private boolean isJoin(Expr term) {
    return switch (term) {
      case Expr.CompareSubquery(var how, boolean all, var values, Plan query) ->
          how == Expr.Comparison.EQUAL
              && !all
              && values.stream().noneMatch(binding::isVolatile)
              && values.stream().anyMatch(value -> !Exprs.freeColumns(value).isEmpty())
              && Plans.freeColumns(query).isEmpty();
      case Expr.Exists(Plan query) -> correlation(query) != null;
      case Expr.Not(Expr.Exists(Plan query)) -> correlation(query) != null;
      default -> false;
    };
  }

  /** The filter of a plain subquery that refers to the outer row there, and nowhere else. */
  private Plan.@Nullable Filter correlation(Plan query) {
    return query instanceof Plan.Project(Plan.Filter filter, _)
            && !(filter.input() instanceof Plan.Aggregate)
            && Plans.freeColumns(filter.input()).isEmpty()
            && !Plans.freeColumns(filter).isEmpty()
            && !binding.isVolatile(filter.condition())
        ? filter
        : null;
  }

  /** The row must still equal the one that it found in a subquery. One that found none passes. */
  private Expr pin(Expr term) {
    if (!isJoin(term)) {
      return term;
    }
    if (term instanceof Expr.CompareSubquery in) {
      return Exprs.and(in.values().stream().map(this::unchanged).toList());
    }
    if (!(term instanceof Expr.Exists(Plan.Project(Plan.Filter filter, _)))) {
      return Exprs.TRUE;
    }
    List<Expr> terms = new ArrayList<>(List.of(term));
    List<Column> inner = filter.input().output();
    for (Expr part : Exprs.conjuncts(filter.condition())) {
      if (part instanceof Expr.Compare(var how, Expr left, Expr right)
          && how == Expr.Comparison.EQUAL) {
        for (List<Expr> sides : List.of(List.of(left, right), List.of(right, left))) {
          if (Collections.disjoint(inner, Exprs.freeColumns(sides.getFirst()))
              && !Exprs.freeColumns(sides.getFirst()).isEmpty()
              && inner.containsAll(Exprs.freeColumns(sides.getLast()))) {
            terms.add(unchanged(sides.getFirst()));
          }
        }
      }
    }
    return Exprs.and(terms);
  }

  private Expr unchanged(Expr value) {
    return new Expr.Compare(Expr.Comparison.EQUAL, value, carry(value));
  }

  /** By id, each column as the pair gives it. */
  private Map<Integer, Expr> carry(List<Column> columns, Map<Integer, Expr> recipes) {
    Map<Integer, Expr> kept = new HashMap<>();
    Map<Integer, Expr> copies = new HashMap<>();
    for (Column column : columns) {
      Expr recipe = recipes.getOrDefault(column.id(), new Expr.Reference(column));
      Exprs.freeColumns(recipe)
          .forEach(part -> kept.computeIfAbsent(part.id(), _ -> carry(new Expr.Reference(part))));
      copies.put(column.id(), Exprs.substitute(recipe, kept));
    }
    return copies;
  }

  private Expr carry(Expr value) {
    carried.add(binding.assignment("_joined" + carried.size(), value));
    return new Expr.Reference(carried.getLast().column());
  }

  private List<Column> pairColumns() {
    return Stream.concat(carried.stream().map(Plan.Assignment::column), Stream.of(rowId, number))
        .toList();
  }

  private Plan pairs() {
    List<Column> columns = pairColumns();
    return Slots.scan(
        binding.slots().add(target.relation(), Slots.keyless(Source.Role.JOINED, columns)),
        columns);
  }

  private Expr isFor(Plan stored) {
    Column id = stored.output().get(target.columns().size());
    return new Expr.Compare(
        Expr.Comparison.EQUAL, new Expr.Reference(id), new Expr.Reference(rowId));
  }
}
