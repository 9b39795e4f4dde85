package turntable.proxy.ddl;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.ddl.access.Grants;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.routine.RoutineTargets;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.EventTrigger;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.type.PseudoType;
import turntable.sql.type.Texts;

/** CREATE, ALTER and DROP EVENT TRIGGER. They are kept with their database. */
record EventTriggerChanges(Editor editor) {
  /** Returns the command tag. */
  String apply(SchemaChange.OfEventTriggers change) {
    editor.rights().requireAdministrator("change event triggers");
    Map<String, EventTrigger> all = new TreeMap<>(Texts::compare);
    editor.entries().eventTriggers().forEach(each -> add(each, all));
    String verb =
        switch (change) {
          case SchemaChange.CreateEventTrigger create -> {
            add(define(create), all);
            yield "CREATE";
          }
          case SchemaChange.AlterEventTrigger alter -> {
            add(altered(all.remove(alter.name()), alter), all);
            yield "ALTER";
          }
          case SchemaChange.DropEventTriggers drop -> {
            for (String name : drop.names()) {
              if (all.remove(name) == null) {
                editor.skip(drop.ifExists(), missing(name));
              }
            }
            yield "DROP";
          }
        };
    Item database = new Grants(editor).currentDatabase();
    editor.replace(
        database,
        ((StoredObject.Schema) database.object()).withEventTriggers(List.copyOf(all.values())));
    return verb + " EVENT TRIGGER";
  }

  private EventTrigger define(SchemaChange.CreateEventTrigger create) {
    Item function = new RoutineTargets(editor).get(create.function());
    if (function.routine().result() != PseudoType.EVENT_TRIGGER.oid()) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "function " + function.name() + " must return type event_trigger");
    }
    // So that a concurrent DROP FUNCTION finds it changed.
    editor.replace(function, function.object());
    return new EventTrigger(
        editor.workspace().newId(),
        create.name(),
        editor.rights().roleId(),
        function.id(),
        create.tags(),
        "O");
  }

  private EventTrigger altered(@Nullable EventTrigger old, SchemaChange.AlterEventTrigger alter) {
    if (old == null) {
      throw missing(alter.name());
    }
    long owner = alter.owner() == null ? old.owner() : editor.role(alter.owner()).id();
    if (owner != old.owner()) {
      new Rights(editor.entries(), owner).requireAdministrator("own an event trigger");
    }
    return new EventTrigger(
        old.id(),
        Objects.requireNonNullElse(alter.newName(), old.name()),
        owner,
        old.functionId(),
        old.tags(),
        Objects.requireNonNullElse(alter.enabled(), old.enabled()));
  }

  private static void add(EventTrigger trigger, Map<String, EventTrigger> all) {
    if (all.put(trigger.name(), trigger) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "event trigger \"" + trigger.name() + "\" already exists");
    }
  }

  private static SqlException missing(String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "event trigger \"" + name + "\" does not exist");
  }
}
