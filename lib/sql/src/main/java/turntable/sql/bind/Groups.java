package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Functions;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/**
 * Restates the expressions of one query level over its groups. As in PostgreSQL, an expression is
 * checked as it was written, but under grouping sets it reads the keys that its {@linkplain
 * KeyForms form} has.
 */
final class Groups {
  private static final int MAX_KEYS_WITH_SETS = Long.SIZE - 1;

  private final Query.Select select;
  private final SelectList list;
  private final Scope scope;
  private final GroupKeys keys;
  private final KeySpellings spellings;
  private final List<Set<Integer>> sets;
  private final KeyCalls calls;

  /** Columns that a primary key among the keys determines. */
  private final Set<Column> determined = new LinkedHashSet<>();

  private final Map<Column, Column> firstValues = new HashMap<>();
  private final @Nullable Column groupingId;

  Groups(Query.Select select, SelectList list, Scope scope) {
    this.select = select;
    this.list = list;
    this.scope = scope;
    keys = new GroupKeys(list, scope);
    spellings = new KeySpellings(scope);
    sets = new GroupingSets(keys::add).of(select);
    calls = new KeyCalls(keys.computed().stream().map(Plan.Assignment::value).toList(), scope);
    groupingId = sets.size() > 1 ? scope.binding().column("grouping_id", SqlType.INT8) : null;
    for (Block.KeyedTable table : scope.block().keyedTables) {
      if (Exprs.references(table.key()).stream().allMatch(this::isInEverySet)) {
        determined.addAll(table.columns());
      }
    }
  }

  private boolean isInEverySet(Expr value) {
    return keys.withValueOf(value).stream()
        .anyMatch(key -> sets.stream().allMatch(set -> set.contains(key.number())));
  }

  GroupKeys keys() {
    return keys;
  }

  /** The set-returning calls that run before the grouping. */
  List<Plan.FunctionScan> callsInKeys() {
    return calls.all();
  }

  /** Those that run again after it. To be asked once every expression is restated. */
  List<Plan> repeatedCalls() {
    return calls.copies(this::unchecked);
  }

  void restateItems() {
    scope.block().merged.stream().filter(scope.binding().shapes()::anyIn).forEach(this::asWritten);
    for (int i = 0; i < list.items().size(); i++) {
      Field item = list.items().get(i);
      GroupKeys.Key own = keys.ofItem(i);
      Expr value = own != null ? own.read() : over(item.value());
      list.items()
          .set(i, new Field(item.name(), scope.binding().collations().like(item.value(), value)));
    }
  }

  Expr over(Expr value) {
    Expr asWritten = asWritten(value);
    if (calls.needRepeatingIn(value)) {
      return unchecked(value);
    }
    if (groupingId == null || keys.areOnlyColumns()) {
      return asWritten;
    }
    KeyForms forms = scope.binding().forms();
    Expr restated = overForm(forms.of(value));
    if (reads(restated).equals(reads(asWritten))) {
      return asWritten;
    }
    return forms.hasStoredBodies() ? StoredBodies.either(restated, asWritten) : restated;
  }

  private static List<Column> reads(Expr value) {
    List<Column> columns = new ArrayList<>();
    Exprs.forEachFreeColumn(value, columns::add);
    return columns;
  }

  private Expr overForm(Expr part) {
    if (part instanceof Expr.Constant || part instanceof Expr.Parameter) {
      return part;
    }
    GroupKeys.Key key = keys.withForm(part);
    if (key != null) {
      return key.read();
    }
    Expr collated = KeyForms.operandOfClause(part);
    if (collated != null) {
      return overForm(collated);
    }
    return part instanceof Expr.Reference(var column)
        ? inFirstRow(column)
        : overParts(KeyForms.unwrapped(part), this::overForm);
  }

  /** For a value that has passed the check, and may since read other columns. */
  private Expr unchecked(Expr written) {
    Expr value = calls.withRepeats(written);
    if (groupingId != null) {
      return overForm(scope.binding().forms().of(value));
    }
    GroupKeys.Key key =
        Exprs.any(value, node -> Exprs.subquery(node) != null) ? null : spelledBy(value);
    if (key != null && !(value instanceof Expr.Constant)) {
      return key.read();
    }
    return value instanceof Expr.Reference(var column)
        ? inFirstRow(column)
        : overParts(value, this::unchecked);
  }

  /** PostgreSQL reads a column that is not grouped from one of the group's rows. */
  private Expr inFirstRow(Column column) {
    if (calls.sourceOf(column) != null) {
      return calls.repeated(column);
    }
    if (!scope.block().isInput(column)) {
      return new Expr.Reference(column);
    }
    return new Expr.Reference(firstValues.computeIfAbsent(column, this::addFirstValue));
  }

  private Column addFirstValue(Column column) {
    Expr value = new Expr.Reference(column);
    Column first = scope.binding().column(column.name(), value);
    scope
        .block()
        .aggregates
        .add(
            new AggregateCall(
                first,
                Functions.aggregate("pg_first_row", List.of(column.type())),
                List.of(value),
                false,
                null,
                List.of()));
    return first;
  }

  private Expr asWritten(Expr value) {
    if (value instanceof Expr.Constant || value instanceof Expr.Parameter) {
      return value;
    }
    GroupKeys.Key key = spelledBy(value);
    if (key != null
        && keys.withValueOf(value).stream()
            .anyMatch(each -> spellings.isWrittenAs(value, each.value()))) {
      return key.read();
    }
    try {
      Expr restated =
          switch (value) {
            case Expr.Reference(var column) -> ungrouped(column);
            case Expr.Compare _, Expr.InList _ -> overParts(value, this::asCompared);
            default -> overParts(value, this::asWritten);
          };
      // The key has the same value, and an engine of an earlier release reads it too.
      return key == null ? restated : key.read();
    } catch (SqlException error) {
      GroupKeys.Key alike = writtenOtherwise(value, error);
      return (key == null ? alike : key).read();
    }
  }

  /** The cast that PostgreSQL puts on a compared varchar may be a key. */
  private Expr asCompared(Expr operand) {
    Expr cast = keys.areOnlyColumns() ? operand : scope.binding().forms().asCompared(operand);
    return asWritten(spelledBy(cast) == null ? operand : cast);
  }

  private GroupKeys.@Nullable Key spelledBy(Expr value) {
    return keys.withValueOf(value).stream()
        .filter(key -> spellings.isOrCollates(value, key.value()))
        .findFirst()
        .orElse(null);
  }

  /** Earlier releases took such a key for the value, and stored views may rely on that. */
  private GroupKeys.Key writtenOtherwise(Expr value, SqlException error) {
    GroupKeys.Key key = keys.withValueOf(value).stream().findFirst().orElseThrow(() -> error);
    ClientText.reject(select, () -> error);
    return key;
  }

  private static Expr overParts(Expr value, UnaryOperator<Expr> restate) {
    return Exprs.mapSubquery(
        Exprs.mapChildren(value, restate),
        query ->
            Plans.rewriteExpressions(
                query, node -> node instanceof Expr.Reference ? restate.apply(node) : node));
  }

  private Expr ungrouped(Column column) {
    Plan.FunctionScan call = calls.sourceOf(column);
    if (call != null) {
      call.arguments().forEach(this::asWritten);
      return calls.repeated(column);
    }
    Expr reference = new Expr.Reference(column);
    if (determined.contains(column)) {
      scope.binding().slots().note(found -> found.determine(column));
      GroupKeys.Key key = keys.add(reference, -1);
      sets.forEach(set -> set.add(key.number()));
      return key.read();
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
    if (groupingId != null && keys.computed().size() > MAX_KEYS_WITH_SETS) {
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
                new Plan.Aggregate(
                    input, keys.computed(), indexes, scope.block().aggregates, groupingId));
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

  private GroupKeys.Key askedFor(Expr value) {
    SqlException error =
        new SqlException(
            SqlState.GROUPING_ERROR,
            "arguments to GROUPING must be grouping expressions of the associated query level");
    List<GroupKeys.Key> alike =
        keys.withValueOf(value).stream()
            .sorted(Comparator.comparingInt(GroupKeys.Key::number))
            .toList();
    return Stream.concat(
            alike.stream().filter(key -> spellings.areSame(key.value(), value)),
            alike.stream()
                .filter(key -> !scope.binding().shapes().differ(key.value(), value))
                .filter(key -> spellings.collated(key.value()).equals(spellings.collated(value))))
        .findFirst()
        .orElseGet(() -> writtenOtherwise(value, error));
  }

  private Expr grouping(List<Expr> written) {
    List<Integer> asked = written.stream().map(value -> askedFor(value).number()).toList();
    List<Integer> all = IntStream.range(0, keys.computed().size()).boxed().toList();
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
