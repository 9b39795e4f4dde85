package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/**
 * A FROM item that also gives the columns from which its computed ones are made. Keeping those, and
 * not the results, computes nothing that the statement would leave alone, such as a guarded
 * division.
 *
 * @param recipes by id, how to make a column from the plan's own and from those outside it
 * @param condition over the same columns, what must still hold if some of them have changed
 */
record Ingredients(Plan plan, Map<Integer, Expr> recipes, Expr condition) {
  private static Ingredients asItIs(Plan plan) {
    return new Ingredients(plan, Map.of(), Exprs.TRUE);
  }

  Expr made(Expr value) {
    return Exprs.substitute(value, recipes);
  }

  private Set<Column> read() {
    Set<Column> read = Exprs.freeColumns(condition);
    recipes.values().forEach(recipe -> read.addAll(Exprs.freeColumns(recipe)));
    return read;
  }

  /** Takes items apart, in which the rows of the {@code locked} slots may have changed. */
  record Finder(Binding binding, List<Integer> locked) {
    Ingredients of(Plan item, Set<Column> wanted) {
      return of(item, wanted, true);
    }

    private Ingredients of(Plan plan, Set<Column> wanted, boolean inChanging) {
      boolean changes = inChanging && mayChange(plan);
      if (changes && isComputedApart(plan)) {
        return asItIs(plan);
      }
      return switch (plan) {
        case Plan.Project project -> ofProject(project, wanted, changes);
        case Plan.Filter(Plan input, Expr condition) -> {
          Expr again = changes ? condition : Exprs.TRUE;
          Ingredients under = of(input, with(wanted, again), changes);
          yield new Ingredients(
              new Plan.Filter(under.plan(), condition),
              under.recipes(),
              both(under.condition(), under.made(again)));
        }
        case Plan.Join join when join.kind() != Plan.JoinKind.FULL -> ofJoin(join, wanted, changes);
        case Plan.Values(var rows, var output) when changes && rows.size() == 1 -> {
          List<Plan.Assignment> row = new ArrayList<>();
          output.forEach(it -> row.add(new Plan.Assignment(it, rows.getFirst().get(row.size()))));
          yield of(new Plan.Project(FromBinder.ONE_ROW, row), wanted, true);
        }
        default -> asItIs(plan);
      };
    }

    /** The optional side of an outer join, whose columns are NULL once it no longer matches. */
    Ingredients optional(Plan side, Set<Column> wanted, Expr match) {
      Ingredients found = mayChange(side) ? of(side, with(wanted, match)) : asItIs(side);
      Plan plan = found.plan();
      Expr matches = both(found.condition(), found.made(match));
      if (!found.equals(asItIs(side))) {
        List<Plan.Assignment> columns = Plans.passOn(plan.output());
        columns.add(binding.assignment("present", Exprs.TRUE));
        plan = new Plan.Project(plan, columns);
        matches = onlyIf(new Expr.Reference(columns.getLast().column()), matches);
      }
      Map<Integer, Expr> recipes = new HashMap<>();
      for (Column column : side.output().stream().filter(wanted::contains).toList()) {
        recipes.put(column.id(), onlyIf(matches, found.made(new Expr.Reference(column))));
      }
      return new Ingredients(plan, recipes, Exprs.TRUE);
    }

    private Ingredients ofProject(Plan.Project project, Set<Column> wanted, boolean changes) {
      List<Plan.Assignment> repeatable =
          project.assignments().stream()
              .filter(it -> wanted.contains(it.column()) && isRepeatable(it.value(), changes))
              .toList();
      Set<Column> read = new HashSet<>();
      repeatable.forEach(it -> read.addAll(Exprs.freeColumns(it.value())));
      Ingredients input = of(project.input(), read, changes);
      Map<Integer, Expr> recipes = new HashMap<>();
      repeatable.forEach(it -> recipes.put(it.column().id(), input.made(it.value())));
      Set<Column> parts = new Ingredients(project, recipes, input.condition()).read();
      project.output().forEach(parts::remove);
      List<Plan.Assignment> columns = new ArrayList<>(project.assignments());
      columns.addAll(Plans.passOn(input.plan().output().stream().filter(parts::contains).toList()));
      return new Ingredients(new Plan.Project(input.plan(), columns), recipes, input.condition());
    }

    private boolean isRepeatable(Expr value, boolean changes) {
      return !binding.isVolatile(value)
          && (!Exprs.any(value, node -> Exprs.subquery(node) != null)
              || (changes && !Exprs.freeColumns(value).isEmpty()));
    }

    private Ingredients ofJoin(Plan.Join join, Set<Column> wanted, boolean changes) {
      boolean inner = join.kind() == Plan.JoinKind.INNER;
      boolean flipped = join.kind() == Plan.JoinKind.RIGHT;
      Plan side = flipped ? join.left() : join.right();
      Expr again = inner && changes ? join.condition() : Exprs.TRUE;
      Set<Column> read = with(wanted, again);
      Ingredients second =
          inner && (changes || !join.lateral())
              ? of(side, read, changes)
              : changes ? optional(side, read, join.condition()) : asItIs(side);
      read.addAll(second.read());
      Ingredients first = of(flipped ? join.right() : join.left(), read, changes);
      Map<Integer, Expr> recipes = new HashMap<>(first.recipes());
      second.recipes().forEach((id, recipe) -> recipes.put(id, first.made(recipe)));
      return new Ingredients(
          new Plan.Join(
              join.kind(),
              flipped ? second.plan() : first.plan(),
              flipped ? first.plan() : second.plan(),
              join.condition(),
              join.lateral()),
          recipes,
          both(
              both(first.condition(), first.made(second.condition())),
              Exprs.substitute(again, recipes)));
    }

    private boolean mayChange(Plan item) {
      return !Plans.freeColumns(item).isEmpty()
          || locked.stream().anyMatch(slot -> JoinedPairs.scans(item, slot));
    }

    /**
     * Whether PostgreSQL keeps a subquery's rows as they are, and tests none of its terms again.
     */
    private boolean isComputedApart(Plan item) {
      return switch (item) {
        case Plan.Project project ->
            project.assignments().stream().anyMatch(it -> binding.isVolatile(it.value()))
                || isComputedApart(project.input());
        case Plan.Filter filter -> isComputedApart(filter.input());
        case Plan.SameColumns _, Plan.Aggregate _, Plan.Window _ -> true;
        default -> false;
      };
    }
  }

  private static Set<Column> with(Set<Column> columns, Expr reader) {
    Set<Column> all = new HashSet<>(columns);
    all.addAll(Exprs.freeColumns(reader));
    return all;
  }

  static Expr both(Expr one, Expr other) {
    return Exprs.and(Stream.of(one, other).flatMap(it -> Exprs.conjuncts(it).stream()).toList());
  }

  private static Expr onlyIf(Expr condition, Expr value) {
    return new Expr.Case(
        List.of(new Expr.When(condition, value)), Coercions.nullOf(value.type()), value.type());
  }
}
