package turntable.proxy.ddl;

import java.util.List;
import java.util.Locale;
import turntable.engineapi.LockMode;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Statement;

/** LOCK TABLE. Plain reads have snapshots and take no lock, so no mode keeps them off. */
public final class TableLocks {
  private TableLocks() {}

  public static void lock(Statement.LockTable lock, Editor editor) {
    LockMode mode = LockMode.valueOf(lock.mode().toUpperCase(Locale.ROOT).replace(' ', '_'));
    for (QualifiedName name : lock.tables()) {
      Item named = editor.relation(name);
      Item table = named.partition() == null ? editor.table(name) : named;
      List<Privilege> enough = privilegesFor(mode);
      if (enough.stream().noneMatch(privilege -> editor.rights().allows(table, privilege))) {
        editor.rights().require(table, enough.getFirst());
      }
      editor
          .workspace()
          .lock(
              table.partition() == null ? table : PartitionTree.of(table, editor.entries()).table(),
              mode,
              lock.nowait());
    }
  }

  /** Any one of these will do. */
  private static List<Privilege> privilegesFor(LockMode mode) {
    if (mode == LockMode.ACCESS_SHARE) {
      return List.of(Privilege.SELECT);
    }
    return mode == LockMode.ROW_EXCLUSIVE
        ? List.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE)
        : List.of(Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE);
  }
}
