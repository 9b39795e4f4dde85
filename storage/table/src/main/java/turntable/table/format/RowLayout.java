package turntable.table.format;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Corrected;
import turntable.sql.type.SqlType;
import turntable.table.Row;

/**
 * The columns and the key that rows were written under. Rows in the log and in memory are one array
 * each: a flag that marks a delete, the values, the row id and the stamp.
 */
public record RowLayout(List<Integer> columnIds, List<Integer> keyIds, List<SqlType> keyTypes) {
  public static final int VALUES_START = 1;

  static byte[] encode(Row row) {
    ByteBuf out = Unpooled.buffer(128).writeBoolean(row.deleted());
    for (Object value : row.values()) {
      Values.write(value, out);
    }
    Values.write(row.id(), out);
    Values.write(row.stamp(), out);
    return ByteBufUtil.getBytes(out);
  }

  public static boolean isDelete(byte[] row) {
    return row[0] != 0;
  }

  private static ByteBuffer values(byte[] row) {
    return ByteBuffer.wrap(row).position(VALUES_START);
  }

  /** Where a column is among a row's values, or -1 if it was added later. */
  public int indexOf(int columnId) {
    return switch (columnId) {
      case Schema.ROW_ID -> columnIds.size();
      case Schema.STAMP -> columnIds.size() + 1;
      // Until a column is dropped, the ids count up from one.
      default ->
          columnId <= columnIds.size() && columnId > 0 && columnIds.get(columnId - 1) == columnId
              ? columnId - 1
              : columnIds.indexOf(columnId);
    };
  }

  public Object[] key(byte[] row) {
    Object[] key = new Object[keyIds.size()];
    for (int i = 0; i < key.length; i++) {
      ByteBuffer in = values(row);
      for (int before = indexOf(keyIds.get(i)); before > 0; before--) {
        Values.skip(in);
      }
      key[i] = requireNonNull(Values.read(in), "a key holds NULL");
    }
    return key;
  }

  /** The row as another definition sees it. */
  Row decode(byte[] row, Schema schema) {
    @Nullable Object[] stored = fields(row);
    @Nullable Object[] fields = new Object[schema.fieldCount()];
    for (int i = 0; i < fields.length; i++) {
      int index = indexOf(schema.field(i).id());
      fields[i] = index < 0 ? schema.field(i).missingValue() : stored[index];
    }
    return Schema.row(fields, isDelete(row));
  }

  private @Nullable Object[] fields(byte[] row) {
    ByteBuffer in = values(row);
    @Nullable Object[] stored = new Object[columnIds.size() + 2];
    for (int i = 0; i < stored.length; i++) {
      stored[i] = Values.read(in);
    }
    return stored;
  }

  /** The row with those of these values that are meant for it. */
  byte[] corrected(byte[] bytes, List<Corrected.Value> values) {
    Row row = Schema.row(fields(bytes), isDelete(bytes));
    for (Corrected.Value value : values) {
      if (value.rowId() == row.id()) {
        BigDecimal number = new BigDecimal(value.number());
        row.values()[value.column()] =
            row.values()[value.column()] instanceof BigDecimal
                ? number
                : (Object) number.longValueExact();
      }
    }
    return encode(row);
  }
}
