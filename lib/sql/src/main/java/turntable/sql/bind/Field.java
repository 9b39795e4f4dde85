package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;

/** A value under a name: a visible column, or an item of a select list. */
record Field(String name, Expr value) {
  static List<Field> of(List<Column> columns) {
    List<Field> fields = new ArrayList<>(columns.size());
    columns.forEach(column -> fields.add(new Field(column.name(), new Expr.Reference(column))));
    return fields;
  }

  static List<Expr> values(List<Field> fields) {
    return fields.stream().map(Field::value).toList();
  }

  /** Gives the first fields these names. */
  static List<Field> renamed(List<Field> fields, List<String> names, String owner) {
    if (names.size() > fields.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          owner
              + " has "
              + fields.size()
              + " columns available but "
              + names.size()
              + " columns specified");
    }
    List<Field> renamed = new ArrayList<>(fields);
    for (int i = 0; i < names.size(); i++) {
      renamed.set(i, new Field(names.get(i), fields.get(i).value()));
    }
    return renamed;
  }
}
