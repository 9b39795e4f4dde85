package turntable.proxy.ddl;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange.Drop;
import turntable.sql.syntax.SchemaChange.ObjectKind;

/** DROP, and what goes along with each thing that is dropped. */
public final class Drops {
  private Drops() {}

  static void drop(Drop drop, Editor editor) {
    Set<Item> named = new LinkedHashSet<>();
    for (QualifiedName name : drop.names()) {
      if (exists(drop, name, editor)) {
        named.add(SchemaChanges.named(drop.kind(), name, true, editor));
      }
    }
    for (Item item : named) {
      if (item.kind() == Entry.Kind.SCHEMA
          || !editor.rights().actsAs(editor.get(item.parent()).access().owner())) {
        editor.rights().requireOwner(item);
      }
      List<Item> needing =
          needing(item, editor).stream()
              .filter(other ->
                  !named.contains(
                      other.kind() == Entry.Kind.CONSTRAINT
                          ? editor.get(other.foreignKey().child().tableId())
                          : other))
              .toList();
      if (!needing.isEmpty()) {
        requireCascade(needing, item.noun() + " " + item.name(), drop.cascade(), editor);
      }
    }
    for (Item item : named) {
      editor.workspace().requireNoCursorOn(item, "DROP TABLE");
      new StoredSequences(editor).lock(item);
      if (item.object() instanceof StoredObject.Index index) {
        dropIndex(item, index, drop.cascade(), editor);
      } else {
        dropWithDependents(item, editor);
      }
    }
  }

  /** Does nothing to an entry that has gone already, along with another. */
  public static void dropWithDependents(Item named, Editor editor) {
    if (named.partition() != null && editor.entries().byId(named.id()) != null) {
      new Partitions(editor).empty(named);
    }
    dropEntries(named, editor);
  }

  /** Leaves a partition's rows, which have gone already or go with their table. */
  private static void dropEntries(Item named, Editor editor) {
    if (named.partitioning() != null && editor.entries().byId(named.id()) != null) {
      PartitionTree.of(named, editor.entries())
          .children(named)
          .forEach(child -> dropEntries(child, editor));
    }
    if (named.kind() == Entry.Kind.TYPE) {
      new TypeUsers(editor).release(named);
    }
    Entries before = editor.entries();
    before
        .dependents(named.id())
        .filter(part -> part.kind() == Entry.Kind.TABLE || part.kind() == Entry.Kind.VIEW)
        .sorted(Comparator.comparing(part -> part.partition() != null))
        .forEach(part -> dropWithDependents(part, editor));
    Item item = editor.entries().byId(named.id());
    if (item == null) {
      return;
    }
    if (item.kind() == Entry.Kind.SCHEMA) {
      editor.entries().dependents(item.id()).forEach(rest -> dropWithDependents(rest, editor));
    }
    editor.entries().foreignKeys(item.id()).forEach(new ForeignKeys(editor)::drop);
    editor.drop(item);
    if (item.kind() == Entry.Kind.SEQUENCE) {
      StoredSequences.replaceDefaults(before.nextValueOf(item), null, editor);
    }
    editor.entries().dependents(item.id()).forEach(part -> dropWithDependents(part, editor));
  }

  static void dropViews(List<Item> views, String what, boolean cascade, Editor editor) {
    if (!views.isEmpty()) {
      requireCascade(views, what, cascade, editor);
    }
    views.forEach(view -> dropWithDependents(view, editor));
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

  /** What stands in the way of a drop without CASCADE. */
  private static List<Item> needing(Item item, Editor editor) {
    if (item.partitioning() != null) {
      return Stream.concat(
              own(item, editor).stream(),
              PartitionTree.of(item, editor.entries()).children(item).stream()
                  .flatMap(child -> needing(child, editor).stream()))
          .toList();
    }
    return own(item, editor);
  }

  private static List<Item> own(Item item, Editor editor) {
    return switch (item.kind()) {
      case SCHEMA ->
          editor
              .entries()
              .dependents(item.id())
              .filter(each -> each.kind() != Entry.Kind.INDEX)
              .toList();
      case SEQUENCE ->
          Stream.concat(
                  StoredSequences.tablesDrawingFrom(item, editor).stream(),
                  Views.over(item, editor).stream())
              .toList();
      case TABLE ->
          Stream.concat(
                  Views.over(item, editor).stream(), editor.entries().foreignKeysTo(item.id()))
              .toList();
      case TYPE -> new TypeUsers(editor).of(item);
      case VIEW, INDEX, DATABASE, ROLE, SETTING, RECORD, CONSTRAINT -> Views.over(item, editor);
    };
  }

  static void requireCascade(List<Item> needing, String what, boolean cascade, Editor editor) {
    requireCascade(describe(needing.getFirst(), editor), needing.size(), what, cascade, editor);
  }

  private static String describe(Item item, Editor editor) {
    return item.noun()
        + " "
        + item.name()
        + (item.kind() == Entry.Kind.CONSTRAINT
            ? " on table " + editor.get(item.foreignKey().child().tableId()).name()
            : "");
  }

  static void requireCascade(String first, int count, String what, boolean cascade, Editor editor) {
    if (!cascade) {
      throw new SqlException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop " + what + " because other objects depend on it")
          .with('D', first + " depends on " + what)
          .with('H', "Use DROP ... CASCADE to drop the dependent objects too.");
    }
    editor
        .workspace()
        .notice(
            new SqlException(
                SqlState.SUCCESSFUL_COMPLETION,
                "drop cascades to " + (count == 1 ? first : count + " other objects")));
  }

  private static void dropIndex(
      Item item, StoredObject.Index index, boolean cascade, Editor editor) {
    Item table = editor.get(index.tableId());
    if (table.partition() != null) {
      PartitionTree tree = PartitionTree.of(table, editor.entries());
      if (tree.twin(item, tree.parent(table)).isPresent()) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop index " + item.name() + " because its table's index requires it");
      }
      editor.drop(item);
      return;
    }
    if (index.kind() != StoredObject.IndexKind.UNIQUE
        && index.kind() != StoredObject.IndexKind.PLAIN) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop index "
              + item.name()
              + " because constraint "
              + item.name()
              + " on table "
              + table.name()
              + " requires it");
    }
    new ForeignKeys(editor).dropRelyingOn(item, "index " + item.name(), cascade);
    new Indexes(editor).drop(item);
  }
}
