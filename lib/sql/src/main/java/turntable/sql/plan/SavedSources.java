package turntable.sql.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Takes out of a write those subqueries and WITH queries that do not depend on its target's rows,
 * and that are costly or would not give the same rows twice. The writer computes each once and
 * keeps its rows. So the write's queries all see the same ones, however often they run: for each
 * conflict, for each chunk, or to re-check a row, even on the other engine after a flip.
 */
public final class SavedSources {
  /** What is saved of a plan. */
  private enum Reach {
    /** It runs once, so only the WITH queries that others read too. */
    SHARED,
    /** Also its subqueries. Its own rows are computed each time that it runs. */
    SUBQUERIES,
    ALL
  }

  private final List<Source> sources;
  private final SourceConditions conditions;
  private final boolean inProxy;
  private final List<Plan> saved = new ArrayList<>();

  /** By id, how often each WITH query is read. */
  private final Map<Integer, Integer> reads = new HashMap<>();

  /** The WITH queries that read no outer row. Each comes after those that it reads. */
  private final SequencedMap<Integer, Plan> definitions = new LinkedHashMap<>();

  /** Equal plans are copies of one, since each that is bound has columns of its own. */
  private final Map<Plan, Integer> slots = new HashMap<>();

  private SavedSources(List<Source> sources, Program.Write<Plan> write, boolean inProxy) {
    this.inProxy = inProxy;
    this.sources = new ArrayList<>(sources);
    this.conditions = new SourceConditions(write.changes());
    write
        .queries()
        .forEach(query -> readsIn(query).forEach((id, n) -> reads.merge(id, n, Integer::sum)));
  }

  public static BoundStatement split(BoundStatement statement) {
    return split(statement, false);
  }

  /** For a write whose queries the proxy runs. It saves only what must not run twice. */
  public static BoundStatement splitForProxy(BoundStatement statement) {
    return split(statement, true);
  }

  private static BoundStatement split(BoundStatement statement, boolean inProxy) {
    if (!(statement.program() instanceof Program.Write<Plan> write)) {
      return statement;
    }
    SavedSources splitter = new SavedSources(statement.sources(), write, inProxy);
    // The proxy re-checks a joined row by the values that it was paired with.
    Reach rechecked = inProxy ? Reach.SUBQUERIES : Reach.ALL;
    Plan changes =
        splitter.query(
            write.changes(), write.command() == Program.Command.INSERT ? Reach.SHARED : rechecked);
    Program.OnConflict<Plan> onConflict = write.onConflict();
    if (onConflict != null) {
      onConflict =
          new Program.OnConflict<>(
              onConflict.arbiter(), splitter.optional(onConflict.update(), Reach.SUBQUERIES));
    }
    Plan returning =
        splitter.optional(write.returning(), write.enclosed() ? Reach.SHARED : Reach.SUBQUERIES);
    Plan recheck = splitter.optional(write.recheck(), Reach.SUBQUERIES);
    if (splitter.saved.isEmpty()) {
      return statement;
    }
    List<Relation> relations = new ArrayList<>(statement.relations());
    splitter.saved.forEach(_ -> relations.add(relations.get(write.target())));
    return new BoundStatement(
        new Program.Write<>(
            write.command(),
            write.target(),
            changes,
            onConflict,
            write.violations(),
            returning,
            recheck,
            List.copyOf(splitter.saved),
            write.subqueryLock(),
            write.lateTies(),
            write.strength(),
            write.enclosed(),
            write.fires()),
        List.copyOf(splitter.sources),
        List.copyOf(relations),
        statement.dependencies(),
        statement.parameters(),
        statement.results(),
        statement.volatility(),
        statement.uses());
  }

  private @Nullable Plan optional(@Nullable Plan query, Reach reach) {
    return query == null ? null : query(query, reach);
  }

  private Plan query(Plan query, Reach reach) {
    return reach == Reach.SHARED && reads.isEmpty() ? query : visit(query, reach, readsIn(query));
  }

  /** {@code ownReads} are those of the whole query that the plan is in. */
  private Plan visit(Plan plan, Reach outer, Map<Integer, Integer> ownReads) {
    Reach reach =
        outer == Reach.ALL && (plan instanceof Plan.Recursive || !Plans.freeColumns(plan).isEmpty())
            ? Reach.SUBQUERIES
            : outer;
    if (plan instanceof Plan.SharedScan(int id, List<Column> output)) {
      Plan definition = definitions.get(id);
      boolean again =
          reach != Reach.SHARED || !requireNonNull(reads.get(id)).equals(ownReads.get(id));
      return definition != null && again && isWorthSaving(definition)
          ? scan(save(definition), output)
          : plan;
    }
    // A join's conditions may be above it, so its rows could be many more than the write needs.
    if (reach == Reach.ALL && !(plan instanceof Plan.Join) && isWorthSaving(plan)) {
      return scan(save(conditions.filtered(plan)), plan.output());
    }
    if (plan instanceof Plan.With(int id, Plan definition, Plan input)) {
      if (Plans.freeColumns(definition).isEmpty()) {
        definitions.putIfAbsent(id, definition);
      }
      Plan reader = visit(input, reach, ownReads);
      return readsIn(reader).containsKey(id)
          ? new Plan.With(id, visit(definition, reach, ownReads), reader)
          : reader;
    }
    Reach inner = reach == Reach.SHARED ? reach : Reach.ALL;
    return Plans.mapExpressions(
        Plans.mapChildren(
            plan,
            child ->
                reach == Reach.ALL && plan instanceof Plan.Join && computesLate(child)
                    ? underProjections(child, child.output(), ownReads)
                    : visit(child, reach, ownReads)),
        expr -> visit(expr, inner, ownReads));
  }

  /**
   * Whether the select list of a joined subquery is left out of what is saved. The write's
   * conditions then guard it, and an item that nothing reads cannot fail.
   */
  private boolean computesLate(Plan side) {
    boolean computes = false;
    for (Plan node = side; isRepeatable(node); node = ((Plan.Project) node).input()) {
      computes |=
          Plans.expressions(node).stream()
              .anyMatch(expr -> Exprs.any(expr, Expr.Call.class::isInstance));
    }
    return computes && Plans.freeColumns(side).isEmpty() && isWorthSaving(side);
  }

  /** Whether it is a projection that makes the same values of saved rows each time. */
  private static boolean isRepeatable(Plan node) {
    return node instanceof Plan.Project
        && columnsRead(node).stream().allMatch(column -> isPlain(column.type()))
        && Plans.expressions(node).stream()
            .noneMatch(expr ->
                Exprs.any(expr, part -> isVolatile(part) || !isSavedAlone(Exprs.subquery(part))));
  }

  private static boolean isSavedAlone(@Nullable Plan subquery) {
    return subquery == null
        || (Plans.freeColumns(subquery).isEmpty()
            && subquery.output().stream().allMatch(column -> isPlain(column.type())));
  }

  private static List<Column> columnsRead(Plan node) {
    Set<Column> read = new HashSet<>();
    Plans.expressions(node).forEach(expr -> Exprs.forEachFreeColumn(expr, read::add));
    return Plans.children(node).getFirst().output().stream().filter(read::contains).toList();
  }

  private Plan underProjections(Plan node, List<Column> read, Map<Integer, Integer> ownReads) {
    if (!isRepeatable(node)) {
      return visit(
          new Plan.Project(conditions.filtered(node), Plans.passOn(read)), Reach.ALL, ownReads);
    }
    return Plans.mapExpressions(
        Plans.mapChildren(node, input -> underProjections(input, columnsRead(node), ownReads)),
        expr -> visit(expr, Reach.ALL, ownReads));
  }

  private Expr visit(Expr expr, Reach reach, Map<Integer, Integer> ownReads) {
    return Exprs.mapSubquery(
        Exprs.mapChildren(expr, child -> visit(child, reach, ownReads)),
        query -> visit(query, reach, ownReads));
  }

  private static List<Plan> nodesOf(Plan plan) {
    List<Plan> nodes = new ArrayList<>();
    Plans.forEach(plan, nodes::add);
    return nodes;
  }

  private static Map<Integer, Integer> readsIn(Plan plan) {
    Map<Integer, Integer> counts = new HashMap<>();
    for (Plan node : nodesOf(plan)) {
      if (node instanceof Plan.SharedScan scan) {
        counts.merge(scan.id(), 1, Integer::sum);
      }
    }
    return counts;
  }

  /** The ids of the WITH queries that a plan reads and does not define. */
  private static Set<Integer> undefinedIn(Plan plan) {
    Set<Integer> ids = new HashSet<>(readsIn(plan).keySet());
    for (Plan node : ids.isEmpty() ? List.<Plan>of() : nodesOf(plan)) {
      if (node instanceof Plan.With with) {
        ids.remove(with.id());
      } else if (node instanceof Plan.Recursive recursive) {
        ids.remove(recursive.id());
      }
    }
    return ids;
  }

  private Plan withDefinitions(Plan plan) {
    Plan whole = plan;
    Set<Integer> needed = undefinedIn(plan);
    for (Map.Entry<Integer, Plan> definition : definitions.reversed().entrySet()) {
      if (needed.contains(definition.getKey())) {
        whole = new Plan.With(definition.getKey(), definition.getValue(), whole);
        needed.addAll(undefinedIn(definition.getValue()));
      }
    }
    return whole;
  }

  private boolean isWorthSaving(Plan plan) {
    Plan whole = withDefinitions(plan);
    List<Plan> nodes = nodesOf(whole);
    if (!undefinedIn(whole).isEmpty() || nodes.stream().anyMatch(this::readsTheWrite)) {
      return false;
    }
    if (inProxy) {
      return Plans.anyExpression(whole, PlanCutter::isVolatile);
    }
    return Plans.anyExpression(whole, SavedSources::isVolatile)
        || (!plan.output().isEmpty()
            && plan.output().stream().allMatch(column -> isPlain(column.type()))
            && nodes.stream()
                .anyMatch(node ->
                    node instanceof Plan.Aggregate
                        || node instanceof Plan.Window
                        || node instanceof Plan.Limit));
  }

  static boolean isVolatile(Expr expr) {
    return expr instanceof Expr.Call call
        && call.function().volatility() == ScalarFunction.Volatility.VOLATILE;
  }

  private static boolean isPlain(SqlType type) {
    return type.kind() != TypeKind.VOID
        && type.kind() != TypeKind.RECORD
        && type.kind() != TypeKind.UNKNOWN;
  }

  private boolean readsTheWrite(Plan node) {
    return node instanceof Plan.Scan scan && sources.get(scan.slot()).role() != Source.Role.TABLE;
  }

  /** Returns the slot. */
  private int save(Plan plan) {
    Integer known = slots.get(plan);
    if (known != null) {
      return known;
    }
    Plan query = query(withDefinitions(plan), Reach.SHARED);
    saved.add(query);
    sources.add(
        new Source(
            Source.Role.SAVED,
            fieldsOf(plan.output()).stream().map(field -> "saved" + field).toList(),
            Plans.types(plan.output()),
            List.of()));
    slots.put(plan, sources.size() - 1);
    return sources.size() - 1;
  }

  private static Plan scan(int slot, List<Column> output) {
    return new Plan.Scan(slot, fieldsOf(output), output);
  }

  private static List<Integer> fieldsOf(List<Column> output) {
    return IntStream.range(0, output.size()).boxed().toList();
  }
}
