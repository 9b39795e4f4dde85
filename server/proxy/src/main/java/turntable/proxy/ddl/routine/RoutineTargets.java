package turntable.proxy.ddl.routine;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.schema.Access;
import turntable.sql.schema.Routine;
import turntable.sql.show.RoutineText;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.RoutineChange;

/** Finds the routine that a statement is about. */
public record RoutineTargets(Editor editor) {
  public Item get(RoutineChange.Target target) {
    QualifiedName name = target.name();
    editor.requireSchemaOf(name);
    Names names = editor.workspace().names();
    Map<List<Long>, Item> visible = new LinkedHashMap<>();
    for (String schema : name.schema() == null ? names.searchPath() : List.of(name.schema())) {
      if (name.schema() != null || !schema.equals(NameContext.TEMP)) {
        names.routines(schema, name.name()).stream()
            .map(each -> editor.get(each.id()))
            .forEach(each -> visible.putIfAbsent(each.routine().signature(), each));
      }
    }
    String noun = target.kind().name().toLowerCase(Locale.ROOT);
    List<RoutineChange.Parameter> written = target.parameters();
    List<Long> inputs =
        written == null
            ? null
            : written.stream()
                .filter(each -> each.mode() == null || each.mode().isInput())
                .map(each -> RoutineTypes.oidOf(each.type(), names))
                .toList();
    List<Item> found =
        visible.values().stream()
            .filter(each ->
                inputs == null ? isOf(target.kind(), each) : hasTypes(each.routine(), inputs))
            .toList();
    if (found.size() > 1) {
      throw new SqlException(
              SqlState.AMBIGUOUS_FUNCTION, noun + " name \"" + name + "\" is not unique")
          .with('H', "Specify the argument list to select the " + noun + " unambiguously.");
    }
    String shown = inputs == null ? "" : name + RoutineText.typeList(inputs, ", ", names);
    if (found.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          inputs == null
              ? "could not find a " + noun + " named \"" + name + '"'
              : noun + " " + shown + " does not exist");
    }
    Item routine = found.getFirst();
    if (!isOf(target.kind(), routine)) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, shown + " is not a " + noun);
    }
    editor.rights().require(editor.get(routine.parent()), Access.Privilege.USAGE);
    return routine;
  }

  /** A procedure may also be named by all of its parameters. */
  private static boolean hasTypes(Routine routine, List<Long> types) {
    return routine.signature().equals(types)
        || (routine.procedure()
            && routine.parameters().stream().map(Routine.Parameter::type).toList().equals(types));
  }

  public static boolean isOf(RoutineChange.Kind kind, Item item) {
    return item.kind() == Entry.Kind.ROUTINE
        && (kind == RoutineChange.Kind.ROUTINE
            || item.routine().procedure() == (kind == RoutineChange.Kind.PROCEDURE));
  }
}
