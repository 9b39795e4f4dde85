package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.aggregate.Aggregation;
import turntable.kernel.aggregate.GroupingSets;
import turntable.kernel.aggregate.HashAggregate;
import turntable.kernel.eval.Compiler;
import turntable.kernel.operator.Append;
import turntable.kernel.operator.Pace;
import turntable.kernel.operator.Repeat;
import turntable.kernel.runtime.Operator;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.RowOrder;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.Functions;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plan.Assignment;
import turntable.sql.plan.Plans;
import turntable.sql.type.SqlType;

/** Plans aggregates, and the set operations that are built from them. */
final class GroupPlanner {
  /** A guess at the rows in a group, when the keys' domain is unknown. */
  private static final double ROWS_PER_GROUP = 10;

  private final NodePlanner planner;

  GroupPlanner(NodePlanner planner) {
    this.planner = planner;
  }

  /**
   * The key's column, if it is one and its equal values cannot be told apart, so that a filter
   * keeps or drops whole groups.
   */
  static Optional<Column> exactColumn(Expr key) {
    return key instanceof Expr.Reference(var column) && isExact(column.type())
        ? Optional.of(column)
        : Optional.empty();
  }

  private static boolean isExact(SqlType type) {
    return Form.of(type) == Form.LONGS || RowOrder.hasPlainEquality(type);
  }

  Planned aggregate(Plan.Aggregate aggregate, Demand demand) {
    List<Expr> here = new ArrayList<>(demand.filters());
    List<Expr> pushed = aggregate.sets().isEmpty() ? pushThroughKeys(aggregate, here) : List.of();
    boolean guarded =
        demand.filters().stream().anyMatch(term -> Terms.mayFail(term) && !here.contains(term));
    BitSet wanted = Terms.with(demand.columns(), here);
    List<AggregateCall> calls =
        aggregate.calls().stream().filter(call -> wanted.get(call.output().id())).toList();
    List<Expr> arguments =
        Plans.expressions(new Plan.Aggregate(aggregate.input(), List.of(), List.of(), calls, null));
    List<Expr> keys = aggregate.keys().stream().map(Assignment::value).toList();
    BitSet read = Terms.with(new BitSet(), arguments);
    Demand below = new Demand(pushed, Terms.with(read, keys), null);
    Planned input =
        guarded
            ? planner.planGuarded(aggregate.input(), below)
            : planner.plan(aggregate.input(), below);
    if (keys.isEmpty()) {
      Planned decisive =
          calls.size() == 1 ? new OrderPlanner(planner).decisiveRow(input, calls.getFirst()) : null;
      input =
          decisive != null
              ? decisive
              : new FirstRowsPlanner(planner).extremes(aggregate.input(), below, input, calls);
    }
    Planned keyed = planner.keysFirst(input, keys, read);
    List<Column> layout =
        new ArrayList<>(aggregate.keys().stream().map(Assignment::column).toList());
    Batch keysOfNoRows = null;
    if (!aggregate.sets().isEmpty()) {
      GroupingSets sets = new GroupingSets(keyed.operator(), Plans.types(layout), aggregate.sets());
      layout.add(planner.catalogue().newColumn(SqlType.INT8));
      layout.add(
          Objects.requireNonNullElseGet(
              aggregate.groupingId(), () -> planner.catalogue().newColumn(SqlType.INT8)));
      List<Column> unnamed =
          layout.stream().map(column -> planner.catalogue().newColumn(column.type())).toList();
      keyed = new Planned(sets, Terms.concat(unnamed, keyed.layout()), keyed.traits());
      keysOfNoRows = sets.keysOfNoRows();
    }
    Compiler compiler = planner.compiler(keyed.layout());
    Pace pace = Pace.of(arguments);
    Operator grouped =
        new HashAggregate(
            pace == Pace.FREE ? keyed.operator().lending() : keyed.operator(),
            Plans.types(layout),
            calls.stream().map(call -> Aggregation.compile(call, compiler)).toList(),
            keysOfNoRows,
            pace);
    calls.forEach(call -> layout.add(call.output()));
    Traits traits =
        traits(aggregate, pace == Pace.FREE ? keyed.traits() : keyed.traits().withoutSeek());
    return planner.filter(new Planned(grouped, layout, traits), here, demand.columns(), false);
  }

  private static List<Expr> pushThroughKeys(Plan.Aggregate aggregate, List<Expr> terms) {
    if (terms.isEmpty()) {
      return List.of();
    }
    List<Assignment> exact =
        aggregate.keys().stream()
            .filter(key -> isExact(key.column().type()) && !Terms.isVolatile(key.value()))
            .toList();
    BitSet keys = Terms.ids(exact.stream().map(Assignment::column).toList());
    BitSet others = Terms.ids(aggregate.output());
    others.andNot(keys);
    Map<Integer, Expr> values = Terms.definitions(exact);
    // PostgreSQL tests an aggregate's value last, so such a term guards no term on the keys.
    BitSet results = Terms.ids(aggregate.calls().stream().map(AggregateCall::output).toList());
    List<Expr> early = new ArrayList<>(terms);
    early.removeIf(term -> Terms.reads(term).intersects(results) && !Terms.isVolatile(term));
    List<Expr> moved =
        takeMovable(early, term -> Terms.readsOnly(term, keys, others), needsGuard(aggregate));
    terms.removeAll(moved);
    return Exprs.map(moved, term -> Exprs.substitute(term, values));
  }

  /** Takes the terms on the keys of a DISTINCT ON, if its input needs them as guards. */
  static List<Expr> takeGuards(Plan.DistinctOn distinct, List<Expr> terms) {
    if (terms.isEmpty() || !needsGuard(distinct)) {
      return List.of();
    }
    BitSet keys =
        Terms.ids(distinct.keys().stream().flatMap(key -> exactColumn(key).stream()).toList());
    BitSet others = Terms.ids(distinct.output());
    others.andNot(keys);
    return takeMovable(terms, term -> Terms.readsOnly(term, keys, others), true);
  }

  /** A term that may fail moves only as a guard, and only if none stays that could be its own. */
  static List<Expr> takeMovable(List<Expr> terms, Predicate<Expr> fits, boolean asGuards) {
    boolean all =
        asGuards
            && terms.stream()
                .allMatch(
                    term -> fits.test(term) && !Terms.isVolatile(term) && !Terms.hasSubquery(term));
    if (!all) {
      return Terms.take(terms, term -> !Terms.mayFail(term) && fits.test(term));
    }
    List<Expr> cheap = Terms.take(terms, GroupPlanner::isCheap);
    return Terms.concat(cheap, Terms.take(terms, _ -> true));
  }

  /** One test of plain operands, as a pattern is. PostgreSQL makes those first. */
  private static boolean isCheap(Expr term) {
    return term instanceof Expr.Not(Expr test)
        ? isCheap(test)
        : Exprs.children(term).stream().noneMatch(Terms::mayFail);
  }

  /** Volatile calls rule it out, since they would be made for fewer rows. */
  static boolean needsGuard(Plan plan) {
    return Plans.anyExpression(plan, Terms::canFailItself)
        && !Plans.anyExpression(
            plan, node -> node instanceof Expr.Call call && Compiler.isVolatile(call));
  }

  private Traits traits(Plan.Aggregate aggregate, Traits input) {
    double groups = 1;
    BitSet seekable = new BitSet();
    for (Assignment key : aggregate.keys()) {
      groups *= planner.catalogue().distinctValues(key.value(), input.rows() / ROWS_PER_GROUP + 1);
      seekable.set(key.column().id(), input.seeksBy(List.of(key.value())));
    }
    double rows = Math.min(groups, input.rows());
    double cost = input.cost() + 2 * input.rows();
    if (!aggregate.sets().isEmpty()) {
      return Traits.of(rows, cost);
    }
    Traits.Seek seek = input.seek();
    return new Traits(
        rows,
        cost,
        Math.max(rows, input.tableRows() / ROWS_PER_GROUP),
        aggregate.keys().stream().map(Assignment::column).toList(),
        seek == null || seekable.isEmpty()
            ? null
            : new Traits.Seek(seek.slot(), seekable, seek.scannedShare(), seek.sized()),
        Traits.Order.NONE);
  }

  Planned setOperation(Plan.SetOperation set, Demand demand) {
    boolean appends = set.kind() == Plan.SetKind.UNION && set.all();
    List<Expr> here = new ArrayList<>(demand.filters());
    List<Expr> pushed =
        here.isEmpty()
            ? List.of()
            : takeMovable(
                here,
                term ->
                    appends
                        || Exprs.freeColumns(term).stream()
                            .allMatch(column -> isExact(column.type())),
                set.kind() != Plan.SetKind.EXCEPT && needsGuard(set));
    BitSet needed = Terms.with(demand.columns(), here);
    // Grouped by nothing, no rows would still make a group. So rows of no columns get a constant.
    List<Column> columns =
        set.output().isEmpty()
            ? List.of(planner.catalogue().newColumn(SqlType.BOOL))
            : set.output().stream().filter(column -> !appends || needed.get(column.id())).toList();
    boolean tagged = set.kind() != Plan.SetKind.UNION;
    Planned left = side(set, set.left(), columns, pushed, tagged ? Exprs.TRUE : null);
    Planned right = side(set, set.right(), columns, pushed, tagged ? Exprs.FALSE : null);
    Operator rows = new Append(left.operator(), right.operator());
    if (tagged) {
      rows =
          new Repeat(
              new HashAggregate(
                  rows, Plans.types(columns), countsBySide(left.layout()), null, Pace.FREE),
              copies(set));
    } else if (!appends) {
      rows = new HashAggregate(rows, Plans.types(columns), List.of(), null, Pace.FREE);
    }
    Traits traits =
        Traits.of(
            left.traits().rows() + (tagged ? 0 : right.traits().rows()),
            left.traits().cost() + right.traits().cost());
    return planner.filter(new Planned(rows, columns, traits), here, demand.columns(), false);
  }

  /** One side's rows with the given output columns, and then a tag if there is one. */
  private Planned side(
      Plan.SetOperation set,
      Plan side,
      List<Column> columns,
      List<Expr> filters,
      @Nullable Expr tag) {
    List<Column> own = side.output();
    Map<Integer, Expr> values = new HashMap<>();
    for (int i = 0; i < own.size(); i++) {
      values.put(set.output().get(i).id(), new Expr.Reference(own.get(i)));
    }
    List<Assignment> assignments =
        new ArrayList<>(
            columns.stream()
                .map(column -> new Assignment(column, values.getOrDefault(column.id(), Exprs.TRUE)))
                .toList());
    BitSet read = Terms.with(new BitSet(), assignments.stream().map(Assignment::value).toList());
    if (tag != null) {
      assignments.add(new Assignment(planner.catalogue().newColumn(SqlType.BOOL), tag));
    }
    return planner.project(
        planner.planGuarded(
            side,
            new Demand(Exprs.map(filters, term -> Exprs.substitute(term, values)), read, null)),
        assignments);
  }

  private List<Aggregation> countsBySide(List<Column> layout) {
    Expr isLeft = new Expr.Reference(layout.getLast());
    AggregateFunction count = Functions.aggregate("count", List.of());
    return Stream.of(isLeft, new Expr.Not(isLeft))
        .map(side ->
            Aggregation.compile(
                new AggregateCall(
                    planner.catalogue().newColumn(SqlType.INT8),
                    count,
                    List.of(),
                    false,
                    side,
                    List.of()),
                planner.compiler(layout)))
        .toList();
  }

  private static LongBinaryOperator copies(Plan.SetOperation set) {
    if (set.kind() == Plan.SetKind.INTERSECT) {
      return set.all() ? Math::min : (left, right) -> left > 0 && right > 0 ? 1 : 0;
    }
    return set.all() ? (left, right) -> left - right : (_, right) -> right == 0 ? 1 : 0;
  }
}
