package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.sql.bind.WriteSteps.Step;
import turntable.sql.bind.WriteSteps.Turn;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RowsInStep;

/**
 * Decides when the steps of a statement run, if one could notice another: they draw from one
 * sequence, or run stored code. PostgreSQL makes each row of a WITH query when its reader asks for
 * it, so the two take turns.
 *
 * <p>Under a join by key, a sort or an aggregate a step runs whole before its reader goes on, as it
 * does in those of PostgreSQL's plans that hash or sort its rows. That keeps large statements fast.
 */
final class StepTurns {
  /**
   * Where a step reads another's rows.
   *
   * @param late whether the reader may have drawn before it asks for the first
   * @param singly whether it deals with each row before it asks for the next
   * @param mayStop whether it may do without the rest
   */
  private record Reading(int reader, boolean late, boolean singly, boolean mayStop) {
    Reading later() {
      return new Reading(reader, true, singly, mayStop);
    }

    Reading whole() {
      return new Reading(reader, late, false, false);
    }

    Reading stopping() {
      return new Reading(reader, late, singly, true);
    }

    Reading inSubquery(boolean hashed) {
      return new Reading(reader, true, !hashed, true);
    }
  }

  private final List<Step> steps;

  /** By the parameter that has the rows. */
  private final Map<Integer, List<Reading>> readings = new HashMap<>();

  private StepTurns(List<Step> steps) {
    this.steps = steps;
    for (int i = 0; i < steps.size(); i++) {
      Program<Plan> program = steps.get(i).statement().program();
      Reading first = new Reading(i, program.fires() != null, !steps.get(i).locksOnly(), false);
      List<Plan> queries =
          program instanceof Program.Write<Plan> write ? write.forEachRow() : program.queries();
      walk(queries.getFirst(), first, new HashMap<>());
      queries.stream().skip(1).forEach(query -> walk(query, first.later(), new HashMap<>()));
    }
  }

  /** The same steps, with their turns. */
  static List<Step> assigned(List<Step> steps) {
    return WriteSteps.shareSequence(steps)
            || steps.stream().anyMatch(StepTurns::runsCode)
            || StepInputs.anyEscapesCounting(steps)
        ? new StepTurns(steps).assign()
        : steps;
  }

  private static boolean runsCode(Step step) {
    return step.statement().program().fires() != null || step.callsVolatile();
  }

  private static boolean asksLastValue(Step step) {
    return step.statement().program().queries().stream()
        .anyMatch(query -> Plans.anyExpression(query, RowsInStep::isLastValue));
  }

  private static boolean draws(Step step) {
    return SharedDraws.between(step.statement().program(), step.statement().program());
  }

  /** Whether it can matter which of the two goes first. */
  private static boolean areRivals(Step one, Step other) {
    return SharedDraws.between(one.statement().program(), other.statement().program())
        || notices(one, other)
        || notices(other, one);
  }

  private static boolean notices(Step watcher, Step other) {
    boolean writes = other.statement().program() instanceof Program.Write && !other.locksOnly();
    return (runsCode(watcher) && (writes || runsCode(other) || asksLastValue(other)))
        || ((runsCode(watcher) || asksLastValue(watcher) || StepInputs.escapesCounting(watcher))
            && draws(other));
  }

  private void walk(Plan node, Reading how, Map<Integer, List<Reading>> ofShared) {
    Plans.expressions(node).forEach(expr -> walk(expr, how, ofShared));
    switch (node) {
      case Plan.FunctionScan scan ->
          TurnRows.parameterOf(scan)
              .ifPresent(index -> readings.computeIfAbsent(index, _ -> new ArrayList<>()).add(how));
      case Plan.SharedScan scan ->
          ofShared.computeIfAbsent(scan.id(), _ -> new ArrayList<>()).add(how);
      case Plan.With(int id, Plan definition, Plan input) -> {
        walk(input, how, ofShared);
        Set.copyOf(ofShared.getOrDefault(id, List.of()))
            .forEach(each -> walk(definition, each, ofShared));
      }
      case Plan.Project project -> walk(project.input(), how, ofShared);
      case Plan.Filter filter -> walk(filter.input(), how, ofShared);
      case Plan.Limit limit -> walk(limit.input(), how.stopping(), ofShared);
      case Plan.Window window when window.partition().isEmpty() && window.order().isEmpty() ->
          walk(window.input(), how, ofShared);
      case Plan.Join join when join.lateral() -> {
        walk(join.left(), how, ofShared);
        walk(join.right(), how.later(), ofShared);
      }
      case Plan.Join join when join.kind() != Plan.JoinKind.FULL -> {
        for (Plan input : Plans.children(join)) {
          boolean loose =
              (NestedLoops.isInner(join) && NestedLoops.isInner(input))
                  || loopsOf(how.reader()).allMatch(loops -> loops.isLoose(input));
          walk(input, loose ? how.later() : how.whole(), ofShared);
        }
      }
      case Plan.SetOperation union when union.all() && union.kind() == Plan.SetKind.UNION -> {
        walk(union.left(), how, ofShared);
        walk(union.right(), how.later(), ofShared);
      }
      default -> Plans.children(node).forEach(input -> walk(input, how.whole(), ofShared));
    }
  }

  private void walk(Expr expr, Reading how, Map<Integer, List<Reading>> ofShared) {
    Exprs.children(expr).forEach(child -> walk(child, how, ofShared));
    Plan query = Exprs.subquery(expr);
    if (query != null) {
      walk(query, how.inSubquery(expr instanceof Expr.CompareSubquery), ofShared);
    }
  }

  private Stream<NestedLoops> loopsOf(int step) {
    return steps.get(step).statement().program().queries().stream().map(NestedLoops::new);
  }

  private List<Reading> readingsOf(int step) {
    return readings.getOrDefault(steps.get(step).feeds(), List.of());
  }

  /** The step, and all that it reads, through others too. */
  private Set<Integer> withInputs(int step) {
    Set<Integer> all = new HashSet<>(Set.of(step));
    for (int input = step - 1; input >= 0; input--) {
      if (readingsOf(input).stream().anyMatch(each -> all.contains(each.reader()))) {
        all.add(input);
      }
    }
    return all;
  }

  private List<Step> assign() {
    Turn[] turns = new Turn[steps.size()];
    Set<Integer> askers = new HashSet<>();
    for (int i = steps.size() - 1; i >= 0; i--) {
      Set<Integer> own = withInputs(i);
      List<Integer> rivals =
          IntStream.range(0, steps.size())
              .filter(other ->
                  !own.contains(other)
                      && own.stream().anyMatch(it -> areRivals(steps.get(it), steps.get(other))))
              .boxed()
              .toList();
      turns[i] = Turn.AT_ONCE;
      if (rivals.isEmpty() || readingsOf(i).isEmpty() || steps.get(i).locksOnly()) {
        continue;
      }
      boolean byRow = false;
      for (Reading each : readingsOf(i)) {
        boolean between =
            each.singly()
                && (each.mayStop()
                    || rivals.contains(each.reader())
                    || turns[each.reader()] == Turn.BY_ROW);
        byRow |= between;
        if (between || each.late()) {
          askers.add(each.reader());
        }
      }
      turns[i] = byRow || wouldSeeOthers(i) ? Turn.BY_ROW : Turn.WHEN_ASKED;
    }
    if (askers.isEmpty()) {
      return steps;
    }
    for (int i = 0; i < turns.length; i++) {
      if (steps.get(i).locksOnly()) {
        turns[i] = mayWaitForReader(i) ? Turn.WHEN_ASKED : Turn.AT_ONCE;
        readingsOf(i).forEach(each -> askers.add(each.reader()));
      } else if (asksLastValue(steps.get(i))) {
        askers.add(i);
      }
    }
    Set<Integer> putOff = new HashSet<>();
    IntStream.range(0, turns.length)
        .filter(i -> turns[i] != Turn.AT_ONCE)
        .forEach(i -> putOff.add(steps.get(i).feeds()));
    return IntStream.range(0, turns.length)
        .mapToObj(i -> {
          Step step = steps.get(i);
          return new Step(
              TurnRows.marked(step.statement(), putOff),
              step.feeds(),
              step.touches(),
              step.width(),
              step.probe(),
              turns[i],
              askers.contains(i) || turns[i] == Turn.BY_ROW);
        })
        .toList();
  }

  /**
   * A lock must not see the changes of a later step. One whose rows are {@link LateRows} waits in
   * its own way.
   */
  private boolean mayWaitForReader(int lock) {
    Step step = steps.get(lock);
    Set<Long> tables = new HashSet<>();
    step.statement().relations().forEach(table -> tables.add(table.id()));
    return !readingsOf(lock).isEmpty()
        && steps.stream()
            .skip(lock + 1)
            .map(Step::statement)
            .noneMatch(later ->
                LateRows.readBy(later.program().queries()).contains(step.feeds())
                    || (later.program() instanceof Program.Write<Plan> write
                        && !write.command().locksOnly()
                        && tables.contains(later.relations().getFirst().id())));
  }

  /** A writer shows a step all that the transaction has written, whereas the proxy does not. */
  private boolean wouldSeeOthers(int step) {
    BoundStatement own = steps.get(step).statement();
    if (!(own.program() instanceof Program.Write<Plan> write)) {
      return false;
    }
    List<Long> read =
        IntStream.range(write.command() == Program.Command.INSERT ? 1 : 0, own.sources().size())
            .filter(slot -> Pieces.STORED.contains(own.sources().get(slot).role()))
            .mapToObj(slot -> own.relations().get(slot).id())
            .toList();
    return !read.isEmpty()
        && IntStream.range(0, steps.size())
            .filter(other -> other != step)
            .mapToObj(other -> steps.get(other).statement())
            .anyMatch(other ->
                Pieces.areNeeded(other)
                    || (other.program() instanceof Program.Write
                        && read.contains(other.relations().getFirst().id())));
  }
}
