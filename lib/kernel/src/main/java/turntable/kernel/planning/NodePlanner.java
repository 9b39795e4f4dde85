package turntable.kernel.planning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import turntable.kernel.IndexOffer;
import turntable.kernel.SourceSizes;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.OuterColumns;
import turntable.kernel.operator.Filter;
import turntable.kernel.operator.Gate;
import turntable.kernel.operator.Generators;
import turntable.kernel.operator.Pace;
import turntable.kernel.operator.Project;
import turntable.kernel.operator.Recursion;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Run;
import turntable.kernel.runtime.Slot;
import turntable.kernel.spill.Spool;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.JoinedDraws;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plan.Assignment;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Source;

/**
 * Plans the nodes of one scope, and provides the steps that the planners of particular nodes share.
 */
public final class NodePlanner {
  /**
   * A guess at how many rows a function returns, or a recursion makes from each row of its seed.
   */
  private static final double GENERATED_ROWS = 100;

  private final Catalogue catalogue;
  private final OuterColumns scope;

  private NodePlanner(Catalogue catalogue, OuterColumns scope) {
    this.catalogue = catalogue;
    this.scope = scope;
  }

  /** Plans a whole query, whose runs need the slots that {@code scope} then counts. */
  public static Operator plan(
      Plan query,
      List<Source> sources,
      SourceSizes sizes,
      IntFunction<IndexOffer> offers,
      boolean readSingly,
      OuterColumns scope) {
    Plan placed =
        JoinedDraws.placed(query, sources, (slot, field) -> offers.apply(slot).sortsBy(field));
    Normalizer normalizer = new Normalizer(placed);
    Plan marked = Lockstep.marked(normalizer.whole(placed), readSingly);
    Catalogue catalogue =
        new Catalogue(
            sources,
            sizes,
            offers,
            normalizer.highestColumnId(),
            !Plans.anyExpression(marked, Pace::isMark));
    return new NodePlanner(catalogue, scope).exactly(marked).operator();
  }

  Catalogue catalogue() {
    return catalogue;
  }

  OuterColumns scope() {
    return scope;
  }

  NodePlanner in(OuterColumns other) {
    return new NodePlanner(catalogue, other);
  }

  Compiler compiler(List<Column> layout) {
    return new Compiler(layout, scope, (query, inner) -> in(inner).exactly(query).operator());
  }

  /** Plans a node so that it returns its own columns, in their order. */
  Planned exactly(Plan plan) {
    List<Column> output = plan.output();
    return project(plan(plan, Demand.of(Terms.ids(output))), Plans.passOn(output));
  }

  Planned plan(Plan plan, Demand demand) {
    Planned indexed =
        RescanPlanner.ignoresFilters(plan)
            ? RescanPlanner.plan(this, plan, demand.filters(), demand.columns())
            : null;
    if (indexed != null) {
      return indexed;
    }
    return switch (plan) {
      case Plan.Scan scan -> new ScanPlanner(this, scan).plan(demand);
      case Plan.Filter filter -> planFilter(filter, demand);
      case Plan.Project project -> planProject(project, demand, this::plan);
      case Plan.Join join -> new JoinPlanner(this).plan(join, demand);
      case Plan.Aggregate aggregate -> new GroupPlanner(this).aggregate(aggregate, demand);
      case Plan.SetOperation set -> new GroupPlanner(this).setOperation(set, demand);
      case Plan.Sort sort -> new OrderPlanner(this).sort(sort, demand, null);
      case Plan.Limit limit -> new OrderPlanner(this).limit(limit, demand);
      case Plan.DistinctOn distinct -> new OrderPlanner(this).distinctOn(distinct, demand);
      case Plan.Window window -> new OrderPlanner(this).window(window, demand);
      case Plan.With with -> planWith(with, demand);
      case Plan.Values values -> leaf(planValues(values), plan, values.rows().size(), demand);
      case Plan.FunctionScan call ->
          leaf(
              Generators.function(
                  call.function(),
                  compiler(List.of()).compile(call.arguments()),
                  Plans.types(call.output())),
              plan,
              GENERATED_ROWS,
              demand);
      case Plan.Recursive recursive -> leaf(planRecursive(recursive), plan, GENERATED_ROWS, demand);
      case Plan.SharedScan scan -> {
        OuterColumns.Shared shared = requireNonNull(scope.shared(scan.id()));
        yield leaf(shared.rows(), plan, shared.estimatedRows(), demand);
      }
    };
  }

  /**
   * As {@link #plan}, but terms that may fail pass only select lists. Further down they could meet
   * rows that a join drops.
   */
  Planned planGuarded(Plan plan, Demand demand) {
    if (demand.filters().stream().noneMatch(Terms::mayFail)) {
      return plan(plan, demand);
    }
    return switch (plan) {
      case Plan.Project project -> planProject(project, demand, this::planGuarded);
      case Plan.Sort sort -> new OrderPlanner(this).sort(sort, demand, null, this::planGuarded);
      case Plan.Aggregate _,
          Plan.SetOperation _,
          Plan.DistinctOn _,
          Plan.Filter(Plan.Aggregate _, _) ->
          plan(plan, demand);
      default -> {
        List<Expr> here = new ArrayList<>(demand.filters());
        List<Expr> pushed = Terms.take(here, term -> !Terms.mayFail(term));
        yield filter(plan(plan, demand.below(pushed, here)), here, demand.columns(), true);
      }
    };
  }

  private Planned leaf(Operator operator, Plan plan, double rows, Demand demand) {
    return filter(
        new Planned(operator, plan.output(), Traits.of(rows, rows)),
        demand.filters(),
        demand.columns(),
        true);
  }

  private Planned planFilter(Plan.Filter filter, Demand demand) {
    Plan joined = Decorrelator.aggregatesToJoins(filter, catalogue);
    if (joined != null) {
      return plan(joined, demand);
    }
    List<Expr> terms = Terms.concat(Exprs.conjuncts(filter.condition()), demand.filters());
    BitSet own = Terms.ids(filter.output());

    List<Expr> gates = new ArrayList<>();
    // An EXISTS cannot pass a term that stays, which may be its guard.
    boolean anyStays = false;
    for (Expr term : terms.stream().filter(each -> Terms.isFixed(each, own)).toList()) {
      boolean exists = term instanceof Expr.Exists || term instanceof Expr.Not(Expr.Exists _);
      if (!Terms.mayFail(term)
          || (exists && !anyStays)
          || Plans.anyExpression(filter.input(), Pace::hasEffect)) {
        gates.add(term);
      } else {
        anyStays = true;
      }
    }
    terms.removeAll(gates);
    // The terms after a call with an effect wait too, or they would change how often it is made.
    int movable = (int) terms.stream().takeWhile(term -> !Terms.isVolatile(term)).count();
    List<Expr> here = new ArrayList<>(terms.subList(movable, terms.size()));
    List<Expr> pushed = new ArrayList<>(terms.subList(0, movable));
    pushed.addAll(
        Terms.take(here, term -> !Terms.mayFail(term) && !demand.filters().contains(term)));
    Planned result =
        filter(plan(filter.input(), demand.below(pushed, here)), here, demand.columns(), true);
    return gates.isEmpty()
        ? result
        : result.over(new Gate(result.operator(), compiler(List.of()).compile(Exprs.and(gates))));
  }

  private Planned planProject(
      Plan.Project project, Demand demand, BiFunction<Plan, Demand, Planned> below) {
    Plan joined = Decorrelator.aggregatesToJoins(project, catalogue);
    if (joined != null) {
      return below.apply(joined, demand);
    }
    List<Expr> here = new ArrayList<>(demand.filters());
    List<Expr> pushed = here.isEmpty() ? List.of() : pushThrough(project.assignments(), here);
    BitSet needed = Terms.with(demand.columns(), here);
    List<Assignment> assignments = new ArrayList<>(project.assignments());
    assignments.removeIf(it -> !needed.get(it.column().id()) && !Terms.isVolatile(it.value()));
    BitSet read = Terms.with(new BitSet(), assignments.stream().map(Assignment::value).toList());
    Planned input = below.apply(project.input(), new Demand(pushed, read, demand.firstBy()));
    if (here.isEmpty()) {
      return project(input, assignments);
    }
    if (assignments.stream().anyMatch(it -> Terms.isVolatile(it.value()))) {
      return filter(project(input, assignments), here, demand.columns(), Terms.isOrdered(project));
    }
    // What the terms do not read is computed only for the rows that pass them.
    BitSet tested = Terms.with(new BitSet(), here);
    List<Assignment> first =
        assignments.stream()
            .filter(it -> tested.get(it.column().id()) && !Terms.passesOn(it))
            .toList();
    assignments.replaceAll(it ->
        first.contains(it) ? new Assignment(it.column(), new Expr.Reference(it.column())) : it);
    assignments.removeIf(it -> !demand.columns().get(it.column().id()));
    BitSet kept = Terms.with(new BitSet(), assignments.stream().map(Assignment::value).toList());
    return project(
        filter(
            project(input, Terms.concat(Plans.passOn(input.layout()), first)),
            here,
            kept,
            Terms.isOrdered(project)),
        assignments);
  }

  /**
   * Takes the terms that can be tested before the assignments, and returns them in the input's
   * columns.
   */
  private static List<Expr> pushThrough(List<Assignment> assignments, List<Expr> terms) {
    BitSet costly = new BitSet();
    for (Assignment assignment : assignments) {
      // A copy of a computed value would repeat its work, and could double in size at each level.
      Expr value = assignment.value();
      costly.set(
          assignment.column().id(),
          !Exprs.children(value).isEmpty()
              || Exprs.subquery(value) != null
              || Terms.isVolatile(value));
    }
    boolean[] blocked = {false};
    Map<Integer, Expr> values = Terms.definitions(assignments);
    List<Expr> pushed =
        Terms.take(
            terms,
            term -> {
              // A term that may fail cannot pass one that stays, which may be its guard.
              boolean stays =
                  Terms.reads(term).intersects(costly) || (blocked[0] && Terms.mayFail(term));
              blocked[0] |= stays;
              return !stays;
            });
    return Exprs.map(pushed, term -> Exprs.substitute(term, values));
  }

  private Planned planWith(Plan.With with, Demand demand) {
    OuterColumns home = scope.at(scope.depthOf(with.definition()));
    Planned definition = in(home).exactly(with.definition());
    Operator rows = definition.operator();
    Slot slot = home.newSlot();
    Operator reader =
        Operator.serial(run -> run.once(slot, owner -> new Spool(owner, rows.open(owner))).read());
    home.share(
        with.id(), new OuterColumns.Shared(home.depth(), reader, definition.traits().rows()));
    return plan(with.input(), demand);
  }

  private Operator planRecursive(Plan.Recursive recursive) {
    Planned seed = exactly(recursive.seed());
    OuterColumns round = scope.nest(List.of());
    double roundRows = recursive.all() ? seed.traits().rows() : GENERATED_ROWS;
    round.share(
        recursive.id(),
        new OuterColumns.Shared(round.depth(), Recursion.lastRound(round.depth()), roundRows));
    Operator step = in(round).exactly(recursive.step()).operator();
    return new Recursion(
        seed.operator(),
        step,
        round.slots(),
        recursive.all() ? null : Plans.types(recursive.output()));
  }

  private Operator planValues(Plan.Values values) {
    Compiler compiler = compiler(List.of());
    return Generators.values(
        Plans.types(values.output()),
        values.rows().stream()
            .map(row -> row.stream().map(cell -> cell(cell, compiler)).toList())
            .toList(),
        Plans.anyExpression(values, Pace::isMark));
  }

  private static Function<Run, @Nullable Object> cell(Expr cell, Compiler compiler) {
    return switch (cell) {
      case Expr.Constant constant -> _ -> constant.value();
      case Expr.Parameter parameter -> run -> run.parameter(parameter.index());
      default -> compiler.compile(cell)::value;
    };
  }

  /**
   * Applies terms to planned rows. Unless the rows' order must be kept, subqueries become joins
   * where they can.
   */
  Planned filter(Planned input, List<Expr> terms, BitSet needed, boolean keepOrder) {
    if (terms.isEmpty()) {
      return input;
    }
    Planned result = input;
    List<Expr> waiting = new ArrayList<>(terms);
    List<Expr> plain = Terms.take(waiting, term -> !Terms.mayFail(term));
    while (!waiting.isEmpty()) {
      Expr term = waiting.removeFirst();
      Decorrelator.SemiJoin join =
          keepOrder ? null : Decorrelator.toSemiJoin(term, Terms.ids(result.layout()));
      if (join == null) {
        plain.add(term);
      } else {
        result =
            new JoinPlanner(this)
                .semiJoin(filter(result, plain), join, Terms.with(needed, waiting));
        plain = new ArrayList<>();
      }
    }
    return filter(result, plain);
  }

  private Planned filter(Planned input, List<Expr> terms) {
    Traits traits = input.traits().scaled(Selectivity.of(terms));
    return new Planned(
        filter(input.operator(), terms, compiler(input.layout())),
        input.layout(),
        Pace.of(terms) == Pace.FREE ? traits : traits.withoutSeek());
  }

  /**
   * Terms that cannot fail go first, as they are cheap too. The others keep their order, since each
   * may guard the next.
   */
  static Operator filter(Operator input, List<Expr> terms, Compiler compiler) {
    if (terms.isEmpty()) {
      return input;
    }
    List<Expr> risky = new ArrayList<>(terms);
    List<Expr> safe = Terms.take(risky, term -> !Terms.mayFail(term));
    return new Filter(
        input, compiler.compile(Exprs.and(Terms.concat(safe, risky))), Pace.of(risky));
  }

  Planned project(Planned input, List<Assignment> assignments) {
    int[] origins = new int[assignments.size()];
    List<Column> layout = new ArrayList<>(origins.length);
    List<Expr> computed = new ArrayList<>();
    boolean unchanged = origins.length == input.layout().size();
    for (int i = 0; i < origins.length; i++) {
      Expr value = assignments.get(i).value();
      origins[i] =
          value instanceof Expr.Reference(var column)
              ? OuterColumns.indexOf(input.layout(), column)
              : -1;
      if (origins[i] < 0) {
        computed.add(value);
      }
      layout.add(assignments.get(i).column());
      unchanged &= origins[i] == i;
    }
    if (unchanged) {
      return new Planned(input.operator(), layout, input.traits());
    }
    Pace pace = Pace.of(computed);
    Operator project =
        new Project(
            input.operator(),
            input.layout().size(),
            origins,
            compiler(input.layout()).compile(computed),
            pace);
    if (pace != Pace.FREE && !Pace.effects(computed).isEmpty()) {
      // A join above must not have its hints drop rows before their calls.
      project = Operator.serial(project::open);
    }
    return new Planned(
        project, layout, pace == Pace.FREE ? input.traits() : input.traits().withoutSeek());
  }

  /** The same rows with the keys as their first columns, followed by the other needed ones. */
  Planned keysFirst(Planned input, List<Expr> keys, BitSet needed) {
    List<Assignment> assignments = new ArrayList<>();
    List<Column> rest = input.columnsIn(needed);
    for (Expr key : keys) {
      int place =
          key instanceof Expr.Reference(var column) ? OuterColumns.indexOf(rest, column) : -1;
      assignments.add(
          new Assignment(place >= 0 ? rest.remove(place) : catalogue.newColumn(key.type()), key));
    }
    assignments.addAll(Plans.passOn(rest));
    return project(input, assignments);
  }
}
