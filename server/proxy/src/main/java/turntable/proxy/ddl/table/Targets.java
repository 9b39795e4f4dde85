package turntable.proxy.ddl.table;

import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.type.UserTypes;
import turntable.proxy.plan.NameContext;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange.*;

/** Finds what DROP, ALTER and COMMENT are about. */
public final class Targets {
  private Targets() {}

  /** The entry that a statement names; any relation passes for a table unless {@code exactly}. */
  public static Item named(ObjectKind kind, QualifiedName name, boolean exactly, Editor editor) {
    if (kind == ObjectKind.SCHEMA) {
      // A proxy that never comes back leaves its sessions' temporary schemas to an administrator.
      Item left =
          exactly
                  && name.name().startsWith(NameContext.TEMP_PREFIX)
                  && editor.rights().administrator()
              ? editor.entries().schema(name.name())
              : null;
      return left != null ? left : editor.schema(name.name());
    }
    if (kind == ObjectKind.TYPE || kind == ObjectKind.DOMAIN) {
      return new UserTypes(editor).named(kind, name);
    }
    Item item = editor.relation(name);
    if (kind == ObjectKind.MATERIALIZED_VIEW) {
      return MaterializedViews.require(item);
    }
    if (kind == ObjectKind.TABLE && exactly && item.partition() == null) {
      return Editor.ordinaryTable(item);
    }
    return kind == ObjectKind.COLUMN || kind == ObjectKind.TABLE
        ? item
        : Editor.ofKind(item, Entry.Kind.valueOf(kind.name()));
  }
}
