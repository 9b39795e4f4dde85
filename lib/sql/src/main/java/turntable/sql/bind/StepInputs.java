package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import turntable.sql.bind.WriteSteps.Step;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;

/** Finds the parameters from which a step reads the rows of others, in the order of its plan. */
public final class StepInputs {
  private final Set<Integer> found = new LinkedHashSet<>();
  private final Map<Integer, Plan> unreadDefinitions = new HashMap<>();

  private StepInputs() {}

  public static Set<Integer> readBy(BoundStatement step) {
    return readBy(step.program().queries());
  }

  public static boolean anyIn(Program<Plan> program) {
    return !readBy(program.queries()).isEmpty();
  }

  private static Set<Integer> readBy(List<Plan> queries) {
    StepInputs inputs = new StepInputs();
    queries.forEach(inputs::walk);
    return inputs.found;
  }

  /** Those that only the query for its rows reads, from a list that is complete when it starts. */
  public static Set<Integer> readByRows(Step step) {
    Program<Plan> program = step.statement().program();
    Set<Integer> inputs = readBy(step.statement());
    if (program instanceof Program.Write<Plan> write) {
      List<Plan> others = new ArrayList<>();
      others.add(write.returning());
      others.add(write.onConflict() == null ? null : write.onConflict().update());
      others.removeIf(query -> query == null);
      inputs.removeAll(readBy(others));
      if (write.command().locksOnly() || write.subqueryLock() != null) {
        inputs.clear();
      }
    }
    inputs.removeAll(LateRows.readBy(program.queries()));
    return inputs;
  }

  /** In the order in which they would end, if each ran whole when its first row is asked for. */
  public static List<Step> asAskedFor(List<Step> steps) {
    List<Step> order = new ArrayList<>();
    steps.stream().filter(step -> step.feeds() < 0).forEach(main -> add(main, steps, order));
    steps.forEach(step -> add(step, steps, order));
    return order;
  }

  private static void add(Step step, List<Step> steps, List<Step> order) {
    if (!order.contains(step)) {
      for (int input : readBy(step.statement())) {
        steps.stream().filter(it -> it.feeds() == input).forEach(it -> add(it, steps, order));
      }
      order.add(step);
    }
  }

  private void walk(Plan node) {
    switch (node) {
      case Plan.With(int id, Plan definition, Plan input) -> {
        unreadDefinitions.put(id, definition);
        walk(input);
      }
      case Plan.SharedScan scan when unreadDefinitions.containsKey(scan.id()) ->
          walk(unreadDefinitions.remove(scan.id()));
      default -> {
        Plans.children(node).forEach(this::walk);
        Plans.expressions(node).forEach(this::walk);
      }
    }
  }

  private void walk(Expr expr) {
    if (expr instanceof Expr.Parameter parameter && parameter.type().equals(WriteSteps.ROWS)) {
      found.add(parameter.index());
    }
    Exprs.children(expr).forEach(this::walk);
    Plan query = Exprs.subquery(expr);
    if (query != null) {
      walk(query);
    }
  }
}
