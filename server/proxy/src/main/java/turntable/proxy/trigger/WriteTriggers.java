package turntable.proxy.trigger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Applying;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.transaction.TriggerEvent;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.PartitionMoves;
import turntable.sql.bind.TriggerRows;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.Trigger;
import turntable.sql.schema.Trigger.Event;
import turntable.sql.schema.Trigger.Timing;
import turntable.sql.type.RowShape;

/** The triggers of one run of a write. An insert has no old row, and a delete no new one. */
public final class WriteTriggers {
  /** What a write does to one row. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Change(@Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
    Event event() {
      return oldRow == null ? Event.INSERT : newRow == null ? Event.DELETE : Event.UPDATE;
    }

    /** Whether the event is for this very row, and not for an equal one. */
    @SuppressWarnings("ReferenceEquality")
    boolean isBehind(TriggerEvent event) {
      return (newRow != null && event.newRow() == newRow)
          || (oldRow != null && event.oldRow() == oldRow);
    }

    /** The one that RETURNING shows. */
    public @Nullable Object[] row() {
      return newRow != null ? newRow : requireNonNull(oldRow);
    }
  }

  private record Kind(Item relation, Timing timing, Event event, boolean forEachRow) {}

  private final Firing firing;
  private final EventQueue queue;
  private final Program.Fires fires;
  private final QueryView rowsBefore;
  private final Item named;
  private final PartitionTree tree;
  private final @Nullable ToLongFunction<@Nullable Object[]> router;
  private final List<TriggerRows.Generated> generated;
  private final RowShape shape;
  private final Map<Kind, List<Trigger>> found = new HashMap<>();

  /** The session's lasting effects before the last row's BEFORE triggers. */
  private long effectsBefore;

  public WriteTriggers(Firing firing, Program.Fires fires, EventQueue queue, QueryView rowsBefore) {
    this.rowsBefore = rowsBefore;
    this.firing = firing;
    this.queue = queue;
    this.fires = fires;
    this.named = requireNonNull(firing.entries().byId(fires.namedId()));
    this.tree = PartitionTree.of(named, firing.entries());
    this.router =
        tree.table().partitioning() == null ? null : tree.allBounds().router(tree.table().table());
    this.generated = firing.formulas().generated(tree.table(), firing.names());
    this.shape = RowShape.of(named.rel().definition().columns());
  }

  private List<Trigger> of(Item relation, Timing timing, Event event, boolean forEachRow) {
    return found.computeIfAbsent(
        new Kind(relation, timing, event, forEachRow),
        _ ->
            firing
                .of(relation, timing, event, forEachRow)
                .filter(each ->
                    event != Event.UPDATE
                        || each.columnIds().isEmpty()
                        || each.columnIds().stream().anyMatch(id -> isSet(id, relation)))
                .toList());
  }

  /** A generated column counts if it is made of one that is set, or that a trigger could set. */
  private boolean isSet(int columnId, Item relation) {
    List<Definition.TableColumn> columns = relation.rel().definition().columns();
    boolean open =
        relation.triggers().stream()
            .anyMatch(each ->
                each.forEachRow()
                    && each.timing() == Timing.BEFORE
                    && each.events().contains(Event.UPDATE));
    return fires.setColumnIds().contains(columnId)
        || generated.stream()
            .anyMatch(each ->
                columns.get(each.place()).id() == columnId
                    && (open || !Collections.disjoint(each.readIds(), fires.setColumnIds())));
  }

  private TriggerEvent eventOf(Trigger trigger, Item relation, Event event, Change change) {
    return new TriggerEvent(
        relation.oid(),
        trigger,
        event,
        change.oldRow,
        change.newRow,
        trigger.action().hasTables() ? queue.seriesOf(named, event).tables : null);
  }

  private Stream<TriggerEvent> ofStatement(Timing timing, Event event) {
    if (firing.host().transaction().applying() != null && !firing.host().nesting().isInside()) {
      return Stream.empty();
    }
    return of(named, timing, event, false).stream()
        .map(trigger -> eventOf(trigger, named, event, new Change(null, null)))
        .filter(each -> firing.holds(each, named));
  }

  public void beforeStatement() {
    if (firing.host().transaction().applying() == Applying.GATHERED) {
      throw new SqlException(
          SqlState.TRIGGER_PROTOCOL_VIOLATED,
          "the triggers of \"" + named.name() + "\" need each change by itself");
    }
    queue.beginWrite(rowsBefore);
    for (Event event : fires.events()) {
      EventQueue.Series series = queue.seriesOf(named, event);
      if (!series.begun) {
        series.begun = true;
        ofStatement(Timing.BEFORE, event)
            .forEachOrdered(each -> Firing.call(each, named, firing.host(), () -> rowsBefore));
      }
    }
  }

  public void afterStatement() {
    for (Event event : fires.events().reversed()) {
      queue.end(queue.seriesOf(named, event), ofStatement(Timing.AFTER, event).toList());
    }
  }

  /** Null if the triggers of a view say that they have done nothing. */
  public @Nullable Change insteadOf(Change change) {
    return inTurn(named, Timing.INSTEAD_OF, change);
  }

  /**
   * Fires a row's BEFORE triggers, and returns what is then to be done, if anything. An update that
   * moves its row becomes a delete if the new partition's triggers turn the row away.
   */
  public @Nullable Change before(Change proposed, boolean mayMove) {
    effectsBefore = firing.host().nesting().lastingEffects();
    Item holder = holderOf(proposed);
    Change change = holder == null ? proposed : inTurn(holder, Timing.BEFORE, proposed);
    if (change != null
        && !mayMove
        && router != null
        && change.oldRow != null
        && router.applyAsLong(change.oldRow) != router.applyAsLong(change.row())) {
      throw PartitionMoves.refusal();
    }
    if (change != null && holder != null && moves(change)) {
      change = beforeMove(holder, change);
    }
    if (change == null || change.newRow == null || generated.isEmpty()) {
      return change;
    }
    @Nullable Object[] row = change.newRow.clone();
    generated.forEach(
        each -> row[each.place()] = firing.evaluate(each.value(), Arrays.asList(row)));
    return new Change(change.oldRow, row);
  }

  /** Whether it has BEFORE triggers, for which PostgreSQL locks the row as the change would. */
  public boolean firesBefore(Change change) {
    Item holder = holderOf(change);
    return holder != null && !of(holder, Timing.BEFORE, change.event(), true).isEmpty();
  }

  private @Nullable Change beforeMove(Item from, Change update) {
    Change delete = new Change(update.oldRow, null);
    if (inTurn(from, Timing.BEFORE, delete) == null) {
      return null;
    }
    Change insert = new Change(null, update.newRow);
    Item to = holderOf(insert);
    insert = to == null ? insert : inTurn(to, Timing.BEFORE, insert);
    return insert == null ? delete : new Change(update.oldRow, insert.newRow);
  }

  /** Each trigger gets the row that the one before has returned. */
  private @Nullable Change inTurn(Item relation, Timing timing, Change proposed) {
    Change change = proposed;
    boolean cleared = false;
    for (Trigger trigger : of(relation, timing, change.event(), true)) {
      TriggerEvent event = eventOf(trigger, relation, change.event(), withoutGenerated(change));
      if (!firing.holds(event, relation)) {
        continue;
      }
      @Nullable Object[] returned = Firing.call(event, relation, firing.host(), () -> rowsBefore);
      boolean suppresses = trigger.action().functionId() == Trigger.SUPPRESS_REDUNDANT_UPDATES;
      if (returned == null) {
        if (suppresses && cleared) {
          continue;
        }
        return null;
      }
      // In PostgreSQL a function's row keeps no generated value, and so differs from the old one.
      cleared |= !suppresses && hasGeneratedValue(change.oldRow);
      change = change.newRow == null ? change : new Change(change.oldRow, returned);
      if (trigger.parentId() != 0 && hasStrayed(proposed, change, relation)) {
        throw SqlException.unsupported(
            "moving row to another partition during a BEFORE FOR EACH ROW trigger");
      }
    }
    if (hasStrayed(proposed, change, relation)) {
      throw new SqlException(
          SqlState.CHECK_VIOLATION,
          "new row for relation \"" + relation.name() + "\" violates partition constraint");
    }
    return change;
  }

  private boolean hasGeneratedValue(@Nullable Object @Nullable [] row) {
    return row != null && generated.stream().anyMatch(each -> row[each.place()] != null);
  }

  private Change withoutGenerated(Change change) {
    if (generated.isEmpty() || change.newRow == null) {
      return change;
    }
    @Nullable Object[] row = change.newRow.clone();
    generated.forEach(each -> row[each.place()] = null);
    return new Change(change.oldRow, row);
  }

  /** Whether triggers have changed an inserted row so that it is not their partition's. */
  private boolean hasStrayed(Change proposed, Change now, Item partition) {
    return router != null
        && now.oldRow == null
        && !Arrays.equals(proposed.newRow, now.newRow)
        && router.applyAsLong(now.row()) != partition.id();
  }

  /** Whether an update puts its row into another partition. */
  public boolean moves(Change change) {
    return change.event() == Event.UPDATE
        && !Objects.equals(holderOf(change), holderOf(new Change(null, change.newRow)));
  }

  /**
   * The relation whose row triggers fire. Null for a row without a partition, which its writer
   * refuses.
   */
  private @Nullable Item holderOf(Change change) {
    if (router == null || named.partitioning() == null) {
      return named;
    }
    Item leaf =
        requireNonNull(
            firing
                .entries()
                .byId(router.applyAsLong(change.oldRow != null ? change.oldRow : change.row())));
    return leaf.partitioning() == null && tree.ancestors(leaf).anyMatch(named::equals)
        ? leaf
        : null;
  }

  /**
   * Queues a row's AFTER triggers, once it is written. {@code meant} is what the statement did to
   * it.
   */
  public void after(Change change, Event meant) {
    keepInTables(change, meant);
    forEachAfter(
        change,
        (event, holder) -> {
          queue.addRow(change);
          if (firing.holds(event, holder)) {
            // The keys that refer to a moved row act after the triggers of its delete and insert.
            queue.add(event, moves(change) && losesKey(change));
          }
        });
  }

  private void forEachAfter(Change change, BiConsumer<TriggerEvent, Item> action) {
    for (Change part :
        moves(change)
            ? List.of(new Change(change.oldRow, null), new Change(null, change.newRow))
            : List.of(change)) {
      Item holder = holderOf(part);
      if (holder != null) {
        of(holder, Timing.AFTER, part.event(), true)
            .forEach(
                trigger -> action.accept(eventOf(trigger, holder, part.event(), part), holder));
      }
    }
  }

  private void keepInTables(Change change, Event event) {
    if (Stream.of(true, false)
        .flatMap(forEachRow -> of(named, Timing.AFTER, event, forEachRow).stream())
        .noneMatch(each -> each.action().hasTables())) {
      return;
    }
    TriggerEvent.Tables tables = queue.seriesOf(named, event).tables;
    if (change.oldRow != null) {
      tables.oldRows.add(shape.row(change.oldRow));
    }
    if (change.newRow != null) {
      tables.newRows.add(shape.row(change.newRow));
    }
    queue.hold(TriggerEvent.bytesOf(change.oldRow) + TriggerEvent.bytesOf(change.newRow));
  }

  /**
   * Whether a row must be written by itself. Foreign keys act on all the rows of a write at once,
   * and this row's AFTER triggers must not see what they do for a later one. Nor must their
   * conditions see that row. BEFORE triggers that draw must stop at a row that fails.
   */
  public boolean goesAlone(Change change) {
    if (firing.host().nesting().lastingEffects() != effectsBefore) {
      return true;
    }
    List<Trigger> triggers = new ArrayList<>();
    boolean[] calls = {false};
    forEachAfter(
        change,
        (event, holder) -> {
          triggers.add(event.trigger());
          calls[0] |= firing.callsVolatile(event.trigger(), holder);
        });
    if (calls[0] || !firing.entries().hasForeignKeys(tree.table().id())) {
      return calls[0];
    }
    return triggers.stream().anyMatch(EventQueue::precedesKeys)
        || (!triggers.isEmpty() && losesKey(change));
  }

  private boolean losesKey(Change change) {
    return firing
        .entries()
        .foreignKeysTo(tree.table().id())
        .anyMatch(key -> loses(change, key.foreignKey().parent()));
  }

  private boolean loses(Change change, StoredObject.KeyEnd key) {
    Definition.Table table = tree.table().table();
    @Nullable Object[] before = change.oldRow;
    @Nullable Object[] after = change.newRow;
    return before != null
        && (after == null
            || key.columnsIn(table).stream()
                .map(table.columns()::indexOf)
                .anyMatch(place -> !Objects.deepEquals(before[place], after[place])));
  }
}
