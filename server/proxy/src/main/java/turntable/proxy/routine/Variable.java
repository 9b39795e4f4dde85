package turntable.proxy.routine;

import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Procedural;
import turntable.sql.type.RowShape;
import turntable.sql.type.SqlType;

/** A parameter or a variable, in one call. */
final class Variable {
  final String name;
  final SqlType declared;
  final boolean notNull;

  /** The declared type; but a plain record has that of its value. */
  SqlType type;

  /** The fields of a record, once it has any. */
  @Nullable RowShape shape;

  @Nullable Object value;
  long bytes;
  boolean constant;

  /** For a cursor that was declared with its query: that, and the names which it can see. */
  Procedural.@Nullable Cursor cursor;

  Locals.@Nullable Level level;

  /** The columns of a cursor, in a body that is only being read. */
  @Nullable RowShape rows;

  Variable(String name, SqlType declared, boolean notNull, @Nullable RowShape shape) {
    this.name = name;
    this.declared = declared;
    this.type = declared;
    this.notNull = notNull;
    this.shape = shape;
  }

  void requireAssignable() {
    if (constant) {
      throw new SqlException(
          SqlState.ERROR_IN_ASSIGNMENT, "variable \"" + name + "\" is declared CONSTANT");
    }
  }

  RowShape fields() {
    if (shape == null) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "record \"" + name + "\" is not assigned yet")
          .with('D', "The tuple structure of a not-yet-assigned record is indeterminate.");
    }
    return shape;
  }

  int placeOf(String field) {
    int place = fields().names().indexOf(field);
    if (place < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "record \"" + name + "\" has no field \"" + field + '"');
    }
    return place;
  }
}
