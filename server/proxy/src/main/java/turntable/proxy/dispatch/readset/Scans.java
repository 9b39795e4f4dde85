package turntable.proxy.dispatch.readset;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.engineapi.RowCondition;
import turntable.engineapi.RowRegion;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.ChangedColumns;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;

/** Finds the regions of stored tables on which a statement's queries depend. */
final class Scans {
  private final BoundStatement bound;
  private final BiConsumer<Long, RowRegion> found;
  private final Set<Integer> used;
  private final Set<Source.Role> roles;

  private Scans(
      BoundStatement bound,
      BiConsumer<Long, RowRegion> found,
      Set<Integer> used,
      Set<Source.Role> roles) {
    this.bound = bound;
    this.found = found;
    this.used = used;
    this.roles = roles;
  }

  /** {@code found} is given each region with the id of its table. */
  @SuppressWarnings("ReferenceEquality") // Two queries of a write may be equal.
  static void visit(
      BoundStatement bound, Demands none, boolean onFoundRows, BiConsumer<Long, RowRegion> found) {
    Program.Write<Plan> write = bound.program() instanceof Program.Write<Plan> it ? it : null;
    for (Plan query : bound.program().queries()) {
      Set<Source.Role> roles = EnumSet.of(Source.Role.TABLE, Source.Role.TARGET);
      Set<Integer> used =
          usedIn(
              query,
              write != null && query == write.changes() ? shownOf(write, bound) : query.output());
      if (onFoundRows || (write != null && query == write.recheck())) {
        // Its target holds only rows that an earlier query has found.
        roles.remove(Source.Role.TARGET);
      }
      new Scans(bound, found, used, roles).walk(query, none);
    }
  }

  /**
   * A locking read carries whole rows to the writer, and shows only what follows them. So a foreign
   * key's check does not mind a change to its parent's balance.
   */
  private static List<Column> shownOf(Program.Write<Plan> write, BoundStatement bound) {
    Definition.Table table = (Definition.Table) bound.relations().get(write.target()).definition();
    int width = table.columns().size();
    List<Column> all = write.changes().output();
    if (write.command().locksOnly()
        && write.returning() instanceof Plan.Project answer
        && answer.input() instanceof Plan.Scan locked
        && bound.sources().get(locked.slot()).role() == Source.Role.CHANGED) {
      Set<Integer> shown = usedIn(answer, answer.output());
      if (IntStream.range(0, locked.fields().size())
          .noneMatch(
              i -> locked.fields().get(i) < width && shown.contains(locked.output().get(i).id()))) {
        return all.subList(ChangedColumns.firstOfNewRow(table) + width, all.size());
      }
    }
    return all;
  }

  /** The ids of the columns that these outputs, or the number and order of the rows, depend on. */
  private static Set<Integer> usedIn(Plan query, List<Column> outputs) {
    Set<Integer> used = new HashSet<>();
    Consumer<Column> use = column -> used.add(column.id());
    List<Plan.Assignment> copies = new ArrayList<>();
    outputs.forEach(use);
    Plans.forEach(
        query,
        node -> {
          List<Expr> computed = new ArrayList<>(Plans.expressions(node));
          switch (node) {
            case Plan.SetOperation _, Plan.Recursive _ ->
                Plans.children(node).forEach(child -> child.output().forEach(use));
            case Plan.With with -> with.definition().output().forEach(use);
            case Plan.Project project -> {
              copies.addAll(project.assignments());
              computed.removeIf(Expr.Reference.class::isInstance);
            }
            default -> {}
          }
          computed.forEach(expr -> Exprs.forEachFreeColumn(expr, use));
          subqueriesOf(node).forEach(subquery -> subquery.output().forEach(use));
        });
    for (int known = -1; known != used.size(); ) {
      known = used.size();
      for (Plan.Assignment copy : copies) {
        if (copy.value() instanceof Expr.Reference(Column source)
            && used.contains(copy.column().id())) {
          use.accept(source);
        }
      }
    }
    return used;
  }

  private static Stream<Plan> subqueriesOf(Plan node) {
    return Plans.expressions(node).stream().flatMap(Scans::subqueriesOf);
  }

  private static Stream<Plan> subqueriesOf(Expr expr) {
    return Stream.concat(
        Stream.ofNullable(Exprs.subquery(expr)),
        Exprs.children(expr).stream().flatMap(Scans::subqueriesOf));
  }

  private void walk(Plan plan, Demands above) {
    subqueriesOf(plan).forEach(subquery -> walk(subquery, above.none()));
    // A call that has an effect has it also for a row that is dropped later.
    Demands known =
        Plans.expressions(plan).stream()
                .anyMatch(expr ->
                    Exprs.any(
                        expr,
                        node -> node instanceof Expr.Call call && call.function().runsEveryTime()))
            ? above.none()
            : above;
    switch (plan) {
      case Plan.Scan scan -> note(scan, known);
      case Plan.Filter filter -> walk(filter.input(), known.and(filter.condition()));
      case Plan.Project project -> walk(project.input(), known.beneath(project.assignments()));
      case Plan.Sort sort -> walk(sort.input(), known);
      case Plan.Join join -> {
        boolean full = join.kind() == Plan.JoinKind.FULL;
        boolean left = full || join.kind() == Plan.JoinKind.LEFT;
        boolean right = full || join.kind() == Plan.JoinKind.RIGHT;
        walk(join.left(), known.onSide(join.left(), join.right(), join.condition(), left, right));
        walk(join.right(), known.onSide(join.right(), join.left(), join.condition(), right, left));
      }
      case Plan.Aggregate groups when groups.sets().isEmpty() ->
          walk(groups.input(), known.onEqualValues().beneath(groups.keys()));
      case Plan.SetOperation both -> {
        Demands passed =
            both.all() && both.kind() == Plan.SetKind.UNION ? known : known.onEqualValues();
        Plans.children(both).forEach(side -> walk(side, passed.beneath(byPosition(both, side))));
      }
      default -> Plans.children(plan).forEach(child -> walk(child, known.none()));
    }
  }

  private static List<Plan.Assignment> byPosition(Plan plan, Plan input) {
    List<Expr> values = Exprs.references(input.output());
    return IntStream.range(0, plan.output().size())
        .mapToObj(i -> new Plan.Assignment(plan.output().get(i), values.get(i)))
        .toList();
  }

  private void note(Plan.Scan scan, Demands known) {
    Relation relation = bound.relations().get(scan.slot());
    if (!roles.contains(bound.sources().get(scan.slot()).role())
        || !(relation.definition() instanceof Definition.Table table)) {
      return;
    }
    List<RowRegion.Term> terms = new ArrayList<>();
    Set<Integer> columnIds = new HashSet<>();
    Map<Integer, Expr> asStored = new HashMap<>();
    for (int i = 0; i < scan.fields().size(); i++) {
      int field = scan.fields().get(i);
      Column column = scan.output().get(i);
      Definition.TableColumn stored =
          field < table.columns().size() ? table.columns().get(field) : null;
      if (stored != null) {
        terms.addAll(known.comparisons().on(column, stored));
        asStored.put(
            column.id(), new Expr.Reference(new Column(stored.id(), stored.name(), stored.type())));
      }
      if (used.contains(column.id())) {
        columnIds.add(stored == null ? RowRegion.STAMP : stored.id());
      }
    }
    List<RowCondition> conditions = known.on(asStored);
    conditions.forEach(
        each -> Exprs.forEachFreeColumn(each.expr(), read -> columnIds.add(read.id())));
    found.accept(relation.id(), new RowRegion(terms, conditions, columnIds));
  }
}
