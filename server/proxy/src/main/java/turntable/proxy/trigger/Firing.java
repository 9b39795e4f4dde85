package turntable.proxy.trigger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.plan.Names;
import turntable.proxy.plan.TriggerFormulas;
import turntable.proxy.session.StatementHost;
import turntable.proxy.transaction.TriggerEvent;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.TriggerRows;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Folding;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Trigger;
import turntable.sql.schema.Trigger.Event;
import turntable.sql.schema.Trigger.Timing;
import turntable.sql.type.Environment;
import turntable.sql.type.Types;

/** Tests and calls single triggers. */
public record Firing(
    StatementHost host,
    Entries entries,
    TriggerFormulas formulas,
    UnaryOperator<Environment> inStatement) {
  /** For a statement that has no snapshot for its stable functions to share. */
  public Firing(StatementHost host, Entries entries, TriggerFormulas formulas) {
    this(host, entries, formulas, UnaryOperator.identity());
  }

  /** Those of a relation that are enabled for this session, in the order in which they fire. */
  Stream<Trigger> of(Item relation, Timing timing, Event event, boolean forEachRow) {
    return of(relation, timing, event, forEachRow, host.transaction().isReplica());
  }

  public static Stream<Trigger> of(
      Item relation, Timing timing, Event event, boolean forEachRow, boolean replica) {
    return relation.triggers().stream()
        .filter(each ->
            each.timing() == timing
                && each.forEachRow() == forEachRow
                && each.events().contains(event)
                && each.mode().firesIn(replica));
  }

  Names names() {
    return host.names(entries, List.of());
  }

  /** Whether its WHEN clause lets it fire. */
  boolean holds(TriggerEvent event, Item relation) {
    if (event.trigger().action().condition() == null) {
      return true;
    }
    TriggerRows.Condition condition = formulas.condition(event.trigger(), relation, names());
    if (!condition.uses().isEmpty()) {
      host.state().rights(entries).requireAll(condition.uses());
    }
    @Nullable Object[] none = new Object[relation.rel().definition().columns().size()];
    List<@Nullable Object> rows = new ArrayList<>(2 * none.length);
    rows.addAll(Arrays.<@Nullable Object>asList(event.oldRow() == null ? none : event.oldRow()));
    rows.addAll(Arrays.<@Nullable Object>asList(event.newRow() == null ? none : event.newRow()));
    return Boolean.TRUE.equals(evaluate(condition.test(), rows));
  }

  /** Whether its WHEN clause may look at what has been written so far, or write itself. */
  boolean callsVolatile(Trigger trigger, Item relation) {
    return trigger.action().condition() != null
        && RoutineCall.anyVolatileIn(formulas.condition(trigger, relation, names()).test());
  }

  @Nullable Object evaluate(Expr formula, List<@Nullable Object> columns) {
    return Folding.evaluate(formula, columns, inStatement.apply(host.environment(entries)));
  }

  /** Returns the row that the function does. */
  static @Nullable Object @Nullable [] call(
      TriggerEvent event, Item relation, StatementHost host, @Nullable Supplier<QueryView> rows) {
    host.checkCancelled();
    if (event.trigger().action().functionId() == Trigger.SUPPRESS_REDUNDANT_UPDATES) {
      return unlessRedundant(event, relation);
    }
    long tableId =
        relation.partition() == null
            ? relation.id()
            : PartitionTree.of(relation, host.transaction().entries()).table().id();
    return host.nesting().fire(event, relation, tableId, rows);
  }

  private static @Nullable Object @Nullable [] unlessRedundant(TriggerEvent event, Item relation) {
    if (event.oldRow() == null
        || event.newRow() == null
        || event.trigger().timing() != Timing.BEFORE) {
      throw new SqlException(
          SqlState.TRIGGER_PROTOCOL_VIOLATED,
          "suppress_redundant_updates_trigger: must be called before the update of each row");
    }
    List<Definition.TableColumn> columns = relation.rel().definition().columns();
    return imageOf(event.oldRow(), columns).equals(imageOf(event.newRow(), columns))
        ? null
        : event.newRow();
  }

  /** Equal for rows that no query could tell apart, once their generated columns are computed. */
  public static List<?> imageOf(@Nullable Object[] row, List<Definition.TableColumn> columns) {
    List<@Nullable ByteBuffer> image = new ArrayList<>(columns.size());
    for (Definition.TableColumn column : columns) {
      Object value = row[image.size()];
      image.add(
          value == null || column.generated()
              ? null
              : ByteBuffer.wrap(Types.codec(column.type()).toBinary(value)));
    }
    return image;
  }

  /** Fires the BEFORE or the AFTER triggers of a TRUNCATE. */
  public void onTruncate(Item table, Timing timing) {
    of(table, timing, Event.TRUNCATE, false)
        .map(trigger -> new TriggerEvent(table.oid(), trigger, Event.TRUNCATE, null, null, null))
        .filter(event -> holds(event, table))
        .forEachOrdered(event -> call(event, table, host, null));
  }
}
