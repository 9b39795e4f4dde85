package turntable.proxy.session;

import java.util.ArrayList;
import java.util.List;
import turntable.engineapi.KeyWatch;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.plan.CachedPlan;
import turntable.sql.plan.ChangedColumns;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;

/** Finds the sides of foreign keys that a write may affect. */
final class KeySides {
  record Side(long keyId, KeyWatch watch) {}

  private KeySides() {}

  /** In the order in which PostgreSQL fires their triggers: as a parent first, then as a child. */
  static List<Side> of(CachedPlan plan, Entries entries) {
    Relation target = plan.statement().target();
    if (target == null || !entries.hasForeignKeys(target.id())) {
      return List.of();
    }
    Program.Write<Plan> write = (Program.Write<Plan>) plan.bound().program();
    Definition.Table table = (Definition.Table) target.definition();
    List<Integer> ids = table.columns().stream().map(Definition.TableColumn::id).toList();
    List<Item> keys = entries.foreignKeys(target.id()).toList();
    List<Side> sides = new ArrayList<>();
    for (boolean referenced : List.of(true, false)) {
      for (Item key : keys) {
        StoredObject.KeyEnd end = referenced ? key.foreignKey().parent() : key.foreignKey().child();
        if (end.tableId() != target.id() || !end.enforced()) {
          continue;
        }
        List<Integer> columns = end.columnIds().stream().map(ids::indexOf).toList();
        if (referenced
            ? ChangedColumns.mayLose(write, table, columns)
            : ChangedColumns.mayGain(write, table, columns)) {
          sides.add(new Side(key.id(), new KeyWatch(columns, referenced)));
        }
      }
    }
    return sides;
  }
}
