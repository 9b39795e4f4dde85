package turntable.proxy.ddl.trigger;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.routine.RoutineTargets;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access;
import turntable.sql.schema.KeyRules;
import turntable.sql.schema.StoredTree;
import turntable.sql.schema.Trigger;
import turntable.sql.schema.Trigger.Event;
import turntable.sql.schema.Trigger.Timing;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.syntax.TriggerChange;
import turntable.sql.type.PseudoType;

/** Checks a CREATE TRIGGER, in the order in which PostgreSQL does. */
public record NewTrigger(TriggerChange.Create create, Item relation, Editor editor) {
  /** {@code id} is that of the trigger which it replaces, or a new one. */
  public Trigger define(long id) {
    requireSuitableRelation();
    Item from = create.from() == null ? null : editor.relation(create.from());
    Stream.concat(
            new StoredTriggers(editor).holders(relation, create.forEachRow()).stream(),
            Stream.ofNullable(from))
        .forEach(each -> editor.rights().require(each, Access.Privilege.TRIGGER));
    refuseIf(create.forEachRow() && has(Event.TRUNCATE), "a TRUNCATE trigger FOR EACH ROW");
    refuseIf(
        create.timing() == Timing.INSTEAD_OF
            && (!create.forEachRow() || create.condition() != null || !create.columns().isEmpty()),
        "an INSTEAD OF trigger for a statement, or with a condition or a list of columns,");
    String oldTable = transitionTable(false);
    String newTable = transitionTable(true);
    rejectIf(
        oldTable != null && oldTable.equals(newTable),
        "OLD TABLE name and NEW TABLE name cannot be the same");
    Trigger.Action action =
        new Trigger.Action(condition(), functionId(), create.arguments(), oldTable, newTable);
    KeyRules.Timing deferral = create.deferral();
    return new Trigger(
        id,
        0,
        create.name(),
        create.timing(),
        create.events(),
        columnIds(),
        create.forEachRow(),
        action,
        deferral == null
            ? null
            : new Trigger.Constraint(
                editor.workspace().newId(), create.name(), deferral, from == null ? 0 : from.oid()),
        Trigger.Mode.ORIGIN,
        null);
  }

  private boolean has(Event event) {
    return create.events().contains(event);
  }

  private boolean onView() {
    return relation.kind() == Entry.Kind.VIEW && relation.partition() == null;
  }

  private static void refuseIf(boolean so, String what) {
    if (so) {
      throw SqlException.unsupported(what);
    }
  }

  private static void rejectIf(boolean so, String message) {
    if (so) {
      throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, message);
    }
  }

  private SqlException unsuitable(String triggers) {
    return new SqlException(
            SqlState.WRONG_OBJECT_TYPE, '"' + relation.name() + "\" is a " + relation.noun())
        .with('D', (onView() ? "Views" : "Tables") + " cannot have " + triggers + ".");
  }

  private void requireSuitableRelation() {
    boolean instead = create.timing() == Timing.INSTEAD_OF;
    if (!onView() && instead) {
      throw unsuitable("INSTEAD OF triggers");
    }
    if (onView() && !instead && create.forEachRow()) {
      throw unsuitable("row-level BEFORE or AFTER triggers");
    }
    if (onView() && has(Event.TRUNCATE)) {
      throw unsuitable("TRUNCATE triggers");
    }
  }

  private @Nullable String transitionTable(boolean isNew) {
    List<TriggerChange.Transition> stated =
        create.transitions().stream().filter(each -> each.isNew() == isNew).toList();
    if (stated.isEmpty()) {
      return null;
    }
    if (onView()) {
      throw unsuitable("triggers with transition tables");
    }
    refuseIf(
        create.forEachRow() && (relation.partition() != null || relation.partitioning() != null),
        "a ROW trigger with transition tables on a partitioned table or a partition");
    rejectIf(
        create.timing() != Timing.AFTER,
        "transition table name can only be specified for an AFTER trigger");
    refuseIf(
        has(Event.TRUNCATE) || create.events().size() > 1 || !create.columns().isEmpty(),
        "a transition table for TRUNCATE, for several events or with a list of columns");
    String clause = isNew ? "NEW TABLE" : "OLD TABLE";
    rejectIf(
        has(isNew ? Event.DELETE : Event.INSERT),
        clause
            + " can only be specified for "
            + (isNew ? "an INSERT" : "a DELETE")
            + " or UPDATE trigger");
    rejectIf(stated.size() > 1, clause + " cannot be specified multiple times");
    return stated.getFirst().name();
  }

  private @Nullable StoredTree condition() {
    Expression written = create.condition();
    if (written == null) {
      return null;
    }
    StoredTree tree =
        StoredTree.of(editor.resolver().condition(written, editor.entries().asRelation(relation)));
    tree.all(ColumnId.class).forEach(this::requireReadable);
    return tree;
  }

  private void requireReadable(ColumnId read) {
    boolean isNew = read.range() == Trigger.NEW;
    rejectIf(
        !create.forEachRow(), "statement trigger's WHEN condition cannot reference column values");
    rejectIf(
        !isNew && has(Event.INSERT), "INSERT trigger's WHEN condition cannot reference OLD values");
    rejectIf(
        isNew && has(Event.DELETE), "DELETE trigger's WHEN condition cannot reference NEW values");
    rejectIf(
        isNew
            && create.timing() == Timing.BEFORE
            && Editor.columns(relation).stream()
                .anyMatch(column ->
                    column.generated()
                        && (read.column() == ColumnId.WHOLE || read.column() == column.id())),
        "BEFORE trigger's WHEN condition cannot reference NEW generated columns");
  }

  private long functionId() {
    QualifiedName name = create.function();
    if (name.schema() == null || name.schema().equals("pg_catalog")) {
      if (name.name().equals(Trigger.BUILT_IN_NAME)) {
        return Trigger.SUPPRESS_REDUNDANT_UPDATES;
      }
      refuseIf(name.name().matches("tsvector_update_trigger(_column)?"), "function " + name.name());
    }
    Item function =
        new RoutineTargets(editor)
            .get(new RoutineChange.Target(RoutineChange.Kind.ROUTINE, name, List.of()));
    editor.rights().require(function, Access.Privilege.EXECUTE);
    rejectIf(
        function.routine().result() != PseudoType.TRIGGER.oid(),
        "function " + name + " must return type trigger");
    return function.id();
  }

  private List<Integer> columnIds() {
    Set<Integer> ids = new LinkedHashSet<>();
    for (String name : create.columns()) {
      if (!ids.add(Editor.column(relation, name).id())) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
    return List.copyOf(ids);
  }
}
