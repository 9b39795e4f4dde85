package turntable.proxy.ddl;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.InstalledExtension;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.NewAccess;
import turntable.proxy.ddl.edit.RoutineSlots;
import turntable.proxy.ddl.routine.NewRoutine;
import turntable.proxy.ddl.routine.RoutineTargets;
import turntable.proxy.ddl.table.Drops;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.syntax.SchemaChange;

/** CREATE, ALTER, COMMENT and DROP, for functions and procedures. */
record RoutineChanges(Editor editor) {
  /** Returns the command tag. */
  String apply(RoutineChange change) {
    return switch (change) {
      case RoutineChange.Create create -> {
        create(create);
        yield create.procedure() ? "CREATE PROCEDURE" : "CREATE FUNCTION";
      }
      case RoutineChange.SetOptions(var target, var options) -> {
        if (options.stated().containsKey(RoutineChange.Option.BODY)
            || options.stated().containsKey(RoutineChange.Option.LANGUAGE)) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "ALTER cannot change a routine's body or language");
        }
        Item item = owned(target);
        Routine changed = NewRoutine.withOptions(item.routine(), options, editor);
        requireSameInIndexes(item, changed);
        editor.replace(item, item.rel().with(new Definition.Callable(changed)));
        yield "ALTER " + target.kind();
      }
      case RoutineChange.Alter(var target, var alteration) -> {
        alter(owned(target), alteration);
        yield "ALTER " + target.kind();
      }
      case RoutineChange.Comment(var target, var text) -> {
        Item item = owned(target);
        editor.replace(
            item,
            item.rel().withComments(text == null || text.isEmpty() ? Map.of() : Map.of(0, text)));
        yield "COMMENT";
      }
      case RoutineChange.Drop drop -> {
        Drops.dropAll(
            drop.targets().stream()
                .flatMap(target -> toDrop(target, drop.ifExists(), drop.cascade()))
                .distinct()
                .toList(),
            drop.cascade(),
            editor);
        yield "DROP " + drop.targets().getFirst().kind();
      }
    };
  }

  private Item owned(RoutineChange.Target target) {
    Item item = new RoutineTargets(editor).get(target);
    editor.rights().requireOwner(item);
    return item;
  }

  private Stream<Item> toDrop(RoutineChange.Target target, boolean ifExists, boolean cascade) {
    try {
      Item item = new RoutineTargets(editor).get(target);
      if (!editor.rights().actsAs(editor.get(item.parent()).access().owner())) {
        editor.rights().requireOwner(item);
      }
      InstalledExtension.of(item, editor.entries())
          .ifPresent(owner -> {
            throw new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop function "
                    + item.name()
                    + " because extension "
                    + owner.extension().name()
                    + " requires it");
          });
      if (!cascade
          && editor.entries().eventTriggers().stream()
              .anyMatch(each -> each.functionId() == item.id())) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop function " + item.name() + "() because other objects depend on it");
      }
      return Stream.of(item);
    } catch (SqlException error) {
      editor.skip(
          ifExists
              && Set.of(
                      SqlState.UNDEFINED_FUNCTION,
                      SqlState.UNDEFINED_OBJECT,
                      SqlState.INVALID_SCHEMA_NAME)
                  .contains(error.state()),
          error);
      return Stream.empty();
    }
  }

  private void create(RoutineChange.Create create) {
    Item schema = editor.schemaFor(create.name(), false);
    String name = create.name().name();
    Routine routine = new NewRoutine(create, editor).define();
    Definition definition = new Definition.Callable(routine);
    Item old = sameSignature(schema.id(), name, routine);
    Item made;
    if (old == null || !create.orReplace()) {
      made = add(schema, name, routine, editor.rights().roleId());
    } else {
      editor.rights().requireOwner(old);
      requireReplaceable(old.routine(), routine);
      requireSameInIndexes(old, routine);
      made = editor.replace(old, old.rel().with(definition));
    }
    if ("on".equals(editor.workspace().session().setting("check_function_bodies"))) {
      editor.workspace().checkBody(made);
    }
  }

  Item add(Item schema, String name, Routine routine, long owner) {
    if (sameSignature(schema.id(), name, routine) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_FUNCTION,
          "function \"" + name + "\" already exists with same argument types");
    }
    Access access = NewAccess.of(Entry.Kind.ROUTINE, owner, schema, editor.entries());
    return editor.create(
        new RoutineSlots(editor).next(schema.id(), name),
        Entry.Kind.ROUTINE,
        new StoredObject.Rel(new Definition.Callable(routine), access, Map.of(), List.of()));
  }

  private void requireSameInIndexes(Item old, Routine next) {
    if (!old.routine().equals(next) && editor.entries().indexesCalling(old).findAny().isPresent()) {
      throw SqlException.unsupported("changing a function that an index uses")
          .with('H', "Drop the index first, and make it again.");
    }
  }

  private @Nullable Item sameSignature(long schemaId, String name, Routine routine) {
    return new RoutineSlots(editor)
        .named(schemaId, name).stream()
            .filter(each -> each.routine().signature().equals(routine.signature()))
            .findFirst()
            .orElse(null);
  }

  /** Each stored call of it must go on meaning the same. */
  private static void requireReplaceable(Routine old, Routine next) {
    if (old.procedure() != next.procedure()) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "cannot change routine kind");
    }
    if (old.result() != next.result()
        || old.returnsSet() != next.returnsSet()
        || (old.result() == RoutineTypes.RECORD && !outputsOf(old).equals(outputsOf(next)))) {
      throw NewRoutine.invalid("cannot change return type of existing function");
    }
    for (int i = 0; i < old.inputs().size(); i++) {
      String name = old.inputs().get(i).name();
      if (!name.isEmpty() && !name.equals(next.inputs().get(i).name())) {
        throw NewRoutine.invalid("cannot change name of input parameter \"" + name + '"');
      }
    }
    if (next.defaults().count() < old.defaults().count()) {
      throw NewRoutine.invalid("cannot remove parameter defaults from existing function");
    }
  }

  private static List<?> outputsOf(Routine routine) {
    return routine.outputs().stream().map(each -> List.of(each.name(), each.type())).toList();
  }

  private void alter(Item item, SchemaChange.Alteration alteration) {
    switch (alteration) {
      case SchemaChange.RenameTo(String name) -> move(item, editor.get(item.parent()), name);
      case SchemaChange.SetSchema(String name) -> {
        if (editor.schema(name).id() != item.parent()) {
          move(item, editor.schema(name), item.name());
        }
      }
      case SchemaChange.SetOwner(String role) ->
          new Alterations(editor).setOwner(item, editor.role(role));
      default -> throw new IllegalArgumentException("not for a routine: " + alteration);
    }
  }

  private void move(Item item, Item schema, String name) {
    editor.requireCreate(schema);
    if (sameSignature(schema.id(), name, item.routine()) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_FUNCTION,
          "function " + name + " already exists in schema \"" + schema.name() + '"');
    }
    RoutineSlots slots = new RoutineSlots(editor);
    editor.replace(item, slots.next(schema.id(), name), item.rel());
    slots.closeGap(item);
  }
}
