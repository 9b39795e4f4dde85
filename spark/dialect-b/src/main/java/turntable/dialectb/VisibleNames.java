package turntable.dialectb;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.SparkType;

/** The columns and common table expressions that a part of a query can name. */
record VisibleNames(List<Rows.Field> fields, @Nullable Shared table, @Nullable VisibleNames outer) {
  static final VisibleNames EMPTY = new VisibleNames(List.of(), null, null);

  record Shared(String name, int id, List<String> names, List<SparkType> types) {}

  VisibleNames with(List<Rows.Field> inner) {
    return new VisibleNames(inner, null, this);
  }

  VisibleNames with(Shared shared) {
    return new VisibleNames(List.of(), shared, this);
  }

  @Nullable Shared findTable(String name) {
    return table != null && table.name().equals(name)
        ? table
        : outer == null ? null : outer.findTable(name);
  }

  Typed findColumn(Term.Name name) {
    Typed found = null;
    for (Rows.Field field : fields) {
      if (field.name().equals(name.name())
          && (name.qualifier() == null || name.qualifier().equals(field.qualifier()))) {
        if (found != null) {
          throw new SqlException(
              SqlState.UNDEFINED_OBJECT, "engine B: the column " + name.name() + " is ambiguous");
        }
        found = field.value();
      }
    }
    if (found != null) {
      return found;
    }
    if (outer == null) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "engine B: there is no column " + name.name());
    }
    return outer.findColumn(name);
  }
}
