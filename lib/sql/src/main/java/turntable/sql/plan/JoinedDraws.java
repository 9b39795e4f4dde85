package turntable.sql.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;

/**
 * Has a volatile term that reads one input of a join tested at most once for each of its rows.
 *
 * <p>The term moves to that input, as in PostgreSQL, if all of the input's rows would be read
 * anyway. Where a look-up or a limit may reach only some, the others must not draw or be locked, so
 * the term stays above the join as a {@link RowVerdict}.
 */
public final class JoinedDraws {
  /** Whether a key or an index of the slot's table has this field. */
  @FunctionalInterface
  public interface Indexes {
    boolean have(int slot, int field);
  }

  private static final WindowCall.Frame SO_FAR =
      new WindowCall.Frame(
          WindowCall.Unit.RANGE,
          new WindowCall.Bound(WindowCall.Edge.UNBOUNDED_PRECEDING, null, null),
          new WindowCall.Bound(WindowCall.Edge.CURRENT_ROW, null, null),
          WindowCall.Exclusion.NO_OTHERS);

  private final List<Source> sources;
  private final Indexes indexes;

  private final Runner runner;

  private int nextId;
  private boolean changed;

  private enum Runner {
    KERNEL,
    /** Engines make the rows, and a proxy tests the terms that need it. Only those are placed. */
    PIECES,
    /** It reads whole tables, without their row ids. */
    PROXY,
    /** Its text has no verdicts, so terms can only move. */
    SPARK
  }

  private JoinedDraws(List<Source> sources, Indexes indexes, Runner runner) {
    this.sources = sources;
    this.indexes = indexes;
    this.runner = runner;
  }

  private JoinedDraws(BoundStatement statement, Runner runner) {
    this(
        statement.sources(),
        (slot, field) -> ScannedTable.hasIndexWith(statement, slot, field),
        runner);
  }

  /** The same query, if it has no such term. */
  public static Plan placed(Plan query, List<Source> sources, Indexes indexes) {
    return new JoinedDraws(sources, indexes, Runner.KERNEL).whole(query, false);
  }

  /** For a query that a {@link PlanCutter} is about to cut. */
  public static Plan placedInPieces(Plan query, BoundStatement statement) {
    return new JoinedDraws(statement, Runner.PIECES).whole(query, false);
  }

  /** For a query that a proxy runs whole. With {@code mayStop}, its reader may want few rows. */
  public static Plan placedInProxy(Plan query, BoundStatement statement, boolean mayStop) {
    return new JoinedDraws(statement, Runner.PROXY).whole(query, mayStop);
  }

  /** For a query that is about to be rewritten. Spark refuses a condition with an effect anyway. */
  public static Plan placedForSpark(Plan query, BoundStatement statement) {
    return Plans.anyExpression(query, CallOrder::hasEffect)
        ? query
        : new JoinedDraws(statement, Runner.SPARK).whole(query, false);
  }

  private Plan whole(Plan query, boolean mayStop) {
    if (!Plans.anyExpression(query, PlanCutter::isVolatile)) {
      return query;
    }
    nextId = PlanCutter.unusedId(query);
    Plan placed = visit(OuterJoins.reduce(PlainLaterals.asJoins(query)), mayStop);
    return changed ? placed : query;
  }

  private Plan visit(Plan node, boolean mayStop) {
    if (!(node instanceof Plan.Project) && JoinTree.includes(node)) {
      return new Placing(new JoinTree(node), mayStop).result();
    }
    boolean stops = mayStopInput(node, mayStop);
    return withSubqueries(Plans.mapChildren(node, child -> visit(child, stops)));
  }

  /** Whether a node may leave some of its input unread, given whether its own reader may. */
  static boolean mayStopInput(Plan node, boolean mayStop) {
    return node instanceof Plan.Limit limit
        ? mayStop || limit.count() != null
        : mayStop && !(node instanceof Plan.Aggregate);
  }

  private Plan withSubqueries(Plan node) {
    return Plans.mapExpressions(node, this::inSubqueries);
  }

  private Expr inSubqueries(Expr expr) {
    return Exprs.mapSubquery(
        Exprs.mapChildren(expr, this::inSubqueries),
        query -> visit(query, expr instanceof Expr.Exists));
  }

  private boolean isDraw(Expr term) {
    return !RowVerdict.is(term)
        && callsForEachRow(term)
        && (runner != Runner.PIECES || Exprs.any(term, PlanCutter::stays));
  }

  /** A subquery that reads no outer row runs once, whatever it calls. */
  private static boolean callsForEachRow(Expr expr) {
    Plan query = Exprs.subquery(expr);
    return PlanCutter.isVolatile(expr)
        || Exprs.children(expr).stream().anyMatch(JoinedDraws::callsForEachRow)
        || (query != null
            && !Plans.freeColumns(query).isEmpty()
            && Plans.anyExpression(query, PlanCutter::isVolatile));
  }

  static boolean isUncopiable(Expr node) {
    return PlanCutter.isVolatile(node) || Exprs.subquery(node) != null;
  }

  private static boolean mayCopy(Expr term) {
    return !Exprs.any(term, JoinedDraws::isUncopiable);
  }

  /** The scan that has a row for each of the input's, if there is one. */
  private static Plan.@Nullable Scan scanOf(Plan input) {
    return switch (input) {
      case Plan.Scan scan -> scan;
      case Plan.Filter _, Plan.Project _ -> scanOf(Plans.children(input).getFirst());
      default -> null;
    };
  }

  private static boolean anyScan(Plan plan, Predicate<Plan.Scan> test) {
    return PlanCutter.anyNode(plan, node -> node instanceof Plan.Scan scan && test.test(scan));
  }

  private boolean hasTarget(Plan plan) {
    return anyScan(plan, scan -> sources.get(scan.slot()).role() == Source.Role.TARGET);
  }

  /** Places the terms of one tree. */
  private final class Placing {
    private final JoinTree tree;
    private final boolean mayStop;
    private final SourceConditions conditions;

    /** The columns by which one input may find rows of another, and those that they are made of. */
    private final Set<Column> links = new HashSet<>();

    /** The inputs that take all their terms. */
    private final IdentityHashMap<Plan, List<Expr>> moved = new IdentityHashMap<>();

    /** The inputs whose terms stay, each with the column that tells its rows apart. */
    private final IdentityHashMap<Plan, Column> numbers = new IdentityHashMap<>();

    Placing(JoinTree tree, boolean mayStop) {
      this.tree = tree;
      this.mayStop = mayStop;
      this.conditions = new SourceConditions(tree.root());
    }

    Plan result() {
      List<JoinTree.Owned> owned = new ArrayList<>();
      for (Plan node : tree.nodes()) {
        for (Expr term : JoinTree.termsOf(node)) {
          JoinTree.Owned owner = JoinTree.ownerOf(node, term);
          if (owner != null) {
            owned.add(owner);
          }
          if (owner == null
              || owner.input() instanceof Plan.Join
              || Exprs.any(term, part -> Exprs.subquery(part) != null)) {
            links.addAll(Exprs.freeColumns(term));
          }
        }
      }
      Plans.forEach(tree.root(), this::followLinks);
      for (JoinTree.Owned draw : owned) {
        if (isDraw(draw.term()) && !mayMove(draw)) {
          numbers.computeIfAbsent(draw.input(), _ -> new Column(nextId++, "row", SqlType.INT8));
        }
      }
      owned.stream()
          .filter(each -> isDraw(each.term()) && !numbers.containsKey(each.input()))
          .forEach(draw -> moved.put(draw.input(), new ArrayList<>()));
      owned.stream()
          .filter(each -> moved.containsKey(each.input()))
          .forEach(each -> requireNonNull(moved.get(each.input())).add(each.term()));
      if (runner == Runner.SPARK) {
        numbers.clear();
      }
      changed |= !moved.isEmpty() || !numbers.isEmpty();
      Plan rows = rebuilt(tree.root());
      return numbers.isEmpty() ? rows : new Plan.Project(rows, Plans.passOn(tree.root().output()));
    }

    private void followLinks(Plan node) {
      if (node instanceof Plan.Project project) {
        project.assignments().stream()
            .filter(item -> links.contains(item.column()))
            .forEach(item -> links.addAll(Exprs.freeColumns(item.value())));
      } else if (node instanceof Plan.Join join && join.lateral()) {
        links.addAll(Plans.freeColumns(join.right()));
      }
    }

    private boolean mayMove(JoinTree.Owned draw) {
      if (tree.nodes().stream().anyMatch(node -> runsAgain(node, draw.input()))
          || (runner == Runner.SPARK && draw.input() instanceof Plan.Join)) {
        return false;
      }
      if (!Exprs.any(draw.term(), CallOrder::hasEffect)) {
        return true;
      }
      // A writer runs its query again for each chunk of its target, and to check changed rows.
      if (mayStop
          || (runner == Runner.KERNEL && hasTarget(tree.root()) && !hasTarget(draw.input()))) {
        return false;
      }
      // The join follows a term into the proxy, which can look nothing up.
      return (runner == Runner.PIECES ? tree.inputs() : List.of(draw.input()))
          .stream().noneMatch(this::mayBeLookedUp);
    }

    private static boolean runsAgain(Plan node, Plan input) {
      return node instanceof Plan.Join join
          && join.lateral()
          && PlanCutter.anyNode(join.right(), input::equals);
    }

    private boolean mayBeLookedUp(Plan input) {
      if (input instanceof Plan.Join lateral) {
        return new JoinTree(lateral.left()).inputs().stream().anyMatch(this::mayBeLookedUp);
      }
      Plan.Scan scan = scanOf(input);
      if (scan == null || !Plans.freeColumns(input).isEmpty()) {
        return anyScan(input, _ -> true);
      }
      Source source = sources.get(scan.slot());
      for (int i = 0; i < scan.fields().size(); i++) {
        int field = scan.fields().get(i);
        if (links.contains(scan.output().get(i))
            && (source.role() == Source.Role.SYSTEM
                || source.key().contains(field)
                || indexes.have(scan.slot(), field))) {
          return true;
        }
      }
      return false;
    }

    private Plan rebuilt(Plan node) {
      if (!JoinTree.includes(node)) {
        return rebuiltInput(node);
      }
      List<Expr> terms = new ArrayList<>();
      for (Expr term : JoinTree.termsOf(node)) {
        JoinTree.Owned owner = JoinTree.ownerOf(node, term);
        if (owner == null || !moved.containsKey(owner.input())) {
          Column row = owner != null && isDraw(owner.term()) ? numbers.get(owner.input()) : null;
          terms.add(row == null ? term : RowVerdict.of(term, row));
        }
      }
      if (node instanceof Plan.Join join) {
        return rebuiltJoin(join, Exprs.and(terms));
      }
      return withSubqueries(
          switch (Plans.mapChildren(node, this::rebuilt)) {
            case Plan.Filter filter -> new Plan.Filter(filter.input(), Exprs.and(terms));
            case Plan other -> passingOn(other, numbers.values());
          });
    }

    private Plan rebuiltJoin(Plan.Join join, Expr condition) {
      Plan left = rebuilt(join.left());
      Plan right = rebuilt(join.right());
      List<Expr> own = moved.get(join);
      if (own != null) {
        right = filtered(join.right(), right, own);
      }
      Plan rows =
          withSubqueries(new Plan.Join(join.kind(), left, right, condition, join.lateral()));
      Column number = numbers.get(join);
      return number == null
          ? rows
          : numbered(
              new Plan.Filter(rows, Exprs.and(conditions.allTermsOf(join, JoinedDraws::mayCopy))),
              number);
    }

    /** What the other terms imply for the input is tested before its own. */
    private Plan filtered(Plan input, Plan rows, List<Expr> own) {
      List<Expr> terms = conditions.termsOf(input, JoinedDraws::mayCopy);
      terms.removeAll(own);
      terms.addAll(own);
      return withSubqueries(new Plan.Filter(rows, Exprs.and(terms)));
    }

    private Plan rebuiltInput(Plan input) {
      Plan rows = visit(input, mayStop);
      List<Expr> own = moved.get(input);
      Column number = numbers.get(input);
      if (own != null) {
        return filtered(input, rows, own);
      }
      if (number == null) {
        return rows;
      }
      Plan.Scan scan = scanOf(input);
      int field =
          scan == null || runner == Runner.PROXY ? -1 : sources.get(scan.slot()).rowIdField();
      return field >= 0
          ? withField(rows, field, number)
          : numbered(filtered(input, rows, List.of()), number);
    }
  }

  private static Plan numbered(Plan rows, Column number) {
    WindowCall call =
        new WindowCall(number, WindowCall.Kind.ROW_NUMBER, null, List.of(), null, SO_FAR);
    return new Plan.Window(rows, List.of(), List.of(), List.of(call));
  }

  private static Plan withField(Plan node, int field, Column column) {
    if (node instanceof Plan.Scan scan) {
      List<Integer> fields = new ArrayList<>(scan.fields());
      List<Column> output = new ArrayList<>(scan.output());
      fields.add(field);
      output.add(column);
      return new Plan.Scan(scan.slot(), fields, output);
    }
    return passingOn(
        Plans.mapChildren(node, input -> withField(input, field, column)), List.of(column));
  }

  /** The node, which also returns those of the columns that its input has. */
  private static Plan passingOn(Plan node, Collection<Column> columns) {
    if (!(node instanceof Plan.Project(Plan input, var assignments))) {
      return node;
    }
    List<Plan.Assignment> all = new ArrayList<>(assignments);
    all.addAll(Plans.passOn(input.output().stream().filter(columns::contains).toList()));
    return new Plan.Project(input, all);
  }
}
