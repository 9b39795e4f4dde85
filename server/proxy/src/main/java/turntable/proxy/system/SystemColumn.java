package turntable.proxy.system;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.type.SqlType;

/** The columns that pg_attribute lists for every table, numbered down from -1. */
enum SystemColumn {
  CTID(27, 6),
  XMIN(28, 4),
  CMIN(29, 4),
  XMAX(28, 4),
  CMAX(29, 4),
  TABLEOID(26, 4);

  final int typeId;
  final int bytes;

  SystemColumn(int typeId, int bytes) {
    this.typeId = typeId;
    this.bytes = bytes;
  }

  static @Nullable SystemColumn of(ColumnInfo column) {
    return column.column().id() < 0 ? values()[-column.column().id() - 1] : null;
  }

  /** Its true type does not exist here, so it goes as an oid. */
  TableColumn column() {
    return RelationInfo.builtIn(-ordinal() - 1, name().toLowerCase(Locale.ROOT), SqlType.OID);
  }
}
