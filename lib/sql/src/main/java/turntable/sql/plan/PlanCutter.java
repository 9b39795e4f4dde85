package turntable.sql.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.Functions;
import turntable.sql.type.SqlType;

/**
 * Cuts the largest parts that an engine can run out of a query that needs the proxy. A scan of a
 * new slot takes the place of each.
 */
public final class PlanCutter {
  private final List<Source> sources;
  private final List<Plan> parts = new ArrayList<>();

  public PlanCutter(List<Source> sources) {
    this.sources = sources;
  }

  /** In the order of their slots, which follow the statement's own. */
  public List<Plan> parts() {
    return parts;
  }

  /** {@code stored} has the roles of the slots that an engine is to read. */
  public Plan cut(Plan query, Set<Source.Role> stored) {
    return new Cut(stored, false).of(query, Set.copyOf(query.output()));
  }

  /** A draw from a sequence stays too, to keep its turn among those that routines make. */
  static boolean stays(Expr node) {
    return SessionValues.isSessionCall(node)
        || (node instanceof Expr.Call call && call.function().equals(Functions.nextValue()));
  }

  private final class Cut {
    private final Set<Source.Role> stored;

    /** Whether the plan may run many times in its statement. */
    private final boolean repeats;

    Cut(Set<Source.Role> stored, boolean repeats) {
      this.stored = stored;
      this.repeats = repeats;
    }

    Plan of(Plan plan, Set<Column> needed) {
      if (isPart(plan)) {
        List<Column> columns = plan.output().stream().filter(needed::contains).toList();
        // No engine has rows without columns.
        parts.add(
            new Plan.Project(
                plan,
                columns.isEmpty()
                    ? List.of(
                        new Plan.Assignment(
                            new Column(unusedId(plan), "row", SqlType.BOOL), Exprs.TRUE))
                    : Plans.passOn(columns)));
        Plan scan =
            new Plan.Scan(
                sources.size() + parts.size() - 1,
                IntStream.range(0, columns.size()).boxed().toList(),
                columns);
        return repeats ? keptIfDrawn(plan, scan) : scan;
      }
      Plan node = lowered(plan);
      Set<Column> read = new HashSet<>(needed);
      Plans.expressions(node).forEach(expr -> read.addAll(Exprs.freeColumns(expr)));
      switch (node) {
        case Plan.Join join -> read.addAll(Plans.freeColumns(join.right()));
        case Plan.With with -> read.addAll(with.definition().output());
        case Plan.SetOperation _, Plan.Recursive _ ->
            Plans.children(node).forEach(child -> read.addAll(child.output()));
        default -> {}
      }
      return Plans.mapExpressions(
          Plans.mapChildren(node, child -> forChild(node, child).of(child, read)),
          this::inSubqueries);
    }

    private Cut forChild(Plan node, Plan child) {
      return (node instanceof Plan.Join join && join.lateral() && child.equals(join.right()))
              || (node instanceof Plan.Recursive recursive && child.equals(recursive.step()))
          ? new Cut(stored, true)
          : this;
    }

    /** An engine runs a part anew for each scan, and would draw its shared rows again. */
    private static Plan keptIfDrawn(Plan part, Plan scan) {
      List<Integer> drawn = new ArrayList<>();
      Plans.forEach(
          part,
          node -> {
            if (node instanceof Plan.With with
                && Plans.anyExpression(with.definition(), SavedSources::isVolatile)) {
              drawn.add(with.id());
            }
          });
      return drawn.isEmpty()
          ? scan
          : new Plan.With(
              drawn.getFirst(), scan, new Plan.SharedScan(drawn.getFirst(), scan.output()));
    }

    private Expr inSubqueries(Expr expr) {
      return Exprs.mapSubquery(
          Exprs.mapChildren(expr, this::inSubqueries),
          query -> new Cut(stored, true).of(query, Set.copyOf(query.output())));
    }

    /** Moves the work that needs no proxy toward the tables. */
    private Plan lowered(Plan node) {
      if (node instanceof Plan.Filter(Plan input, Expr condition)) {
        Plan rows = input;
        List<Expr> left = new ArrayList<>();
        for (Expr term : Exprs.conjuncts(condition)) {
          Plan filtered = Exprs.any(term, PlanCutter::isVolatile) ? null : sunk(rows, term);
          if (filtered == null) {
            left.add(term);
          } else {
            rows = filtered;
          }
        }
        return left.isEmpty() ? rows : new Plan.Filter(rows, Exprs.and(left));
      }
      return node instanceof Plan.Project project ? withSubqueriesBelow(project) : node;
    }

    private Plan withSubqueriesBelow(Plan.Project project) {
      List<Plan.Assignment> below = Plans.passOn(project.input().output());
      List<Plan.Assignment> above = new ArrayList<>();
      for (Plan.Assignment item : project.assignments()) {
        boolean moves =
            Exprs.any(item.value(), each -> Exprs.subquery(each) != null)
                && isPart(new Plan.Project(project.input(), List.of(item)));
        if (moves) {
          below.add(item);
        }
        above.add(
            moves ? new Plan.Assignment(item.column(), new Expr.Reference(item.column())) : item);
      }
      return above.equals(project.assignments())
          ? project
          : new Plan.Project(new Plan.Project(project.input(), below), above);
    }

    /**
     * The plan with a condition tested in a part for an engine, or null if there is no such place.
     */
    private @Nullable Plan sunk(Plan plan, Expr term) {
      Plan filtered =
          plan instanceof Plan.Filter(Plan input, Expr condition)
              ? new Plan.Filter(input, new Expr.And(List.of(condition, term)))
              : new Plan.Filter(plan, term);
      if (isMovable(filtered)) {
        return filtered;
      }
      return switch (plan) {
        case Plan.Filter _, Plan.Sort _ -> sunkInto(plan, Plans.children(plan), term);
        case Plan.Join join ->
            sunkInto(
                join,
                switch (join.kind()) {
                  case INNER -> Plans.children(join);
                  case LEFT -> List.of(join.left());
                  case RIGHT -> List.of(join.right());
                  case FULL -> List.of();
                },
                term);
        case Plan.Project project -> {
          Map<Integer, Expr> origins = new HashMap<>();
          project.assignments().stream()
              .filter(item -> item.value() instanceof Expr.Reference)
              .forEach(item -> origins.put(item.column().id(), item.value()));
          yield sunkInto(project, List.of(project.input()), Exprs.substitute(term, origins));
        }
        default -> null;
      };
    }

    private @Nullable Plan sunkInto(Plan node, List<Plan> inputs, Expr term) {
      for (Plan input : inputs) {
        Plan filtered =
            input.output().containsAll(Exprs.freeColumns(term)) ? sunk(input, term) : null;
        if (filtered != null) {
          return Plans.mapChildren(node, child -> child.equals(input) ? filtered : child);
        }
      }
      return null;
    }

    private boolean isPart(Plan plan) {
      return isMovable(plan) && anyNode(plan, Plan.Scan.class::isInstance);
    }

    private boolean isMovable(Plan plan) {
      if (Plans.anyExpression(plan, PlanCutter::stays) || !Plans.freeColumns(plan).isEmpty()) {
        return false;
      }
      Set<Integer> shared = new HashSet<>();
      return !anyNode(
          plan,
          node -> {
            switch (node) {
              case Plan.With with -> shared.add(with.id());
              case Plan.Recursive recursive -> shared.add(recursive.id());
              default -> {}
            }
            return (node instanceof Plan.SharedScan scan && !shared.contains(scan.id()))
                || (node instanceof Plan.Scan table
                    && !stored.contains(sources.get(table.slot()).role()));
          });
    }
  }

  public static boolean isVolatile(Expr node) {
    return node instanceof Expr.Call call && call.function().runsEveryTime();
  }

  /** Parents are tested first. */
  static boolean anyNode(Plan plan, Predicate<Plan> test) {
    boolean[] found = {false};
    Plans.forEach(plan, node -> found[0] |= test.test(node));
    return found[0];
  }

  /** Neither it nor any greater number is the id of one of the plan's columns. */
  public static int unusedId(Plan plan) {
    int[] id = {0};
    Plans.forEach(
        plan, node -> node.output().forEach(column -> id[0] = Math.max(id[0], column.id() + 1)));
    return id[0];
  }
}
