package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
 * @param recipes by id, how to make a column from the plan's others
 */
record Ingredients(Plan plan, Map<Integer, Expr> recipes) {
  static Ingredients of(Plan item, Set<Column> wanted, Binding binding) {
    Map<Integer, Expr> recipes = new HashMap<>();
    return new Ingredients(expose(item, wanted, recipes, binding), recipes);
  }

  private static Plan expose(
      Plan plan, Set<Column> wanted, Map<Integer, Expr> recipes, Binding binding) {
    return switch (plan) {
      case Plan.Project project -> expose(project, wanted, recipes, binding);
      case Plan.Filter(Plan input, Expr condition) ->
          new Plan.Filter(expose(input, wanted, recipes, binding), condition);
      case Plan.Join(var kind, Plan left, Plan right, Expr condition, boolean lateral) -> {
        boolean inner = kind == Plan.JoinKind.INNER;
        yield new Plan.Join(
            kind,
            inner || kind == Plan.JoinKind.LEFT ? expose(left, wanted, recipes, binding) : left,
            !lateral && (inner || kind == Plan.JoinKind.RIGHT)
                ? expose(right, wanted, recipes, binding)
                : right,
            condition,
            lateral);
      }
      default -> plan;
    };
  }

  private static Plan expose(
      Plan.Project project, Set<Column> wanted, Map<Integer, Expr> recipes, Binding binding) {
    List<Plan.Assignment> repeatable =
        project.assignments().stream()
            .filter(it ->
                wanted.contains(it.column())
                    && !binding.isVolatile(it.value())
                    && !Exprs.any(it.value(), node -> Exprs.subquery(node) != null))
            .toList();
    Set<Column> read = new HashSet<>();
    repeatable.forEach(it -> read.addAll(Exprs.freeColumns(it.value())));
    Ingredients input = of(project.input(), read, binding);
    List<Plan.Assignment> columns = new ArrayList<>(project.assignments());
    Set<Column> given = new HashSet<>(project.output());
    for (Plan.Assignment it : repeatable) {
      Expr recipe = Exprs.substitute(it.value(), input.recipes());
      recipes.put(it.column().id(), recipe);
      columns.addAll(Plans.passOn(Exprs.freeColumns(recipe).stream().filter(given::add).toList()));
    }
    return new Plan.Project(input.plan(), columns);
  }
}
