package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.StatementLimits;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.syntax.Expression;

/**
 * The keys of one GROUP BY clause. As in PostgreSQL, each is an entry of the select list: the first
 * item that is spelled like it, or else a further entry after the items. Of several keys that could
 * be meant, the first entry counts.
 */
final class GroupKeys {
  /** {@code number} is its place among the {@link #computed} keys, which two may share. */
  record Key(int number, Column column, Expr value, int entry) {
    Expr read() {
      return new Expr.Reference(column);
    }
  }

  private static final Comparator<Key> IN_ORDER = Comparator.comparingInt(Key::entry);
  private static final BinaryOperator<Key> FIRST = BinaryOperator.minBy(IN_ORDER);

  private final SelectList list;
  private final Scope scope;
  private final KeySpellings spellings;

  /** The items as they were before any was restated, and their places by plain spelling. */
  private final List<Expr> items;

  private final Map<Expr, List<Integer>> itemsBySpelling = new HashMap<>();
  private final List<Plan.Assignment> computed = new ArrayList<>();
  private final Map<Integer, Key> byEntry = new HashMap<>();
  private final Map<Expr, List<Key>> bySpelling = new HashMap<>();
  private final Map<Expr, Key> byForm = new HashMap<>();
  private final Map<Expr, Key> bySortedForm = new HashMap<>();
  private boolean onlyColumns = true;

  GroupKeys(SelectList list, Scope scope) {
    this.list = list;
    this.scope = scope;
    this.spellings = new KeySpellings(scope);
    this.items = Field.values(list.items());
  }

  /** In GROUP BY, unlike ORDER BY, an input column's name comes before an output column's. */
  int add(Expression written) {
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
    int entry = item >= 0 ? item : itemLike(value);
    Key known = entry >= 0 ? byEntry.get(entry) : firstLike(value);
    return (known != null ? known : add(value, entry)).number();
  }

  /** {@code item} is -1 if the select list lacks it. */
  Key add(Expr value, int item) {
    List<Key> alike = bySpelling.computeIfAbsent(spellings.plain(value), _ -> new ArrayList<>());
    boolean hasSets = scope.block().hasGroupingSets;
    // Two equal keys differ only in grouping sets, or if they are volatile.
    int number =
        alike.isEmpty() || hasSets || scope.binding().isVolatile(value)
            ? compute(value)
            : alike.getFirst().number();
    Key key =
        new Key(
            number,
            computed.get(number).column(),
            value,
            item >= 0 ? item : items.size() + byEntry.size());
    byEntry.put(key.entry(), key);
    alike.add(key);
    alike.sort(IN_ORDER);
    onlyColumns &= spellings.collated(value) instanceof Expr.Reference;
    if (hasSets) {
      Expr form = scope.binding().forms().of(value);
      byForm.merge(form, key, FIRST);
      bySortedForm.merge(KeyForms.unlabelled(form), key, FIRST);
    }
    return key;
  }

  private int compute(Expr value) {
    if (computed.size() >= StatementLimits.MAX_COLUMNS) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "GROUP BY can have at most " + StatementLimits.MAX_COLUMNS + " keys");
    }
    computed.add(
        scope
            .binding()
            .assignment(
                value instanceof Expr.Reference(var column) ? column.name() : "key",
                Collations.comparedUnder(scope.binding().collations().of(value), value)));
    return computed.size() - 1;
  }

  private int itemLike(Expr value) {
    if (itemsBySpelling.isEmpty()) {
      for (int i = 0; i < items.size(); i++) {
        itemsBySpelling
            .computeIfAbsent(spellings.plain(items.get(i)), _ -> new ArrayList<>())
            .add(i);
      }
    }
    return itemsBySpelling.getOrDefault(spellings.plain(value), List.of()).stream()
        .filter(item -> spellings.areSame(items.get(item), value))
        .findFirst()
        .orElse(-1);
  }

  List<Plan.Assignment> computed() {
    return computed;
  }

  /** Whether each key is a bare column. */
  boolean areOnlyColumns() {
    return onlyColumns;
  }

  /** The key that an item of the select list is, if GROUP BY names that very item. */
  @Nullable Key ofItem(int item) {
    return item < items.size() ? byEntry.get(item) : null;
  }

  /** The key that a whole key of a window is. That too is the first entry which is spelled so. */
  @Nullable Key ofEntry(Expr value) {
    int item = itemLike(value);
    return item >= 0 ? ofItem(item) : firstLike(value);
  }

  private @Nullable Key firstLike(Expr value) {
    return withValueOf(value).stream()
        .filter(key -> spellings.areSame(key.value(), value))
        .findFirst()
        .orElse(null);
  }

  /** Those that compute the same, whatever their collations and forms. */
  List<Key> withValueOf(Expr value) {
    return onlyColumns && !(value instanceof Expr.Reference)
        ? List.of()
        : bySpelling.getOrDefault(spellings.plain(value), List.of());
  }

  /** The first with this {@linkplain KeyForms form}. Only those of grouping sets have one. */
  @Nullable Key withForm(Expr form) {
    return byForm.get(form);
  }

  /** The key that PostgreSQL sorts by, when it is asked to sort by this one. */
  Key sortedFor(Key asked) {
    Expr form = scope.block().hasGroupingSets ? scope.binding().forms().of(asked.value()) : null;
    return form == null || form instanceof Expr.Constant
        ? asked
        : bySortedForm.getOrDefault(KeyForms.unlabelled(form), asked);
  }
}
