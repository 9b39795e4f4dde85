package turntable.kernel.spill;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.sql.type.ValueBytes;

/** A batch as bytes that only this process will read. */
final class BatchBytes {
  private BatchBytes() {}

  static byte[] encode(Batch batch) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeInt(batch.size());
    out.writeInt(batch.columns().length);
    for (Vector column : batch.columns()) {
      writeVector(out, column, batch.size());
    }
    return bytes.toByteArray();
  }

  static Batch decode(ByteBuffer in) {
    int size = in.getInt();
    Vector[] columns = new Vector[in.getInt()];
    Arrays.setAll(columns, _ -> readVector(in, size));
    return new Batch(columns, size);
  }

  private static void writeVector(DataOutputStream out, Vector vector, int size)
      throws IOException {
    out.writeByte(Form.of(vector).ordinal());
    switch (vector) {
      case Vector.Longs v -> writeLongs(out, v.values(), v.nulls(), size);
      case Vector.Decimals v -> {
        out.writeInt(v.scale());
        writeLongs(out, v.unscaled(), v.nulls(), size);
      }
      case Vector.Booleans _, Vector.Doubles _, Vector.Boxed _ -> {
        for (int row = 0; row < size; row++) {
          ValueBytes.write(out, vector.get(row));
        }
      }
    }
  }

  private static Vector readVector(ByteBuffer in, int size) {
    Form form = Form.values()[in.get()];
    if (form == Form.LONGS) {
      return new Vector.Longs(readLongs(in, size), readNulls(in, size), size);
    }
    if (form == Form.DECIMALS) {
      int scale = in.getInt();
      return new Vector.Decimals(readLongs(in, size), scale, readNulls(in, size), size);
    }
    VectorBuilder builder = new VectorBuilder(form, size);
    for (int row = 0; row < size; row++) {
      builder.append(ValueBytes.read(in));
    }
    return builder.build();
  }

  private static void writeLongs(
      DataOutputStream out, long[] values, boolean @Nullable [] nulls, int size)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(size * Long.BYTES + 1 + (nulls == null ? 0 : size));
    buffer.asLongBuffer().put(values, 0, size);
    buffer.position(size * Long.BYTES).put((byte) (nulls == null ? 0 : 1));
    for (int row = 0; nulls != null && row < size; row++) {
      buffer.put((byte) (nulls[row] ? 1 : 0));
    }
    out.write(buffer.array());
  }

  private static long[] readLongs(ByteBuffer in, int size) {
    long[] values = new long[size];
    in.asLongBuffer().get(values);
    in.position(in.position() + size * Long.BYTES);
    return values;
  }

  private static boolean @Nullable [] readNulls(ByteBuffer in, int size) {
    if (in.get() == 0) {
      return null;
    }
    boolean[] nulls = new boolean[size];
    for (int row = 0; row < size; row++) {
      nulls[row] = in.get() != 0;
    }
    return nulls;
  }
}
