package turntable.sql.bind;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.StatementLimits;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/**
 * The keys and grouping sets of one query level. It restates the level's expressions over the
 * groups.
 */
final class Groups {
  private static final int MAX_CUBE_UNITS = 12;
  private static final int MAX_KEYS_WITH_SETS = Long.SIZE - 1;

  private final SelectList list;
  private final Scope scope;
  private final List<Plan.Assignment> keys = new ArrayList<>();
  private final Map<Expr, Integer> keyIndexes = new HashMap<>();

  /**
   * The key of each item that GROUP BY names, where two equal items differ: in grouping sets, or if
   * they are volatile.
   */
  private final Map<Integer, Integer> keysOfItems = new TreeMap<>();

  /** By their {@linkplain Block#comparable comparable} forms. */
  private final Map<Expr, Expr> keysWithSubqueries = new HashMap<>();

  /** In grouping sets, the keys that have each {@linkplain KeyForms form}. */
  private final Map<Expr, List<Integer>> keysOfForms = new HashMap<>();

  private final boolean hasSets;
  private final List<Set<Integer>> sets;

  /** Columns that a primary key among the keys determines. */
  private final Set<Column> determined = new LinkedHashSet<>();

  private final @Nullable Column groupingId;

  Groups(Query.Select select, SelectList list, Scope scope) {
    this.list = list;
    this.scope = scope;
    hasSets = !select.groupBy().stream().allMatch(Query.GroupKeys.class::isInstance);
    List<Set<Integer>> product = List.of(Set.of());
    for (Query.Grouping grouping : select.groupBy()) {
      product = cross(product, expand(grouping));
    }
    sets = new ArrayList<>(select.distinctGroups() ? new LinkedHashSet<>(product) : product);
    groupingId = sets.size() > 1 ? scope.binding().column("grouping_id", SqlType.INT8) : null;
    for (Block.KeyedTable table : scope.block().keyedTables) {
      if (Exprs.references(table.key()).stream().allMatch(this::isInEverySet)) {
        determined.addAll(table.columns());
      }
    }
  }

  private boolean isInEverySet(Expr value) {
    return keyIndexes.containsKey(value)
        && sets.stream().allMatch(set -> set.contains(keyIndexes.get(value)));
  }

  private List<Set<Integer>> expand(Query.Grouping grouping) {
    return switch (grouping) {
      case Query.GroupKeys unit ->
          List.of(unit.keys().stream().map(this::key).collect(Collectors.toSet()));
      case Query.GroupingSets(var members) ->
          limited(
              members.stream()
                  .flatMap(member -> expand(member).stream())
                  .limit(StatementLimits.MAX_GROUPING_SETS + 1)
                  .toList());
      case Query.Rollup(var units) -> {
        List<Set<Integer>> prefixes = new ArrayList<>(List.of(Set.of()));
        units.forEach(unit ->
            limited(prefixes).add(cross(List.of(prefixes.getLast()), expand(unit)).getFirst()));
        yield prefixes.reversed();
      }
      case Query.Cube(var units) -> {
        if (units.size() > MAX_CUBE_UNITS) {
          throw new SqlException(
              SqlState.TOO_MANY_COLUMNS, "CUBE is limited to " + MAX_CUBE_UNITS + " elements");
        }
        List<Set<Integer>> subsets = List.of(Set.of());
        for (Query.GroupKeys unit : units) {
          subsets = cross(subsets, List.of(expand(unit).getFirst(), Set.of()));
        }
        yield subsets;
      }
    };
  }

  private static List<Set<Integer>> cross(List<Set<Integer>> left, List<Set<Integer>> right) {
    List<Set<Integer>> product = new ArrayList<>();
    for (Set<Integer> one : left) {
      for (Set<Integer> other : right) {
        Set<Integer> both = new TreeSet<>(one);
        both.addAll(other);
        product.add(both);
        limited(product);
      }
    }
    return product;
  }

  private static List<Set<Integer>> limited(List<Set<Integer>> sets) {
    if (sets.size() > StatementLimits.MAX_GROUPING_SETS) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "too many grouping sets present (maximum " + StatementLimits.MAX_GROUPING_SETS + ")");
    }
    return sets;
  }

  /** In GROUP BY, unlike ORDER BY, an input column's name comes before an output column's. */
  private int key(Expression written) {
    boolean input =
        written instanceof Expression.ColumnName(var parts, var position)
            && parts.size() == 1
            && scope.local(parts.getFirst(), position) != null;
    int item = input ? -1 : list.byNameOrNumber(written, "GROUP BY");
    Expr value =
        item >= 0
            ? list.key(item, false)
            : Coercions.comparable(scope.binding(), scope.in(Clause.GROUP_BY).bind(written), false);
    List<Expr> inputs = new ArrayList<>(List.of(value));
    SetFunctions.readBy(inputs, scope.block()).forEach(call -> inputs.addAll(call.arguments()));
    if (inputs.stream().anyMatch(scope.block()::hasAggregate)) {
      throw Clause.GROUP_BY.forbids(
          "aggregate functions", SqlState.GROUPING_ERROR, written.position());
    }
    if (inputs.stream().anyMatch(scope.block()::hasWindow)) {
      throw Clause.GROUP_BY.forbids(
          "window functions", SqlState.WINDOWING_ERROR, written.position());
    }

    boolean byItem = hasSets || scope.binding().isVolatile(value);
    int listed = item >= 0 || !byItem ? item : itemLike(value);
    return listed < 0 || !byItem
        ? key(value)
        : keysOfItems.computeIfAbsent(
            listed, _ -> keyIndexes.containsKey(value) ? addKey(value) : key(value));
  }

  private int itemLike(Expr value) {
    List<Expr> items = Field.values(list.items());
    boolean hasSubquery = Exprs.any(value, node -> Exprs.subquery(node) != null);
    Block block = scope.block();
    return IntStream.range(0, items.size())
        .filter(i ->
            hasSubquery
                ? block.comparable(items.get(i)).equals(block.comparable(value))
                : items.get(i).equals(value)
                    && (!hasSets || form(items.get(i)).equals(form(value))))
        .findFirst()
        .orElse(-1);
  }

  private Expr form(Expr value) {
    return scope.binding().forms().of(value);
  }

  private int key(Expr value) {
    if (!hasSets || !keyIndexes.containsKey(value)) {
      return keyIndexes.computeIfAbsent(value, this::addKey);
    }
    Integer known = keyWrittenAs(value);
    return known != null ? known : addKey(value);
  }

  /** The first key that has both this value and its form. */
  private @Nullable Integer keyWrittenAs(Expr value) {
    if (!hasSets) {
      return null;
    }
    return keysOfForms.getOrDefault(form(value), List.of()).stream()
        .filter(key -> key.equals(keyIndexes.get(value)) || keys.get(key).value().equals(value))
        .findFirst()
        .orElse(null);
  }

  private int addKey(Expr value) {
    if (keys.size() >= StatementLimits.MAX_COLUMNS) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "GROUP BY can have at most " + StatementLimits.MAX_COLUMNS + " keys");
    }
    if (Exprs.any(value, node -> Exprs.subquery(node) != null)) {
      keysWithSubqueries.putIfAbsent(scope.block().comparable(value), value);
    }
    if (hasSets) {
      keysOfForms.computeIfAbsent(form(value), _ -> new ArrayList<>()).add(keys.size());
    }
    keys.add(
        scope
            .binding()
            .assignment(
                value instanceof Expr.Reference(var column) ? column.name() : "key",
                // Under the first rules, the check of a unique index leaves out its keys' COLLATE.
                scope.binding().slots().namespace().hasFirstRules()
                    ? value
                    : Collations.comparedUnder(scope.binding().collations().of(value), value)));
    return keys.size() - 1;
  }

  /** Restates the select list over the groups. */
  void restateItems() {
    for (int i = 0; i < list.items().size(); i++) {
      Field item = list.items().get(i);
      Integer own = keysOfItems.get(i);
      Expr value =
          own == null
              ? byForm(item.value(), item(item.value()))
              : new Expr.Reference(keys.get(own).column());
      list.items()
          .set(i, new Field(item.name(), scope.binding().collations().like(item.value(), value)));
    }
  }

  List<Expr> keyValues() {
    return keys.stream().map(Plan.Assignment::value).toList();
  }

  /** A whole item of the select list is a key even if it is a constant. */
  private Expr item(Expr value) {
    // Of several keys with this value, PostgreSQL reads the first in the select list.
    Integer index =
        keysOfItems.values().stream()
            .filter(key -> keys.get(key).value().equals(value))
            .findFirst()
            .orElse(keyIndexes.get(value));
    return index != null ? new Expr.Reference(keys.get(index).column()) : asBound(value);
  }

  Expr over(Expr value) {
    return value instanceof Expr.Reference ? asBound(value) : byForm(value, asBound(value));
  }

  /** A whole key of a window is a grouping key even if it holds a subquery, or folds away. */
  Plan.Window windowOver(Plan.Window window) {
    boolean byDistance =
        window.calls().stream()
            .map(WindowCall::frame)
            .anyMatch(frame -> frame.start().limit() != null || frame.end().limit() != null);
    List<Expr> whole = new ArrayList<>(window.partition());
    for (SortKey key : window.order()) {
      whole.add(key.value());
      // The binder may have widened it.
      if (byDistance
          && key.value() instanceof Expr.Call call
          && call.function().name().equals("cast")) {
        whole.addAll(call.arguments());
      }
    }
    whole.removeIf(value -> !keysWithSubqueries.containsValue(asKey(value)) && !foldsAway(value));
    Plan.Window restated =
        (Plan.Window) Plans.mapExpressions(window, value -> over(withKeysFor(whole, value)));
    List<Expr> partition = new ArrayList<>(restated.partition());
    for (int i = 0; i < partition.size(); i++) {
      Expr named = keyNamedBy(window.partition().get(i));
      if (named != null) {
        partition.set(i, named);
      }
    }
    return new Plan.Window(restated.input(), partition, restated.order(), restated.calls());
  }

  /** Of several keys with one form, a window's rows are parted by the one that it spells. */
  private @Nullable Expr keyNamedBy(Expr value) {
    Integer named = Exprs.children(value).isEmpty() ? null : keyWrittenAs(value);
    if (named == null) {
      return null;
    }
    return firstListed(
        keysOfForms.getOrDefault(form(value), List.of()).stream()
            .filter(key -> keys.get(key).value().equals(keys.get(named).value()))
            .toList());
  }

  private boolean foldsAway(Expr key) {
    return groupingId != null
        && keyIndexes.containsKey(key)
        && !Exprs.children(key).isEmpty()
        && Exprs.children(KeyForms.unwrapped(form(key))).isEmpty();
  }

  private Expr withKeysFor(List<Expr> whole, Expr value) {
    if (whole.contains(value)) {
      return item(asKey(value));
    }
    return Exprs.any(value, whole::contains)
        ? Exprs.mapChildren(value, part -> withKeysFor(whole, part))
        : value;
  }

  /**
   * Restates a value's form, if that reads other keys than the value does as it was bound. A form
   * may need a column that is not grouped, and then only the bound value has a meaning.
   */
  private Expr byForm(Expr value, Expr asBound) {
    if (groupingId == null
        || keyIndexes.keySet().stream().allMatch(Expr.Reference.class::isInstance)) {
      return asBound;
    }
    try {
      Expr restated = overForm(form(value));
      return reads(restated).equals(reads(asBound))
              || value instanceof Expr.Constant
              || value instanceof Expr.Parameter
          ? asBound
          : restated;
    } catch (SqlException error) {
      if (error.state() != SqlState.GROUPING_ERROR) {
        throw error;
      }
      return asBound;
    }
  }

  private static List<Column> reads(Expr value) {
    List<Column> columns = new ArrayList<>();
    Exprs.forEachFreeColumn(value, columns::add);
    return columns;
  }

  private Expr overForm(Expr part) {
    if (part instanceof Expr.Constant
        || part instanceof Expr.Parameter
        || (part instanceof Expr.Reference && !keysOfForms.containsKey(part))) {
      return asBound(part);
    }
    List<Integer> alike = keysOfForms.get(part);
    if (alike == null) {
      return overParts(KeyForms.unwrapped(part), this::overForm);
    }
    return firstListed(alike);
  }

  private Expr firstListed(List<Integer> alike) {
    int key =
        keysOfItems.values().stream().filter(alike::contains).findFirst().orElse(alike.getFirst());
    return new Expr.Reference(keys.get(key).column());
  }

  private Expr asBound(Expr value) {
    if (value instanceof Expr.Constant || value instanceof Expr.Parameter) {
      return value;
    }
    if (value instanceof Expr.Reference(var column)) {
      return over(column);
    }
    Expr alike = asKey(value);
    return keyIndexes.containsKey(alike) ? item(alike) : overParts(value, this::asBound);
  }

  private Expr overParts(Expr value, UnaryOperator<Expr> restate) {
    return Exprs.mapSubquery(
        Exprs.mapChildren(value, restate),
        query ->
            Plans.rewriteExpressions(
                query, node -> node instanceof Expr.Reference(var column) ? over(column) : node));
  }

  /**
   * The key that differs from a value only in the bindings of its subqueries, or else the value.
   */
  private Expr asKey(Expr value) {
    return keysWithSubqueries.isEmpty() || keyIndexes.containsKey(value)
        ? value
        : keysWithSubqueries.getOrDefault(scope.block().comparable(value), value);
  }

  private Expr over(Column column) {
    Expr reference = new Expr.Reference(column);
    if (determined.contains(column) && !keyIndexes.containsKey(reference)) {
      scope.binding().slots().note(found -> found.determine(column));
      int index = key(reference);
      sets.forEach(set -> set.add(index));
    }
    if (keyIndexes.containsKey(reference)) {
      return item(reference);
    }
    if (scope.block().isInput(column)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "column \""
              + scope.block().inputs.get(column.id())
              + "."
              + column.name()
              + "\" must appear in the GROUP BY clause or be used in an aggregate function");
    }
    return reference;
  }

  /** To be called last, since restating an expression can add keys. */
  Plan aggregate(Plan input) {
    if (groupingId != null && keys.size() > MAX_KEYS_WITH_SETS) {
      throw SqlException.unsupported(
          "using grouping sets with more than " + MAX_KEYS_WITH_SETS + " keys");
    }
    List<List<Integer>> indexes =
        groupingId == null ? List.of() : sets.stream().map(List::copyOf).toList();
    Plan plan =
        scope
            .binding()
            .hoisting()
            .aggregate(
                new Plan.Aggregate(input, keys, indexes, scope.block().aggregates, groupingId));
    if (scope.block().groupingUses.isEmpty()) {
      return plan;
    }
    List<Plan.Assignment> columns = Plans.passOn(plan.output());
    scope
        .block()
        .groupingUses
        .forEach(use -> columns.add(new Plan.Assignment(use.result(), grouping(use.arguments()))));
    return new Plan.Project(plan, columns);
  }

  private Expr grouping(List<Expr> written) {
    List<Expr> arguments = Exprs.map(written, this::asKey);
    if (!keyIndexes.keySet().containsAll(arguments)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    List<Integer> asked =
        arguments.stream()
            .map(value -> requireNonNullElse(keyWrittenAs(value), keyIndexes.get(value)))
            .toList();
    List<Integer> all = IntStream.range(0, keys.size()).boxed().toList();
    List<Expr.When> branches = new ArrayList<>();
    for (Set<Integer> set : new LinkedHashSet<>(sets)) {
      if (groupingId != null && leftOut(asked, set) != 0) {
        Expr isThisSet =
            new Expr.Compare(
                Expr.Comparison.EQUAL,
                new Expr.Reference(groupingId),
                new Expr.Constant(leftOut(all, set), SqlType.INT8));
        branches.add(new Expr.When(isThisSet, Coercions.int4(leftOut(asked, set))));
      }
    }
    return branches.isEmpty()
        ? Coercions.int4(0)
        : new Expr.Case(branches, Coercions.int4(0), SqlType.INT4);
  }

  /** A bit for each key that the set lacks, the first key's highest. */
  private static long leftOut(List<Integer> keys, Set<Integer> set) {
    long bits = 0;
    for (Integer key : keys) {
      bits = (bits << 1) | (set.contains(key) ? 0 : 1);
    }
    return bits;
  }
}
