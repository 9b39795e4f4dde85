package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Source;
import turntable.sql.type.SqlType;

/** The second test of a write, whose writer has the pairs and the newest rows of its target. */
final class JoinedPairs extends SecondTest {
  private final WriteTarget target;
  private final int targetSlot;
  private final Column rowId;

  /** Whether running the changes over the row alone could give another answer. */
  private boolean differs;

  private JoinedPairs(WriteTarget target, int targetSlot) {
    super(target.binding());
    this.target = target;
    this.targetSlot = targetSlot;
    this.rowId = binding.column("_for_row", SqlType.INT8);
  }

  /** Null if the changes themselves serve. */
  static @Nullable Queries of(Plan changes, WriteTarget target, int targetSlot) {
    JoinedPairs pairs = new JoinedPairs(target, targetSlot);
    return pairs.canPin(changes) && pairs.differs ? pairs.derive(changes) : null;
  }

  /** Whether a plan reads a slot, other than in a subquery. */
  static boolean scans(Plan plan, int slot) {
    return plan instanceof Plan.Scan scan
        ? scan.slot() == slot
        : Plans.children(plan).stream().anyMatch(child -> scans(child, slot));
  }

  private boolean canPin(Plan plan) {
    differs |=
        plan instanceof Plan.Join
            || plan instanceof Plan.Sort
            || (plan instanceof Plan.Filter filter
                && Exprs.conjuncts(filter.condition()).stream()
                    .anyMatch(term -> isJoin(term, binding)));
    return switch (plan) {
      case Plan.Scan scan -> scan.slot() == targetSlot;
      case Plan.DistinctOn _ -> false;
      case Plan.SameColumns same -> canPin(same.input());
      case Plan.Project project -> canPin(project.input());
      case Plan.Join join ->
          (!join.lateral() || scans(join.left(), targetSlot))
              && join.kind() != Plan.JoinKind.FULL
              && canPin(scans(join.left(), targetSlot) ? join.left() : join.right());
      default -> false;
    };
  }

  @Override
  Queries pinFrom(Plan from, Set<Column> needed) {
    return from instanceof Plan.Join join
        ? pinJoin(join, needed)
        : new Queries(from, new Plan.Join(Plan.JoinKind.INNER, from, pairs(), isFor(from), false));
  }

  private Queries pinJoin(Plan.Join join, Set<Column> needed) {
    boolean onLeft = scans(join.left(), targetSlot);
    Plan own = onLeft ? join.left() : join.right();
    Plan side = onLeft ? join.right() : join.left();
    boolean inner = join.kind() == Plan.JoinKind.INNER;
    boolean merges = !inner && onLeft == (join.kind() == Plan.JoinKind.RIGHT);
    List<Column> others = side.output().stream().filter(needed::contains).toList();
    Expr match = inner || merges ? join.condition() : Exprs.TRUE;
    needed.addAll(Exprs.freeColumns(match));
    Ingredients.Finder finder = new Ingredients.Finder(binding, List.of());
    Ingredients other =
        inner || merges ? finder.of(side, needed) : finder.optional(side, needed, join.condition());
    Map<Integer, Expr> copies = new HashMap<>();
    List<Plan.Assignment> joined = new ArrayList<>();
    for (Column column : others) {
      Expr recipe = other.made(new Expr.Reference(column));
      joined.add(new Plan.Assignment(column, fromPair(recipe, other.plan(), copies, needed)));
    }
    Expr condition =
        fromPair(
            Ingredients.both(other.condition(), other.made(match)), other.plan(), copies, needed);
    Queries under =
        merges
            // A source row whose match is gone is then not matched.
            ? new Queries(
                own,
                new Plan.Join(
                    Plan.JoinKind.LEFT,
                    pairs(),
                    own,
                    Ingredients.both(isFor(own), condition),
                    false))
            : pin(own, needed);
    Plan rows = inner ? new Plan.Filter(under.recheck(), condition) : under.recheck();
    List<Plan.Assignment> columns = Plans.passOn(rows.output());
    columns.addAll(joined);
    return new Queries(
        new Plan.Join(
            join.kind(),
            onLeft ? under.changes() : other.plan(),
            onLeft ? other.plan() : under.changes(),
            join.condition(),
            join.lateral()),
        new Plan.Project(rows, columns));
  }

  @Override
  List<Column> labels() {
    return List.of(rowId, number);
  }

  private Plan pairs() {
    List<Column> columns = pairColumns();
    return Slots.scan(
        binding.slots().add(target.relation(), Slots.keyless(Source.Role.JOINED, columns)),
        columns);
  }

  private Expr isFor(Plan stored) {
    Column id = stored.output().get(target.columns().size());
    return new Expr.Compare(
        Expr.Comparison.EQUAL, new Expr.Reference(id), new Expr.Reference(rowId));
  }
}
