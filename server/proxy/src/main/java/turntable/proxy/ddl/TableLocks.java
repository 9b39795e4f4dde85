package turntable.proxy.ddl;

import turntable.metadata.Item;
import turntable.sql.SqlException;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Statement;

/** LOCK TABLE. Readers have snapshots and never wait, so a lock only keeps writers off. */
public final class TableLocks {
  private TableLocks() {}

  public static void lock(Statement.LockTable lock, Editor editor) {
    for (QualifiedName name : lock.tables()) {
      Item table = editor.table(name);
      switch (lock.mode()) {
        // pg_dump takes this one. A reader whose table is dropped gets an error, never other rows.
        case "access share" -> editor.rights().require(table, Privilege.SELECT);
        case "share row exclusive", "exclusive", "access exclusive" -> {
          if (lock.nowait()) {
            throw SqlException.unsupported("LOCK TABLE with NOWAIT");
          }
          editor.rights().require(table, Privilege.UPDATE);
          editor.workspace().lock(table);
        }
        default -> throw SqlException.unsupported("LOCK TABLE in " + lock.mode() + " mode");
      }
    }
  }
}
