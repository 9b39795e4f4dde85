package turntable.lake;

import turntable.parquet.Field;
import turntable.sql.type.SqlType;

/**
 * A column of a snapshot.
 *
 * @param id stays the same from one snapshot to the next, whatever the column is called
 */
public record LakeColumn(int id, Field field, boolean required) {
  /** A scan may ask for this beside a snapshot's own columns. */
  public static final LakeColumn ROW_ID =
      new LakeColumn(-1, Field.named("row id", new Field.Scalar(SqlType.INT8)), true);

  public String name() {
    return field.name();
  }

  public SqlType type() {
    return field.type();
  }
}
