package turntable.proxy.ddl;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;

/**
 * Gives the new names of schemas to tables and views that were defined beside the rename, in a
 * transaction that neither could see. The copies of a type are not followed.
 *
 * @param names the new name for each old one
 */
public record SchemaRenames(Map<String, String> names) {
  StoredObject applyTo(StoredObject object) {
    if (names.isEmpty() || !(object instanceof StoredObject.Rel rel)) {
      return object;
    }
    return new Renames(
            read -> read.movedTo(of(read.presentSchema()), read.presentName()), this::inLiteral)
        .applyTo(rel);
  }

  private String of(String schema) {
    return names.getOrDefault(schema, schema);
  }

  private String inLiteral(String name) {
    for (Map.Entry<String, String> each : names.entrySet()) {
      String prefix = Identifiers.quote(each.getKey()) + '.';
      if (name.startsWith(prefix)) {
        return Identifiers.quote(each.getValue()) + '.' + name.substring(prefix.length());
      }
    }
    return name;
  }

  /** Whether it is a type, or has a copy of one that is in the schema. */
  static boolean needsTypesFollowed(StoredObject object, long schemaId, Entries entries) {
    return object instanceof StoredObject.Rel rel
        && (rel.definition() instanceof Definition.Type
            || rel.typeIds().stream()
                .map(entries::byId)
                .anyMatch(type -> type == null || type.parent() == schemaId));
  }

  /**
   * Before a commit, follows the transaction's own rename in what others have committed since.
   * Returns the condition that can then stand in for the one that the rename made.
   */
  public static EntryChange catchUp(
      EntryChange.RequireUnchangedUnder condition, Entries committed, Editor editor) {
    Entries own = editor.entries();
    Item was = committed.byId(condition.id());
    Item schema = own.byId(condition.id());
    // If the old name is in use again, the transaction may have taken one object for another.
    if (was == null
        || schema == null
        || own.schema(was.name()) != null
        || own.definitionsAt() == condition.definitionsAt()) {
      return condition;
    }
    List<Item> late =
        Stream.of(Entry.Kind.TABLE, Entry.Kind.VIEW, Entry.Kind.TYPE)
            .flatMap(own::ofKind)
            .filter(
                item -> item.entry().definedAt() > condition.definitionsAt() && own.isHere(item))
            .toList();
    if (late.stream().anyMatch(item -> needsTypesFollowed(item.object(), schema.id(), own))) {
      return condition;
    }
    SchemaRenames rename = new SchemaRenames(Map.of(was.name(), schema.name()));
    for (Item item : late) {
      StoredObject followed = rename.applyTo(item.object());
      if (!followed.equals(item.object())) {
        editor.replace(item, followed);
      }
    }
    return new EntryChange.RequireUnchangedUnder(schema.id(), own.definitionsAt());
  }
}
