package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

  /** {@code required} if a condition holds only with it, or only without it. */
  private record Subquery(Expr value, Plan query, boolean required) {}

  private final Predicate<Subquery> entered;
  private int depth;

  /** It passes over the outermost subqueries that fail this test. */
  private StepInputs(Predicate<Subquery> entered) {
    this.entered = entered;
  }

  public static Set<Integer> readBy(BoundStatement step) {
    return readBy(step.program().queries());
  }

  public static boolean anyIn(Program<Plan> program) {
    return !readBy(program.queries()).isEmpty();
  }

  private static Set<Integer> readBy(List<Plan> queries) {
    StepInputs inputs = new StepInputs(_ -> true);
    queries.forEach(inputs::walk);
    return inputs.found;
  }

  /**
   * Those of which it can be told how many rows the step has asked for. The proxy computes
   * RETURNING late, and would have to lock the rows of a join one by one.
   */
  public static Set<Integer> countable(Step step, boolean inProxy) {
    Program<Plan> program = step.statement().program();
    Set<Integer> inputs = readBy(step.statement());
    if (program instanceof Program.Write<Plan> write) {
      if (write.command().locksOnly() || write.subqueryLock() != null) {
        inputs.clear();
      } else if (inProxy) {
        inputs.removeAll(readAfterChanges(write));
        if (write.command() != Program.Command.INSERT) {
          StepInputs joined = new StepInputs(_ -> false);
          joined.walk(write.changes());
          inputs.removeAll(joined.found);
        }
      }
    }
    inputs.removeAll(LateRows.readBy(program.queries()));
    return inputs;
  }

  /** Those that RETURNING or DO UPDATE reads. */
  public static Set<Integer> readAfterChanges(Program.Write<Plan> write) {
    Program.OnConflict<Plan> onConflict = write.onConflict();
    return readBy(
        Stream.concat(
                Stream.ofNullable(write.returning()),
                Stream.ofNullable(onConflict == null ? null : onConflict.update()))
            .toList());
  }

  /** Whether only turns can keep some step from drawing ahead of a reader that fails. */
  public static boolean anyEscapesCounting(List<Step> steps) {
    return steps.stream().anyMatch(StepInputs::escapesCounting)
        && steps.stream()
            .anyMatch(step ->
                step.feeds() >= 0 && !SharedDraws.draws(step.statement().program()).isEmpty());
  }

  /**
   * Whether it reads an earlier step's rows where a count would be wrong: in a subquery for each
   * row that may stop early, or in the proxy after its changes.
   */
  static boolean escapesCounting(Step step) {
    Program<Plan> program = step.statement().program();
    StepInputs stopping = new StepInputs(StepInputs::mayStopForEachRow);
    StepInputs joined = new StepInputs(_ -> false);
    program.queries().forEach(stopping::walk);
    program.queries().forEach(joined::walk);
    return !joined.found.containsAll(stopping.found)
        || (program instanceof Program.Write<Plan> write
            && Pieces.areNeeded(step.statement())
            && !readAfterChanges(write).isEmpty());
  }

  /** PostgreSQL makes a join of an EXISTS that a WHERE requires. */
  private static boolean mayStopForEachRow(Subquery subquery) {
    boolean[] limited = {false};
    Plans.forEach(subquery.query(), node -> limited[0] |= node instanceof Plan.Limit);
    return !Plans.freeColumns(subquery.query()).isEmpty()
        && (limited[0] || (subquery.value() instanceof Expr.Exists && !subquery.required()));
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
        Plans.expressions(node).forEach(expr -> walk(expr, node instanceof Plan.Filter));
      }
    }
  }

  private void walk(Expr expr, boolean required) {
    if (expr instanceof Expr.Parameter parameter && parameter.type().equals(WriteSteps.ROWS)) {
      found.add(parameter.index());
    }
    boolean passesOn = required && (expr instanceof Expr.And || expr instanceof Expr.Not);
    Exprs.children(expr).forEach(child -> walk(child, passesOn));
    Plan query = Exprs.subquery(expr);
    if (query != null && (depth > 0 || entered.test(new Subquery(expr, query, required)))) {
      depth++;
      walk(query);
      depth--;
    }
  }
}
