package turntable.proxy.ddl.edit;

import java.util.List;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Item;
import turntable.sql.schema.Routine;

/**
 * Keeps the routines of one name in {@linkplain Routine#slotName slots} with no gap between them.
 */
public record RoutineSlots(Editor editor) {
  private static Entry.Name slot(long schemaId, String name, int slot) {
    return Editor.relationName(schemaId, Routine.slotName(name, slot));
  }

  public List<Item> named(long schemaId, String name) {
    String prefix = Routine.slotName(name, 0).substring(0, name.length() + 1);
    return editor
        .entries()
        .relationsFrom(schemaId, prefix)
        .takeWhile(item -> item.entry().name().name().startsWith(prefix))
        .toList();
  }

  /** The commit fails if the slot before it has been vacated. */
  public Entry.Name next(long schemaId, String name) {
    int count = named(schemaId, name).size();
    Item last = count == 0 ? null : editor.entries().byName(slot(schemaId, name, count - 1));
    if (last != null && last.entry().definedAt() != 0) {
      editor.workspace().stage(new EntryChange.RequireName(last.id(), last.entry().name()));
    }
    return slot(schemaId, name, count);
  }

  /** Moves the last of its name into the slot that a routine has just left. */
  public void closeGap(Item gone) {
    int count = named(gone.parent(), gone.name()).size();
    editor
        .workspace()
        .stage(new EntryChange.RequireFree(slot(gone.parent(), gone.name(), count + 1)));
    Item last = editor.entries().byName(slot(gone.parent(), gone.name(), count));
    if (last != null) {
      Entry old = last.entry();
      editor
          .workspace()
          .stage(
              new EntryChange.Replace(
                  new Entry(
                      gone.entry().name(), old.id(), old.kind(), old.definedAt(), old.definition()),
                  old.definedAt()));
    }
  }
}
