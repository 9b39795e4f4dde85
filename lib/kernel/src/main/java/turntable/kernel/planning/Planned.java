package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import turntable.kernel.runtime.Operator;
import turntable.sql.plan.Column;
import turntable.sql.plan.Plans;
import turntable.sql.type.SqlType;

/** An operator, the columns of its rows, and what is known about them. */
record Planned(Operator operator, List<Column> layout, Traits traits) {
  Planned {
    operator = OperatorNames.shown(operator);
  }

  Planned over(Operator outer) {
    return new Planned(outer, layout, traits);
  }

  Planned with(Traits other) {
    return new Planned(operator, layout, other);
  }

  List<SqlType> types() {
    return Plans.types(layout);
  }

  List<Column> columnsIn(BitSet ids) {
    List<Column> columns = new ArrayList<>(layout);
    columns.removeIf(column -> !ids.get(column.id()));
    return columns;
  }
}
