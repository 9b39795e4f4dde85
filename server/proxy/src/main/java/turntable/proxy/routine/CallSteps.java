package turntable.proxy.routine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Flow;
import turntable.engineapi.Piece;
import turntable.engineapi.Stage;
import turntable.engineapi.Values;
import turntable.metadata.Entries;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.UnfoldedPlan;
import turntable.sql.SqlException;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.RowsInStep;
import turntable.sql.schema.Trigger;

/** Gathers the steps of an {@link UnfoldedPlan}. They lead only forward. */
public final class CallSteps {
  /**
   * About as many as share one deadline, which a slow cluster would miss with a round trip for
   * each. A longer transaction would hold up the short ones in its batch.
   */
  public static final int MAX_STEPS = 150;

  /**
   * Where a statement stands.
   *
   * @param place for the context of an error; empty outside any function
   * @param found as in {@link Flow}
   * @param triggers those that it is inside
   */
  record Site(Supplier<String> place, int found, List<Trigger> triggers) {}

  /** A statement to run. {@code own} are the arguments of a client's, which has no inputs. */
  record Work(
      CachedPlan plan,
      List<Variable> inputs,
      List<Flow.Whole> records,
      @Nullable List<@Nullable Object> own,
      List<Flow.Into> into,
      Flow.Use use,
      Site site) {
    List<@Nullable Object> arguments() {
      return own != null ? own : valuesOf(inputs);
    }
  }

  /** {@code leads} has where it goes on, and where otherwise: each a step's index or an exit. */
  private record Node(
      Work work, @Nullable Stage stage, int repeats, int[] leads, boolean guarded) {}

  private static final int END = Integer.MAX_VALUE;

  private final Entries entries;
  private final List<Variable> variables = new ArrayList<>();
  private final Map<Variable, Integer> numbers = new HashMap<>();
  private final List<Node> nodes = new ArrayList<>();
  private final List<Supplier<SqlException>> errors = new ArrayList<>(0);
  private final List<CachedPlan> consulted = new ArrayList<>(0);
  private final List<Long> functionIds = new ArrayList<>(0);

  /** The advisory locks, by the steps that take them. */
  private final Map<Integer, Piece.KeyLock> locks = new HashMap<>(0);

  /** The ways that lead to whatever is added next. */
  private List<IntConsumer> open = new ArrayList<>(List.of(_ -> {}));

  /** How many blocks with handlers are around it. */
  private int guards;

  /** How many writes around it have used sequences for rows whose turn has not come. */
  private int drawnAhead;

  private boolean namesTypes;
  private boolean personal;

  CallSteps(Entries entries) {
    this.entries = entries;
  }

  /** Those under which its triggers are found. */
  Entries entries() {
    return entries;
  }

  int numberOf(Variable variable) {
    return numbers.computeIfAbsent(
        variable,
        _ -> {
          variables.add(variable);
          return variables.size() - 1;
        });
  }

  /** Gives new variables consecutive numbers, and returns the first. */
  int number(List<Variable> block) {
    int first = variables.size();
    block.forEach(this::numberOf);
    return first;
  }

  int size() {
    return nodes.size();
  }

  boolean isReachable() {
    return !open.isEmpty();
  }

  /** An error in a part counts only if the call gets there. */
  void attempt(Runnable part) {
    try {
      if (isReachable()) {
        part.run();
      }
    } catch (Slots.BeyondStepsException _) {
      giveUp();
    } catch (SqlException _) {
      notePersonal();
      giveUp();
    }
  }

  /** Returns the way that a test takes if it does not hold. A way that is never led on gives up. */
  List<IntConsumer> add(Work work, @Nullable Stage stage, int repeats) {
    Slots.require(
        nodes.size() <= MAX_STEPS
            && (drawnAhead == 0 || repeats >= 0 || !usesSequences(work.plan())));
    boolean ends = work.use() == Flow.Use.ANSWER;
    int[] leads = {ends ? END : Flow.GIVE_UP, Flow.GIVE_UP};
    leadTo(nodes.size());
    work.inputs().forEach(this::numberOf);
    nodes.add(new Node(work, stage, repeats, leads, guards > 0));
    if (!ends) {
      open.add(target -> leads[0] = target);
    }
    return List.of(target -> leads[1] = target);
  }

  void lockAtLastStep(Piece.KeyLock lock) {
    locks.put(nodes.size() - 1, lock);
  }

  /** Whether a step so far puts its result there. */
  boolean assigns(Variable variable) {
    int number = numberOf(variable);
    return nodes.stream()
        .flatMap(node -> node.work().into().stream())
        .anyMatch(into -> into.variable() == number);
  }

  static boolean usesSequences(CachedPlan plan) {
    return plan.hasEffects()
        || plan.sessionValues().calls().stream()
            .anyMatch(call -> Exprs.any(call, RowsInStep::isLastValue));
  }

  /** Its errors give up. */
  void guard(Runnable block) {
    guards++;
    try {
      block.run();
    } finally {
      guards--;
    }
  }

  /** A failure, a draw or a currval in it would show that later rows already have their values. */
  void afterEarlyDraws(Runnable block) {
    drawnAhead++;
    try {
      guard(block);
    } finally {
      drawnAhead--;
    }
  }

  void giveUp() {
    leadTo(Flow.GIVE_UP);
  }

  /** {@code error} is asked once the variables have the values with which the call got here. */
  void raise(Supplier<SqlException> error) {
    notePersonal();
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

  /** For steps that hold only for this session at this moment, or that need it for an error. */
  void notePersonal() {
    personal = true;
  }

  boolean isPersonal() {
    return personal;
  }

  void noteConsulted(CachedPlan plan) {
    consulted.add(plan);
  }

  void noteFunction(long id) {
    functionIds.add(id);
  }

  UnfoldedPlan finish() {
    return new UnfoldedPlan(steps(), consulted, functionIds, namesTypes, this::errorAt);
  }

  /** Unless it {@link #isPersonal}. The result keeps no session, entries or arguments alive. */
  UnfoldedPlan finishForAll() {
    List<String> places = nodes.stream().map(node -> node.work().site().place().get()).toList();
    return new UnfoldedPlan(
            steps(),
            consulted,
            functionIds,
            namesTypes,
            (halt, firstStep, failure) -> placed(failure, places.get(halt.step() - firstStep)))
        .withArguments(List.of());
  }

  private List<UnfoldedPlan.Step> steps() {
    List<UnfoldedPlan.Step> steps = new ArrayList<>(nodes.size());
    for (Node node : nodes) {
      int index = steps.size();
      Work work = node.work();
      steps.add(
          new UnfoldedPlan.Step(
              work.plan(),
              node.repeats() >= 0 ? List.of() : work.arguments(),
              new Flow(
                  index == 0 ? Values.encode(valuesOf(variables)) : null,
                  work.inputs().stream().map(this::numberOf).toList(),
                  work.into(),
                  work.use(),
                  leap(index, node.leads()[0]),
                  leap(index, node.leads()[1]),
                  node.guarded(),
                  work.site().found(),
                  work.records(),
                  node.stage()),
              work.site().triggers().size(),
              node.repeats(),
              locks.get(index)));
    }
    return steps;
  }

  private int leap(int from, int to) {
    return to < 0 ? to : Math.min(to, nodes.size()) - from;
  }

  static List<@Nullable Object> valuesOf(List<Variable> variables) {
    List<@Nullable Object> values = new ArrayList<>(variables.size());
    variables.forEach(variable -> values.add(variable.value));
    return values;
  }

  private static SqlException placed(SqlException failure, String place) {
    return place.isEmpty() ? failure : Raising.inContext(failure, place);
  }

  private SqlException errorAt(Flow.Halt halt, int firstStep, SqlException failure) {
    if (halt.exit() == 0) {
      return placed(failure, nodes.get(halt.step() - firstStep).work().site().place().get());
    }
    List<@Nullable Object> values = Values.decode(halt.variables());
    for (int i = 0; i < values.size(); i++) {
      variables.get(i).value = values.get(i);
    }
    return errors.get(Flow.GIVE_UP - halt.exit() - 1).get();
  }
}
