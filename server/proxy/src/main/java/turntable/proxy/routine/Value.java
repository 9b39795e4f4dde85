package turntable.proxy.routine;

import org.jspecify.annotations.Nullable;
import turntable.sql.bind.Assignments;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** A value whose type is known only at run time. */
record Value(@Nullable Object value, SqlType type) {
  static final Value NULL = new Value(null, SqlType.UNKNOWN);
  static final SqlType RECORD = SqlType.of(TypeKind.RECORD);

  static boolean isRecord(SqlType type) {
    return type.kind() == TypeKind.RECORD && !type.array();
  }

  static Value of(String text) {
    return new Value(text, SqlType.TEXT);
  }

  @Nullable Object as(SqlType wanted, Environment environment) {
    return Assignments.convert(value, type, wanted, environment);
  }

  @Nullable String text(Environment environment) {
    return value == null ? null : Types.codec(type).toText(value, environment);
  }
}
