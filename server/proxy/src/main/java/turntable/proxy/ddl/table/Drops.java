package turntable.proxy.ddl.table;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.sequence.StoredSequences;
import turntable.proxy.ddl.trigger.StoredTriggers;
import turntable.proxy.ddl.type.UserTypes;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange.Drop;
import turntable.sql.syntax.SchemaChange.ObjectKind;

/** DROP, and the removal of a {@link DropSet}. */
public final class Drops {
  private Drops() {}

  public static void drop(Drop drop, Editor editor) {
    Set<Item> named = new LinkedHashSet<>();
    for (QualifiedName name : drop.names()) {
      if (exists(drop, name, editor)) {
        named.add(Targets.named(drop.kind(), name, true, editor));
      }
    }
    for (Item item : named) {
      if (item.kind() == Entry.Kind.SCHEMA
          || !editor.rights().actsAs(editor.get(item.parent()).access().owner())) {
        editor.rights().requireOwner(item);
      }
      if (item.object() instanceof StoredObject.Index index) {
        requireFree(item, index, editor);
        if (drop.concurrently()
            && editor.get(index.tableId()).partitioning() != null
            && !editor.isTemporary(item)) {
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cannot drop partitioned index \"" + item.name() + "\" concurrently");
        }
      }
    }
    DropSet set = new DropSet(named.stream().<Part>map(Part.Whole::new).toList(), editor);
    lock(set, editor);
    set.requireCascade(drop.cascade());
    Stream.concat(named.stream(), set.entries(Entry.Kind.TABLE).stream())
        .forEach(item -> {
          if (item.kind() != Entry.Kind.INDEX) {
            editor.workspace().requireIdle(item, "DROP TABLE");
          }
        });
    named.forEach(new StoredSequences(editor)::lock);
    remove(set, editor);
  }

  public static void dropAll(List<Item> named, boolean cascade, Editor editor) {
    drop(named.stream().<Part>map(Part.Whole::new).toList(), cascade, editor);
  }

  /** For ALTER TABLE. */
  static void drop(List<Part> parts, boolean cascade, Editor editor) {
    DropSet set = new DropSet(parts, editor);
    lock(set, editor);
    set.requireCascade(cascade);
    remove(set, editor);
  }

  /** A silent CASCADE outside any statement. Does nothing to an entry that has gone already. */
  public static void dropWithDependents(Item named, Editor editor) {
    Entries before = editor.entries();
    Item item = before.byId(named.id());
    if (item != null) {
      remove(new DropSet(List.of(new Part.Whole(item)), editor), editor);
      new PartitionUpkeep(editor).followAll(before, false);
    }
  }

  /** Whoever has one of them may be about to drop it, or to make it need no more. */
  private static void lock(DropSet set, Editor editor) {
    editor
        .workspace()
        .lockAll(
            Stream.of(Entry.Kind.TABLE, Entry.Kind.VIEW)
                .flatMap(kind -> set.entries(kind).stream())
                .toList());
  }

  /**
   * The tables that stay are changed first, while all that their expressions name is still there.
   */
  private static void remove(DropSet set, Editor editor) {
    lock(set, editor);
    set.entries(Entry.Kind.CONSTRAINT).forEach(new ForeignKeys(editor)::drop);
    set.all(Part.OwnTrigger.class)
        .forEach(each -> new StoredTriggers(editor).drop(each.item(), each.trigger()));
    Entries before = editor.entries();
    List<Item> emptied =
        set.entries(Entry.Kind.VIEW).stream()
            .filter(view ->
                view.partition() != null && !set.has(PartitionTree.of(view, before).parent(view)))
            .toList();
    emptied.forEach(new Partitions(editor)::empty);
    for (Part.Default each : set.all(Part.Default.class)) {
      Columns.change(
          editor.get(each.item().id()),
          column ->
              column.id() == each.column().id()
                  ? column.withDefault(null, Definition.Identity.NONE)
                  : column,
          editor);
    }
    for (Part.Check check : set.all(Part.Check.class)) {
      new Constraints(editor).drop(editor.get(check.item().id()), check.name());
    }
    for (Item index : set.entries(Entry.Kind.INDEX)) {
      Item table = editor.get(Indexes.index(index).tableId());
      if (table.partition() != null && !set.has(table)) {
        new PartitionIndexes(editor).noteChanged(index);
      }
      if (set.has(table) || table.partition() != null) {
        editor.drop(index);
      } else {
        new Indexes(editor).drop(index);
      }
    }
    for (Part.Column each : set.all(Part.Column.class)) {
      RowMakers.dropField(editor.get(each.item().id()), each.column(), editor);
      TableDraft draft = TableDraft.of(editor, editor.get(each.item().id()));
      draft.removeColumn(each.column());
      draft.save();
    }
    Stream.of(
            Entry.Kind.VIEW,
            Entry.Kind.TABLE,
            Entry.Kind.SEQUENCE,
            Entry.Kind.ROUTINE,
            Entry.Kind.TYPE,
            Entry.Kind.SCHEMA)
        .flatMap(kind -> set.entries(kind).stream())
        .forEach(item -> editor.drop(editor.get(item.id())));
  }

  private static boolean exists(Drop drop, QualifiedName name, Editor editor) {
    if (drop.kind() == ObjectKind.TYPE || drop.kind() == ObjectKind.DOMAIN) {
      return !drop.ifExists()
          || new UserTypes(editor).find(name) != null
          || editor.skip(true, UserTypes.missing(name));
    }
    boolean schema = drop.kind() == ObjectKind.SCHEMA;
    if (schema
        ? editor.entries().schema(name.name()) != null
            || SystemCatalog.SCHEMAS.contains(name.name())
        : editor.findRelation(name) != null) {
      return true;
    }
    if (!drop.ifExists()) {
      editor.requireSchemaOf(name);
    }
    SqlState state =
        schema
            ? SqlState.INVALID_SCHEMA_NAME
            : drop.kind() == ObjectKind.INDEX
                ? SqlState.UNDEFINED_OBJECT
                : SqlState.UNDEFINED_TABLE;
    return editor.skip(
        drop.ifExists(),
        new SqlException(
            state,
            drop.kind().toString().toLowerCase(Locale.ROOT)
                + " \""
                + name.name()
                + "\" does not exist"));
  }

  private static void requireFree(Item item, StoredObject.Index index, Editor editor) {
    Item table = editor.get(index.tableId());
    PartitionTree tree = PartitionTree.of(table, editor.entries());
    if (table.partition() != null && tree.twin(item, tree.parent(table)).isPresent()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop index " + item.name() + " because its table's index requires it");
    }
    if (index.isConstraint()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop index %s because %s requires it"
              .formatted(item.name(), new Part.Whole(item).describe(editor)));
    }
  }
}
