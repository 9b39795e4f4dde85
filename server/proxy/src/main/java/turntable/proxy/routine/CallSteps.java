package turntable.proxy.routine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Flow;
import turntable.engineapi.Values;
import turntable.proxy.plan.CachedPlan;
import turntable.sql.SqlException;
import turntable.sql.type.SqlType;

/** One call of a stored function as steps of a piece, which lead only forward. */
public final class CallSteps {
  /** {@code arguments} are what its variables hold when the call begins. */
  public record Step(CachedPlan plan, List<@Nullable Object> arguments, Flow flow) {}

  /** {@code leads} has where it goes on, and where otherwise: each a step's index or an exit. */
  private record Node(
      CachedPlan plan,
      List<Variable> inputs,
      List<Flow.Into> into,
      Flow.Use use,
      Supplier<String> place,
      int[] leads,
      boolean guarded) {}

  private static final int END = Integer.MAX_VALUE;

  private final List<Variable> variables = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final List<Supplier<SqlException>> errors = new ArrayList<>(0);

  /** The ways that lead to whatever is added next. */
  private List<IntConsumer> open = new ArrayList<>(List.of(_ -> {}));

  /** How many blocks with handlers are around it. */
  private int guards;

  private boolean namesTypes;

  CallSteps(Variable found) {
    variables.add(found);
    variables.add(new Variable("row_count", SqlType.INT8, false, null));
    rowCount().value = 0L;
  }

  Variable found() {
    return variables.get(Flow.FOUND);
  }

  Variable rowCount() {
    return variables.get(Flow.ROW_COUNT);
  }

  int numberOf(Variable variable) {
    if (!variables.contains(variable)) {
      variables.add(variable);
    }
    return variables.indexOf(variable);
  }

  boolean isReachable() {
    return !open.isEmpty();
  }

  /** Returns the way that a test takes if it does not hold. */
  List<IntConsumer> add(
      CachedPlan plan,
      List<Variable> inputs,
      List<Flow.Into> into,
      Flow.Use use,
      Supplier<String> place) {
    int[] leads = {END, END};
    leadTo(nodes.size());
    inputs.forEach(this::numberOf);
    nodes.add(new Node(plan, inputs, into, use, place, leads, guards > 0));
    if (use != Flow.Use.ANSWER) {
      open.add(target -> leads[0] = target);
    }
    return List.of(target -> leads[1] = target);
  }

  void guard(Runnable block) {
    guards++;
    block.run();
    guards--;
  }

  void giveUp() {
    leadTo(Flow.GIVE_UP);
  }

  /** {@code error} is asked once the variables have the values with which the call got here. */
  void raise(Supplier<SqlException> error) {
    errors.add(error);
    leadTo(guards > 0 ? Flow.GIVE_UP : Flow.GIVE_UP - errors.size());
  }

  private void leadTo(int target) {
    suspend().forEach(way -> way.accept(target));
  }

  /** Takes the ways that lead here, for {@link #resume} to join later. */
  List<IntConsumer> suspend() {
    List<IntConsumer> ways = open;
    open = new ArrayList<>(1);
    return ways;
  }

  void resume(List<IntConsumer> ways) {
    open.addAll(ways);
  }

  void noteNamedType() {
    namesTypes = true;
  }

  /** Whether it rests on definitions that none of its plans has looked up, as for %TYPE. */
  public boolean namesTypes() {
    return namesTypes;
  }

  public List<Step> steps() {
    List<Step> steps = new ArrayList<>(nodes.size());
    for (Node node : nodes) {
      int index = steps.size();
      steps.add(
          new Step(
              node.plan(),
              valuesOf(node.inputs()),
              new Flow(
                  index == 0 ? Values.encode(valuesOf(variables)) : null,
                  node.inputs().stream().map(variables::indexOf).toList(),
                  node.into(),
                  node.use(),
                  leap(index, node.leads()[0]),
                  leap(index, node.leads()[1]),
                  node.guarded())));
    }
    return steps;
  }

  private int leap(int from, int to) {
    return to < 0 ? to : Math.min(to, nodes.size()) - from;
  }

  private static List<@Nullable Object> valuesOf(List<Variable> variables) {
    List<@Nullable Object> values = new ArrayList<>(variables.size());
    variables.forEach(variable -> values.add(variable.value));
    return values;
  }

  /** What the interpreter would have thrown, where the writer stopped with {@code failure}. */
  public SqlException errorAt(Flow.Halt halt, int firstStep, SqlException failure) {
    if (halt.exit() == 0) {
      return Raising.inContext(failure, nodes.get(halt.step() - firstStep).place().get());
    }
    List<@Nullable Object> values = Values.decode(halt.variables());
    for (int i = 0; i < values.size(); i++) {
      variables.get(i).value = values.get(i);
    }
    return errors.get(Flow.GIVE_UP - halt.exit() - 1).get();
  }
}
