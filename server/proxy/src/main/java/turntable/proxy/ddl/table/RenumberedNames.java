package turntable.proxy.ddl.table;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.type.TypeUsers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression.Constant;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.TypeKind;

/**
 * ATTACH and DETACH give a table's row type and indexes new ids. Definitions that name them in a
 * string or a cast follow.
 */
final class RenumberedNames {
  private final Editor editor;
  private final Map<Long, Long> newIds = new HashMap<>();

  private RenumberedNames(Editor editor) {
    this.editor = editor;
  }

  static void follow(Editor editor, Item table, Runnable change) {
    List<Item> indexes = Indexes.of(table, editor);
    change.run();
    RenumberedNames names = new RenumberedNames(editor);
    names.note(table);
    indexes.forEach(names::note);
    new TypeUsers(editor)
        .followAll(
            names.newIds.keySet().stream()
                .flatMap(id ->
                    Stream.concat(editor.entries().naming(id), editor.entries().dependents(id))),
            _ -> names::following);
  }

  private void note(Item old) {
    Item now = editor.entries().byName(old.entry().name());
    if (now != null && old.kind() == Entry.Kind.INDEX) {
      newIds.put(old.id(), now.id());
    } else if (now != null) {
      newIds.put(ObjectIds.rowType(old.id()), ObjectIds.rowType(now.id()));
      newIds.put(ObjectIds.arrayType(old.id()), ObjectIds.arrayType(now.id()));
    }
  }

  private StoredObject following(StoredObject object) {
    return Nodes.map(object, (_, part) -> renumbered(part));
  }

  private Object renumbered(Object part) {
    return switch (part) {
      case StoredTree tree -> withNewIds(tree);
      case Definition.Dependency read when newIds.containsKey(read.id()) ->
          new Definition.Dependency(newIds.getOrDefault(read.id(), read.id()), read.needs());
      default -> part;
    };
  }

  private TypeName withNewId(TypeName type) {
    Long now = newIds.get(type.name().id());
    return now == null
        ? type
        : new TypeName(QualifiedName.ofId(now, false), List.of(), null, type.array());
  }

  private StoredTree withNewIds(StoredTree tree) {
    return tree.map(TypeName.class, this::withNewId)
        .map(
            Constant.class,
            old -> {
              Long now =
                  newIds.get(Math.max(old.names(TypeKind.REGCLASS), old.names(TypeKind.REGTYPE)));
              return now == null ? old : new Constant(old.type(), now.toString());
            });
  }
}
