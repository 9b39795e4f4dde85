package turntable.proxy.routine;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import turntable.metadata.Item;
import turntable.proxy.transaction.TriggerEvent;
import turntable.sql.bind.Variables;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.type.RowShape;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** What a trigger's function is given. */
record TriggerCall(TriggerEvent event, Relation relation) {
  /** It returns rows of the relation, so each relation has meanings of its own for the body. */
  RoutineCall callOf(Item function) {
    return new RoutineCall(
        function.id(), function.name(), function.routine(), List.of(), relation.rowType(), null);
  }

  void declareIn(Locals frame) {
    Trigger trigger = event.trigger();
    RowShape shape = RowShape.of(relation.definition().columns());
    frame.declare("old", relation.rowType(), false).value =
        event.oldRow() == null ? null : shape.row(event.oldRow());
    frame.declare("new", relation.rowType(), false).value =
        event.newRow() == null ? null : shape.row(event.newRow());

    SqlType name = SqlType.of(TypeKind.NAME);
    List<String> arguments = trigger.action().arguments();
    frame.declare("tg_name", name, false).value = trigger.name();
    frame.declare("tg_when", SqlType.TEXT, false).value = trigger.timing().sql();
    frame.declare("tg_level", SqlType.TEXT, false).value =
        trigger.forEachRow() ? "ROW" : "STATEMENT";
    frame.declare("tg_op", SqlType.TEXT, false).value = event.event().name();
    frame.declare("tg_relid", SqlType.OID, false).value = relation.oid();
    frame.declare("tg_relname", name, false).value = relation.name();
    frame.declare("tg_table_name", name, false).value = relation.name();
    frame.declare("tg_table_schema", name, false).value = relation.schema();
    frame.declare("tg_nargs", SqlType.INT4, false).value = (long) arguments.size();
    frame.declare("tg_argv", SqlType.TEXT.asArray(), false).value =
        arguments.isEmpty() ? null : SqlArrays.startingAt(0, arguments);
    declareTables(frame);
  }

  private void declareTables(Locals frame) {
    Map<String, List<RowValue>> tables = new LinkedHashMap<>();
    Trigger.Action action = event.trigger().action();
    TriggerEvent.Tables rows =
        Objects.requireNonNullElseGet(event.tables(), TriggerEvent.Tables::new);
    if (action.oldTable() != null) {
      tables.put(action.oldTable(), rows.oldRows);
    }
    if (action.newTable() != null) {
      tables.put(action.newTable(), rows.newRows);
    }
    Variable all = frame.declare(Variables.TABLES, Value.RECORD, false);
    all.shape =
        new RowShape(
            List.copyOf(tables.keySet()),
            Collections.nCopies(tables.size(), relation.rowType().asArray()));
    all.value = all.shape.row(tables.values().toArray());
  }
}
