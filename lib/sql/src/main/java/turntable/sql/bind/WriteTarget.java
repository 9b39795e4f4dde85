package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredTree;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Modification;
import turntable.sql.type.SqlType;

/**
 * The table that a statement writes or locks, and the layout of {@link Program.Write}'s queries for
 * it.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class WriteTarget {
  /** A stored row as a write reads it. */
  record OldRow(List<Column> columns, Column rowId, Column stamp) {
    List<Column> all() {
      return Stream.concat(columns.stream(), Stream.of(rowId, stamp)).toList();
    }
  }

  private final Relation relation;
  private final FromItem.@Nullable Alias alias;
  private final Definition.Table table;
  private final Binding binding;
  private final int slot;
  private final Map<StoredTree, Expression> defaults = new HashMap<>();

  private boolean givesGenerated;

  /** Null if the statement names the table itself. */
  private final @Nullable ViewRows through;

  /** The columns that the statement can name, each with its place in the table or else -1. */
  private final Map<String, Integer> places = new LinkedHashMap<>();

  private final Set<Privilege> needed = EnumSet.noneOf(Privilege.class);
  private final Set<Integer> setColumnIds = new TreeSet<>();

  WriteTarget(Relation named, FromItem.@Nullable Alias alias, Binding binding) {
    this(named, alias, null, binding);
  }

  /** The target is a view if that has a trigger in place of {@code event}. */
  WriteTarget(
      Relation named,
      FromItem.@Nullable Alias alias,
      Trigger.@Nullable Event event,
      Binding binding) {
    this.through = ViewRows.passesOn(named, event) ? new ViewRows(named, event, binding) : null;
    this.relation = through == null ? named : through.table();
    this.alias = alias;
    this.table =
        relation.definition() instanceof Definition.View view
            ? new Definition.Table(view.columns(), null, List.of(), List.of(), 0)
            : writable(relation, binding);
    this.binding = binding;
    this.slot = binding.slots().add(relation, Slots.stored(Source.Role.TARGET, table));
    if (through == null) {
      table.columns().forEach(column -> places.put(column.name(), places.size()));
    } else {
      List<Column> row = binding.columns(table.columns());
      through
          .over(row)
          .fields()
          .forEach(field -> places.put(field.name(), Exprs.references(row).indexOf(field.value())));
    }
  }

  /** Whether the statement names a view that is no partition. */
  boolean isView() {
    return through != null && !through.equals(through.partition());
  }

  /** Whether PostgreSQL would find its rows in several partitions. */
  boolean isDivided() {
    ViewRows partition = through == null ? null : through.partition();
    return partition == null ? table.isPartitioned() : binding.slots().isDivided(partition.view());
  }

  /** The places of the first columns, as an INSERT without a list of them fills them. */
  List<Integer> firstPlaces(int count) {
    return places.keySet().stream()
        .limit(count)
        .map(name -> indexOf(new Modification.ColumnTarget(name, 0)))
        .toList();
  }

  /** A row of the table as the statement sees it. */
  List<Field> fields(List<Column> row) {
    return through != null
        ? through.over(row).fields()
        : IntStream.range(0, row.size())
            .mapToObj(i -> new Field(columns().get(i).name(), new Expr.Reference(row.get(i))))
            .toList();
  }

  /** The test that a written row belongs to the partition that is written, if one is. */
  Optional<Expr.When> leavesPartition(List<Column> row) {
    return Optional.ofNullable(through)
        .map(ViewRows::partition)
        .map(partition ->
            new Expr.When(
                new Expr.Not(Exprs.and(partition.over(row).conditions())),
                new Expr.Constant(
                    Definition.Check.OF_PARTITION
                        + "new row for relation \""
                        + partition.view().name()
                        + "\" violates partition constraint",
                    SqlType.TEXT)));
  }

  /** The barrier view that is written through, if one is. */
  Optional<Relation> barrier() {
    return Optional.ofNullable(through).map(ViewRows::barrier);
  }

  /**
   * The condition in a form that discloses no row that such a view hides, or a refusal. A write
   * finds its rows in the table itself, so its conditions and joins may meet a row before the
   * view's conditions do.
   */
  Expr discreet(Expr condition, boolean joins, OldRow row) {
    Relation barrier = barrier().orElse(null);
    if (barrier == null) {
      return condition;
    }
    ViewRows view = requireNonNull(through);
    Expr guarded =
        Barriers.guarded(condition, () -> Exprs.and(view.over(row.columns()).conditions()));
    if (joins
        || guarded == null
        || !view.conditionsAboveBarrier(row.columns()).stream().allMatch(Barriers::isLeakproof)) {
      throw Barriers.writeThatMayLeak(barrier);
    }
    return guarded;
  }

  /** A test that fails the statement if the view that is written hides this row. */
  Optional<Expr> requireVisible(List<Column> row) {
    List<Expr> conditions = through == null ? List.of() : through.over(row).conditions();
    return through == null || conditions.isEmpty()
        ? Optional.empty()
        : Optional.of(
            binding.call(
                VisibleRow.REQUIRE,
                List.of(
                    Exprs.and(conditions),
                    new Expr.Constant(through.view().name(), SqlType.TEXT))));
  }

  static WriteTarget named(FromItem.Named name, Binding binding) {
    return new WriteTarget(find(name, binding), name.alias(), binding);
  }

  private static Relation find(FromItem.Named name, Binding binding) {
    if (VariableUses.transitionTable(name, binding) != null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "relation \"" + name.name().name() + "\" cannot be the target of a modifying statement");
    }
    return binding.slots().find(name.name());
  }

  static WriteTarget of(Modification write, Binding binding) {
    return new WriteTarget(
        find(write.target(), binding), write.target().alias(), eventOf(write), binding);
  }

  private static Trigger.@Nullable Event eventOf(Modification write) {
    return switch (write) {
      case Modification.Insert _ -> Trigger.Event.INSERT;
      case Modification.Update _ -> Trigger.Event.UPDATE;
      case Modification.Delete _ -> Trigger.Event.DELETE;
      case Modification.Merge _ -> null;
    };
  }

  /** What {@link #relation} will be. */
  static Relation relationOf(Modification write, Binding binding) {
    return reached(binding.slots().find(write.target().name()), eventOf(write), binding);
  }

  /** The table whose rows this relation has. */
  static Relation tableOf(Relation named, Binding binding) {
    return reached(named, null, binding);
  }

  private static Relation reached(Relation named, Trigger.@Nullable Event event, Binding binding) {
    return ViewRows.passesOn(named, event) ? new ViewRows(named, event, binding).table() : named;
  }

  /** False for a view whose triggers write in its stead. */
  private boolean isStored() {
    return relation.definition() instanceof Definition.Table;
  }

  void noteSet(int index) {
    setColumnIds.add(columns().get(index).id());
  }

  /** The key of a row, if another write of the statement must know which rows this one wrote. */
  List<Column> sharedKey(List<Column> row) {
    return binding.touchedRows(relation) < 0
        ? List.of()
        : Slots.primaryKey(table).stream().map(row::get).toList();
  }

  /** PostgreSQL lets an administrator write to its catalogs, and anyone to its settings. */
  private static Definition.Table writable(Relation relation, Binding binding) {
    if (relation.definition() instanceof Definition.SystemView
        && relation.schema().equals("pg_catalog")
        && (relation.name().equals("pg_settings")
            || binding.slots().namespace().isForAdministrator())) {
      throw SqlException.unsupported("writing to " + relation.name());
    }
    return definition(relation);
  }

  static Definition.Table definition(Relation relation) {
    return switch (relation.definition()) {
      case Definition.Table table -> table;
      case Definition.View _ ->
          throw SqlException.unsupported(
              "locking rows, together with others, through view \"" + relation.name() + '"');
      case Definition.Sequence _,
          Definition.Type _,
          Definition.Composite _,
          Definition.Callable _ ->
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "cannot change sequence \"" + relation.name() + '"');
      case Definition.SystemView _ ->
          throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied: \"" + relation.name() + "\" is a system catalog");
    };
  }

  int slot() {
    return slot;
  }

  Relation relation() {
    return relation;
  }

  /** The table under the name that the statement gives it. */
  Relation aliased() {
    return alias == null
        ? relation
        : new Relation(relation.id(), relation.schema(), alias.name(), table);
  }

  Definition.Table table() {
    return table;
  }

  List<TableColumn> columns() {
    return table.columns();
  }

  boolean hasColumn(String name) {
    return places.containsKey(name);
  }

  Binding binding() {
    return binding;
  }

  void need(Privilege privilege) {
    needed.add(privilege);
    needOnlyRight(privilege);
  }

  /** For a lock, which fires no trigger. */
  void needOnlyRight(Privilege privilege) {
    if (through == null) {
      binding.slots().need(relation, privilege);
    } else {
      through.need(privilege);
    }
  }

  int indexOf(Modification.ColumnTarget target) {
    Integer place = places.get(target.name());
    if (place != null && place < 0) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot change column \"" + target.name() + "\", which the view computes");
    }
    if (place != null) {
      return place;
    }
    throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "column \""
                + target.name()
                + "\" of relation \""
                + relation.name()
                + "\" does not exist")
        .at(target.position());
  }

  OldRow newOldRow() {
    return new OldRow(
        binding.storedColumns(slot, columns()),
        binding.column(Slots.ROW_ID, SqlType.INT8),
        binding.column(Slots.STAMP, SqlType.INT8));
  }

  Rows scan(OldRow row, Scope scope) {
    return scan(row, alias, scope);
  }

  Rows scan(OldRow row, FromItem.@Nullable Alias name, Scope scope) {
    Plan rows = isStored() ? Slots.scan(slot, row.all()) : rowsOfView(row);
    List<Expr> conditions =
        new ArrayList<>(through == null ? List.of() : through.over(row.columns()).conditions());
    List<Column> key = sharedKey(row.columns());
    if (!key.isEmpty()) {
      conditions.add(
          new Expr.Not(
              new Expr.CompareSubquery(
                  Expr.Comparison.EQUAL,
                  false,
                  Exprs.references(key),
                  WriteSteps.rows(binding.touchedRows(relation), key, binding))));
    }
    return FromBinder.rows(
        conditions.isEmpty() ? rows : new Plan.Filter(rows, Exprs.and(conditions)),
        range(row.columns(), name, scope)
            .withHidden(
                binding.hasVersions() && through == null && isStored()
                    ? List.of(RowVersions.of(row.rowId(), row.stamp(), binding))
                    : List.of()),
        false,
        scope);
  }

  private Plan rowsOfView(OldRow row) {
    Plan query = FromBinder.viewQuery(relation, binding);
    List<Expr> values = new ArrayList<>(Exprs.references(query.output()));
    values.addAll(Collections.nCopies(2, new Expr.Constant(0L, SqlType.INT8)));
    List<Column> all = row.all();
    return new Plan.Project(
        query,
        IntStream.range(0, all.size())
            .mapToObj(i -> new Plan.Assignment(all.get(i), values.get(i)))
            .toList());
  }

  Range range(List<Column> columns, Scope scope) {
    return range(columns, alias, scope);
  }

  /** Reading the target's columns takes the SELECT privilege, which a blind write does not. */
  private Range range(List<Column> columns, FromItem.@Nullable Alias name, Scope scope) {
    return (through == null
            ? isStored()
                ? FromBinder.storedRange(relation, name, columns, scope.block())
                : Range.ofRelation(relation, name, Field.of(columns))
            : Range.ofRelation(
                through.view(),
                name,
                binding.shownAs(
                    through.view(),
                    ((Definition.View) through.view().definition()).columns(),
                    fields(columns))))
        .whenRead(() -> need(Privilege.SELECT));
  }

  /** A partition has defaults of its own, and no identity. */
  TableColumn declared(int index) {
    return partition().map(Definition.View::columns).orElse(columns()).get(index);
  }

  /** The keys under the names that the statement knows them by. */
  Stream<Definition.Key> namedKeys() {
    return partition()
        .map(view -> view.keys().stream())
        .orElseGet(() ->
            Stream.concat(
                Stream.ofNullable(table.primaryKey()),
                table.uniqueKeys().stream()
                    .filter(key ->
                        !binding.slots().namespace().isPlainIndex(relation.schema(), key.name()))));
  }

  /** A unique key's index as the partition that is written has it; null if that does not. */
  Definition.@Nullable Index indexOf(Definition.Key key) {
    Definition.Reach reach = key.reach();
    ViewRows rows = through == null ? null : through.partition();
    return reach == null
        ? key.computed()
        : rows != null && reach.partitionIds().contains(rows.view().id()) ? reach.index() : null;
  }

  private Optional<Definition.View> partition() {
    return Optional.ofNullable(through)
        .map(ViewRows::partition)
        .map(rows -> (Definition.View) rows.view().definition());
  }

  Expr defaultOf(int index) {
    TableColumn column = declared(index);
    if (column.generated()) {
      return Coercions.nullOf(column.type());
    }
    // A view's column has its domain's default, which goes before the table's.
    StoredTree ofView =
        column.domainDefault() != null && through != null && through.shows(index)
            ? column.domainDefault()
            : null;
    return defaultOf(index, column, ofView != null ? ofView : column.effectiveDefault());
  }

  /** What SET gives for DEFAULT. Unlike an insert, it does not look past a view. */
  Expr defaultInUpdate(int index) {
    TableColumn column = columns().get(index);
    return isView() ? defaultOf(index, column, column.domainDefault()) : defaultOf(index);
  }

  private Expr defaultOf(int index, TableColumn column, @Nullable StoredTree stored) {
    if (stored == null) {
      return assign(index, Coercions.nullOf(column.type().plain()));
    }
    Supplier<Expr> value =
        () ->
            assign(
                index,
                Scope.root(binding)
                    .in(Clause.DEFAULT)
                    .bind(defaults.computeIfAbsent(stored, StoredTree::expression)));
    return column.identity() == Definition.Identity.NONE
        ? binding.slots().asDefault(value)
        : binding.slots().withoutPrivileges(value);
  }

  Expr assign(int index, Expr value) {
    return Coercions.assign(
        binding, value, columns().get(index).name(), columns().get(index).type());
  }

  /** Binds a value written for a column, which may be the keyword DEFAULT. */
  Expr assign(int index, Expression written, Scope scope) {
    try {
      return written instanceof Expression.Default
          ? defaultOf(index)
          : assign(index, scope.bind(written));
    } catch (SqlException e) {
      throw e.at(written.position());
    }
  }

  static Expr action(Program.Action action) {
    return Coercions.int4(action.ordinal());
  }

  /** The columns of a query of changes, without extra ones. There is no old row for an insert. */
  List<Field> changes(Expr action, @Nullable OldRow old, List<Expr> newRow) {
    List<Field> fields = new ArrayList<>();
    Function<Function<OldRow, Column>, Expr> hidden =
        part -> old == null ? Coercions.nullOf(SqlType.INT8) : new Expr.Reference(part.apply(old));
    fields.add(new Field("_action", action));
    fields.add(new Field(Slots.ROW_ID, hidden.apply(OldRow::rowId)));
    fields.add(new Field(Slots.STAMP, hidden.apply(OldRow::stamp)));
    for (int key : Slots.primaryKey(table)) {
      fields.add(
          new Field(
              "_old_key",
              old == null
                  ? Coercions.nullOf(columns().get(key).type())
                  : new Expr.Reference(old.columns().get(key))));
    }
    for (int i = 0; i < newRow.size(); i++) {
      fields.add(new Field(columns().get(i).name(), newRow.get(i)));
    }
    return fields;
  }

  /** The columns that follow the new row of a change, if triggers may need the old one. */
  List<Field> forTriggers(OldRow old) {
    return Field.of(fires() == null ? List.of() : old.columns());
  }

  /** Says that the new rows come with the values of their generated columns. */
  void keepGenerated() {
    givesGenerated = true;
  }

  /** The new row follows the action, the row id, the stamp and the old key. */
  private Plan withGenerated(Plan changes) {
    return givesGenerated
        ? changes
        : GeneratedColumns.compute(changes, 3 + Slots.primaryKey(table).size(), this);
  }

  Program.Write<Plan> finish(
      Program.Command command,
      Plan changes,
      Program.@Nullable OnConflict<Plan> onConflict,
      ChangedRows changed) {
    return finish(command, Program.Strength.UPDATE, changes, onConflict, changed);
  }

  Program.Write<Plan> finish(
      Program.Command command,
      Program.Strength strength,
      Plan changes,
      Program.@Nullable OnConflict<Plan> onConflict,
      ChangedRows changed) {
    boolean writesRows =
        command == Program.Command.INSERT
            || command == Program.Command.UPDATE
            || command == Program.Command.MERGE;
    LockingSubquery lockingSubquery = binding.lockingSubquery();
    if (lockingSubquery != null && !isStored()) {
      throw LockingSubquery.unsupported();
    }
    Program.Fires fires = command.locksOnly() ? null : fires();
    givesGenerated |= fires != null;
    Plan update = onConflict == null ? null : onConflict.update();
    Plan rows = writesRows ? withGenerated(changes) : changes;
    SecondTest.Queries pairs =
        lockingSubquery != null || command == Program.Command.INSERT || !isStored()
            ? null
            : JoinedPairs.of(rows, this, slot);
    return new Program.Write<>(
        command,
        slot,
        pairs == null ? rows : pairs.changes(),
        onConflict == null || update == null
            ? onConflict
            : new Program.OnConflict<>(onConflict.arbiter(), withGenerated(update)),
        writesRows ? changed.violations() : null,
        changed.returning(),
        pairs != null
            ? pairs.recheck()
            : lockingSubquery == null ? null : lockingSubquery.withoutLimit(rows, slot),
        List.of(),
        lockingSubquery == null ? null : LockBinder.command(lockingSubquery.query()),
        lockingSubquery == null ? null : lockingSubquery.lateTies(),
        lockingSubquery == null ? strength : LockBinder.strength(lockingSubquery.query()),
        false,
        fires);
  }

  /** The one place that decides whether a write may go to its writer as it is. */
  private Program.@Nullable Fires fires() {
    if (relation.triggered().isEmpty() && !binding.firesTriggers()) {
      return null;
    }
    List<Trigger.Event> events =
        Stream.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE)
            .filter(needed::contains)
            .map(each -> Trigger.Event.valueOf(each.name()))
            .toList();
    if (!mayMoveRows()
        && Collections.disjoint(events, relation.triggered())
        && !binding.firesTriggers()) {
      return null;
    }
    binding.noteTriggers();
    ViewRows partition = through == null ? null : through.partition();
    return new Program.Fires(
        (partition == null ? relation : partition.view()).id(), events, List.copyOf(setColumnIds));
  }

  /** A row that goes to another partition fires the triggers of a delete and an insert. */
  private boolean mayMoveRows() {
    return !setColumnIds.isEmpty()
        && binding.slots().sources().stream().noneMatch(it -> it.role() == Source.Role.CONFLICTS)
        && table.isPartitioned()
        && PartitionMoves.dependOnAny(setColumnIds, this);
  }
}
