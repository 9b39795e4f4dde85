package turntable.parquet;

import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;

/** One column of a scan's batches. */
public sealed interface Output {
  SqlType type();

  /**
   * A field's values, or its missing value if the file lacks it. With {@code asJson} a list too is
   * jsonb.
   */
  record Stored(Field field, boolean asJson) implements Output {
    public Stored(Field field) {
      this(field, false);
    }

    @Override
    public SqlType type() {
      return asJson ? Field.JSONB : field.type();
    }

    @Nullable Object missingValue() {
      return asJson && field.missingValue() != null
          ? JsonValues.ofMissing(field).text()
          : field.missingValue();
    }
  }

  record Constant(SqlType type, @Nullable Object value) implements Output {}

  /** The row's position in the file, plus a base. */
  record Position(long base) implements Output {
    @Override
    public SqlType type() {
      return SqlType.INT8;
    }
  }
}
