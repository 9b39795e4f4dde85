package turntable.table.format;

import java.util.List;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Vector;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.ValueSizes;
import turntable.sql.schema.Definition;
import turntable.table.Row;

/**
 * Refuses new rows with very long primary keys, since the catalog holds the first and the last key
 * of each run. PostgreSQL takes 2,704 bytes once they are compressed, which is within both limits.
 */
public final class KeyLimit {
  public static final int COMPRESSED_BYTES = 8191;
  private static final int WHOLE_BYTES = 256 << 10;

  /** No value's stored form is this many times its size on the heap. */
  private static final int MOST_GROWTH = 4;

  private KeyLimit() {}

  public static void check(Row row, Schema schema) {
    if (!row.deleted() && schema.definition().primaryKey() != null) {
      int[] fields = schema.keyFields();
      @Nullable Object[] key = new Object[fields.length];
      for (int i = 0; i < key.length; i++) {
        key[i] = row.values()[fields[i]];
      }
      check(key, schema);
    }
  }

  /** The rows' columns are the schema's fields. */
  public static void check(Batch rows, Schema schema) {
    int[] fields = schema.keyFields();
    boolean numbers = true;
    for (int field : fields) {
      numbers &= rows.columns()[field] instanceof Vector.Longs;
    }
    @Nullable Object[] key = new Object[fields.length];
    for (int row = 0; !numbers && row < rows.size(); row++) {
      for (int i = 0; i < key.length; i++) {
        key[i] = rows.columns()[fields[i]].get(row);
      }
      check(key, schema);
    }
  }

  private static void check(@Nullable Object[] key, Schema schema) {
    long heapBytes = 0;
    for (Object value : key) {
      // An array's size is only guessed, from a sample.
      heapBytes += value instanceof List ? COMPRESSED_BYTES : ValueSizes.of(value);
    }
    if (heapBytes * MOST_GROWTH <= COMPRESSED_BYTES) {
      return;
    }
    byte[] bytes = Values.toBytes(key);
    if (bytes.length > WHOLE_BYTES || (bytes.length > COMPRESSED_BYTES && !compresses(bytes))) {
      throw tooLong(bytes.length, schema.definition().primaryKey());
    }
  }

  public static SqlException tooLong(int bytes, Definition.@Nullable Key key) {
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "index row requires %d bytes, maximum size is %d".formatted(bytes, COMPRESSED_BYTES))
        .from(SqlException.Origin.POSTGRES)
        .with('D', "The key of \"%s\" is too long.".formatted(key == null ? "" : key.name()));
  }

  private static boolean compresses(byte[] bytes) {
    try (Deflater deflater = new Deflater()) {
      deflater.setInput(bytes);
      deflater.finish();
      deflater.deflate(new byte[COMPRESSED_BYTES]);
      return deflater.finished();
    }
  }
}
