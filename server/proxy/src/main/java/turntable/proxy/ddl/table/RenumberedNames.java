package turntable.proxy.ddl.table;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.sql.schema.Definition;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression.Constant;
import turntable.sql.type.TypeKind;

/**
 * ATTACH and DETACH give a table's row type and indexes new ids. Defaults and checks that name them
 * in a string follow.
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
    names.newIds.keySet().stream()
        .flatMap(editor.entries()::naming)
        .filter(user -> user.kind() == Entry.Kind.TABLE || user.kind() == Entry.Kind.VIEW)
        .map(Item::id)
        .distinct()
        .toList()
        .forEach(names::renumberIn);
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

  private void renumberIn(long id) {
    Columns.change(
        editor.get(id),
        column ->
            column.defaultExpression() == null
                ? column
                : column.withDefault(renumbered(column.defaultExpression()), column.identity()),
        editor);
    if (editor.get(id).rel().definition() instanceof Definition.Table table) {
      TableDraft draft = TableDraft.of(editor, editor.get(id));
      for (Definition.Check check : table.checks()) {
        StoredTree tree = renumbered(check.expression());
        if (check.isConstraint() && !tree.equals(check.expression())) {
          draft.removeConstraint(check.name());
          draft.addCheck(check.withExpression(tree));
        }
      }
      draft.save();
    }
  }

  private StoredTree renumbered(StoredTree tree) {
    return tree.map(
        Constant.class,
        old -> {
          Long now =
              newIds.get(Math.max(old.names(TypeKind.REGCLASS), old.names(TypeKind.REGTYPE)));
          return now == null ? old : new Constant(old.type(), now.toString());
        });
  }
}
