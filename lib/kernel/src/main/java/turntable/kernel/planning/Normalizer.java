package turntable.kernel.planning;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import turntable.kernel.eval.Compiler;
import turntable.kernel.operator.Pace;
import turntable.sql.bind.TurnRows;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plan.Assignment;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;

/**
 * Dissolves projections into the expressions above them, so that plans which differ only in nesting
 * and naming become the same. A projection stays where a value must be computed once, or below an
 * outer join's NULLs.
 */
final class Normalizer {
  /**
   * Bounds how much a value may grow by being copied to each use. The engines count a value's nodes
   * differently, so it lies far above the size of those that people write.
   */
  private static final int MAX_COPIED_NODES = 256;

  /** How often each column is read by the expressions that are yet to be rewritten. */
  private final Int2IntOpenHashMap uses = new Int2IntOpenHashMap();

  /** The values of the columns whose assignments were dissolved. */
  private final Int2ObjectMap<Expr> dissolved = new Int2ObjectOpenHashMap<>();

  /** Each filter as it was before it gained a limit. */
  private final IdentityHashMap<Plan, Plan.Filter> filters = new IdentityHashMap<>();

  private final Correlations correlations = new Correlations();

  private int highestId;

  Normalizer(Plan plan) {
    count(plan);
  }

  int highestColumnId() {
    return highestId;
  }

  private void count(Plan plan) {
    switch (plan) {
      case Plan.Project project -> {
        for (Assignment assignment : project.assignments()) {
          highestId = Math.max(highestId, assignment.column().id());
          if (!Terms.passesOn(assignment)) {
            count(assignment.value());
          }
        }
      }
      case Plan.SameColumns _, Plan.Join _ -> Plans.expressions(plan).forEach(this::count);
      default -> {
        plan.output().forEach(column -> highestId = Math.max(highestId, column.id()));
        Plans.expressions(plan).forEach(this::count);
      }
    }
    if (plan instanceof Plan.Join join && join.lateral()) {
      correlations.noteSubquery(join.right());
    }
    correlations.noteNode(plan);
    Plans.children(plan).forEach(this::count);
  }

  private void count(Expr expr) {
    if (expr instanceof Expr.Reference(var column)) {
      uses.addTo(column.id(), 1);
    }
    Exprs.children(expr).forEach(this::count);
    Plan query = Exprs.subquery(expr);
    if (query != null) {
      correlations.noteSubquery(query);
      count(query);
    }
  }

  /** The plan under one projection that gives its columns in their order. */
  Plan whole(Plan plan) {
    List<Column> output = plan.output();
    output.forEach(column -> uses.addTo(column.id(), 1));
    Plan body = normalize(plan);
    List<Assignment> assignments = new ArrayList<>(output.size());
    for (Column column : output) {
      assignments.add(new Assignment(column, valueOf(column)));
    }
    output.forEach(column -> dissolved.remove(column.id()));
    return new Plan.Project(body, assignments);
  }

  private Plan normalize(Plan plan) {
    return switch (plan) {
      case Plan.Project project -> project(project);
      case Plan.Join join -> join(join);
      case Plan.SetOperation _, Plan.Recursive _ -> Plans.mapChildren(plan, this::whole);
      case Plan.With with ->
          new Plan.With(with.id(), whole(with.definition()), normalize(with.input()));
      case Plan.Aggregate aggregate -> {
        Plan result = inPlace(plan);
        aggregate.keys().forEach(key -> dissolved.remove(key.column().id()));
        yield result;
      }
      case Plan.Filter _ -> {
        Plan.Filter filter = (Plan.Filter) inPlace(plan);
        Plan limited = PlainForms.withLimit(filter);
        filters.put(limited, filter);
        yield limited;
      }
      case Plan.Sort _ -> {
        Plan.Sort sort = (Plan.Sort) inPlace(plan);
        List<SortKey> keys =
            sort.keys().stream().filter(key -> !(key.value() instanceof Expr.Constant)).toList();
        Plan.Filter rows = filters.get(sort.input());
        Plan limit = rows == null ? null : NumberedLimit.of(rows, keys, this::isUnread);
        yield limit != null
            ? limit
            : keys.isEmpty() ? sort.input() : belowProjection(new Plan.Sort(sort.input(), keys));
      }
      case Plan.Limit _ -> belowProjection((Plan.SameColumns) inPlace(plan));
      default -> inPlace(plan);
    };
  }

  /** Whether no expression that is yet to be rewritten reads it, under any name. */
  private boolean isUnread(Column column) {
    return uses.get(column.id()) == 0
        && dissolved.int2ObjectEntrySet().stream()
            .noneMatch(
                it -> uses.get(it.getIntKey()) > 0 && Terms.reads(it.getValue()).get(column.id()));
  }

  private Plan inPlace(Plan plan) {
    return Plans.mapExpressions(Plans.mapChildren(plan, this::normalize), this::rewrite);
  }

  private Expr rewrite(Expr expr) {
    if (expr instanceof Expr.Reference(var column)) {
      uses.addTo(column.id(), -1);
      return valueOf(column);
    }
    Expr inner = Exprs.mapChildren(expr, this::rewrite);
    return Simplifier.simplify(
        Exprs.subquery(inner) == null ? inner : Exprs.mapSubquery(inner, this::whole));
  }

  private Expr valueOf(Column column) {
    return dissolved.getOrDefault(column.id(), new Expr.Reference(column));
  }

  private Plan project(Plan.Project project) {
    Plan input = normalize(project.input());
    List<Assignment> kept = new ArrayList<>();
    long effectsLeft = project.assignments().stream().filter(Normalizer::hasEffect).count();
    for (Assignment assignment : project.assignments()) {
      if (!Terms.passesOn(assignment)) {
        effectsLeft -= hasEffect(assignment) ? 1 : 0;
        Expr value = rewrite(assignment.value());
        // Its error must come before the effects of the values after it.
        boolean guards = effectsLeft > 0 && Terms.mayFail(assignment.value());
        if (!guards && dissolves(assignment.column(), value)) {
          dissolved.put(assignment.column().id(), value);
        } else {
          kept.add(new Assignment(assignment.column(), value));
        }
      }
    }
    return extend(input, kept);
  }

  private static boolean hasEffect(Assignment assignment) {
    return Exprs.any(assignment.value(), Pace::hasEffect);
  }

  private boolean dissolves(Column column, Expr value) {
    if (correlations.needs(column) && Terms.reads(value).isEmpty()) {
      return false;
    }
    if (value instanceof Expr.Reference
        || value instanceof Expr.Constant
        || value instanceof Expr.Parameter) {
      return true;
    }
    if (Exprs.any(value, node -> Compiler.isVolatile(node) || Exprs.subquery(node) != null)) {
      return false;
    }
    int[] nodes = {0};
    // As in PostgreSQL, a value that may fail is computed where it is used, and so only if it is
    // needed.
    return uses.get(column.id()) <= 1
        || (!Exprs.any(value, _ -> ++nodes[0] > MAX_COPIED_NODES)
            && (Terms.reads(value).isEmpty() || Terms.mayFail(value)));
  }

  private static Plan extend(Plan input, List<Assignment> more) {
    return more.isEmpty()
        ? input
        : new Plan.Project(input, Terms.concat(Plans.passOn(input.output()), more));
  }

  private Plan join(Plan.Join join) {
    Plan.JoinKind kind = join.kind();
    boolean padsLeft = kind == Plan.JoinKind.RIGHT || kind == Plan.JoinKind.FULL;
    boolean padsRight = kind == Plan.JoinKind.LEFT || kind == Plan.JoinKind.FULL;
    Plan left;
    Plan right;
    Expr condition;
    if (padsLeft != padsRight && Terms.hasSubquery(join.condition())) {
      // Engine B's text has this condition inside the padded side, where it sees the side's values.
      left = normalize(join.left());
      right = normalize(join.right());
      condition = rewrite(join.condition());
      left = padsLeft ? withValues(left, join.left()) : left;
      right = padsRight ? withValues(right, join.right()) : right;
    } else {
      left = padsLeft ? padded(join.left(), join) : normalize(join.left());
      right = padsRight ? padded(join.right(), join) : normalize(join.right());
      condition = rewrite(join.condition());
    }
    BitSet outer = Terms.ids(left.output());
    // A select list's set-returning functions run afresh for each row, in the rows' order.
    boolean lateral =
        join.lateral()
            && (Terms.reads(right, outer)
                || callsFunction(right)
                || TurnRows.isLoop(join)
                || Correlations.of(join.right()).stream()
                    .anyMatch(column -> Terms.reads(valueOf(column)).intersects(outer)));
    Plan.Join plain =
        PlainForms.withoutLateral(new Plan.Join(kind, left, right, condition, lateral));
    // Above the join its subqueries can become joins themselves. Engine B's text has them there
    // too.
    return kind == Plan.JoinKind.INNER && Terms.hasSubquery(plain.condition())
        ? new Plan.Filter(
            new Plan.Join(kind, left, plain.right(), Exprs.TRUE, plain.lateral()),
            plain.condition())
        : plain;
  }

  private Plan padded(Plan side, Plan.Join join) {
    if (!(side instanceof Plan.Project project
        && PlainForms.servesCondition(project, join, uses))) {
      return withValues(normalize(side), side);
    }
    Plan body = withValues(normalize(project.input()), project.input());
    for (Assignment assignment : project.assignments()) {
      if (!Terms.passesOn(assignment)) {
        dissolved.put(assignment.column().id(), rewrite(assignment.value()));
      }
    }
    return body;
  }

  /** A side that an outer join may replace by NULLs has to compute its own values. */
  private Plan withValues(Plan body, Plan side) {
    BitSet own = Terms.ids(body.output());
    List<Assignment> computed = new ArrayList<>();
    for (Column column : side.output()) {
      Expr value = valueOf(column);
      if (uses.get(column.id()) > 0
          && !(value instanceof Expr.Reference(var source) && own.get(source.id()))) {
        computed.add(new Assignment(column, value));
        dissolved.remove(column.id());
      }
    }
    return extend(body, computed);
  }

  /**
   * Moves a sort or a limit below a projection that it does not read, so that costly calls see only
   * the rows that are returned. Calls with an effect keep the order in which the rows came.
   */
  static Plan belowProjection(Plan.SameColumns node) {
    if (!(node.input() instanceof Plan.Project project)) {
      return node;
    }
    List<Assignment> computed =
        project.assignments().stream().filter(assignment -> !Terms.passesOn(assignment)).toList();
    BitSet read = Terms.with(new BitSet(), Plans.expressions(node));
    List<Expr> values = computed.stream().map(Assignment::value).toList();
    boolean disturbsEffects =
        node instanceof Plan.Limit limit
            ? limit.offset() != null && values.stream().anyMatch(Terms::isVolatile)
            : !Pace.effects(values).isEmpty();
    Map<Boolean, List<Assignment>> byUse =
        computed.stream().collect(Collectors.partitioningBy(it -> read.get(it.column().id())));
    List<Assignment> later = byUse.getOrDefault(false, List.of());
    if (disturbsEffects || later.isEmpty()) {
      return node;
    }
    Plan below = extend(project.input(), byUse.getOrDefault(true, List.of()));
    return extend(belowProjection((Plan.SameColumns) Plans.mapChildren(node, _ -> below)), later);
  }

  private static boolean callsFunction(Plan plan) {
    return plan instanceof Plan.FunctionScan
        || Plans.children(plan).stream().anyMatch(Normalizer::callsFunction);
  }
}
