package turntable.engine.run;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Call;
import turntable.engineapi.Reply;
import turntable.engineapi.Values;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.sql.SqlException;
import turntable.sql.memory.ValueSizes;
import turntable.sql.memory.WorkMemory;
import turntable.sql.pack.FixedZone;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;
import turntable.sql.type.WireBuffer;

/**
 * Encodes a query's rows as the protocol's DataRow messages, so that a proxy only passes them on.
 */
public final class DataRows implements AutoCloseable {
  /** Large enough to hide a round trip, and small enough not to delay other replies. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final int FIRST_BYTES = 512;
  private static final int USUAL_VALUE_BYTES = 14;
  private static final int NULL_LENGTH = -1;

  private final BatchStream stream;
  private final TypeCodec[] codecs;
  private final boolean[] binary;
  private final boolean asValues;
  private boolean putsOffErrors;
  private final Environment session;
  private @Nullable Batch batch;
  private int row;

  /** It came after rows that the proxy gets first, and which may be all that it wants. */
  private @Nullable SqlException failure;

  DataRows(BatchStream stream, List<SqlType> types, Call call, Environment session) {
    this(stream, codecsOf(types), call.binary(), call.asValues(), session);
    putsOffErrors = call.asValues();
  }

  /** For rows that are for the proxy itself. */
  public static DataRows asValues(BatchStream stream, List<SqlType> types) {
    return new DataRows(stream, codecsOf(types), List.of(), true, FixedZone.UTC);
  }

  DataRows(
      BatchStream stream,
      TypeCodec[] codecs,
      List<Boolean> formats,
      boolean asValues,
      Environment session) {
    this.asValues = asValues;
    this.stream = stream;
    this.session = session;
    this.codecs = codecs;
    this.binary = new boolean[codecs.length];
    for (int i = 0; i < codecs.length && !formats.isEmpty(); i++) {
      binary[i] = formats.get(formats.size() == 1 ? 0 : i);
    }
  }

  public static TypeCodec[] codecsOf(List<SqlType> types) {
    TypeCodec[] codecs = new TypeCodec[types.size()];
    for (int i = 0; i < codecs.length; i++) {
      codecs[i] = Types.codec(types.get(i));
    }
    return codecs;
  }

  Reply.Rows next() {
    return next(CHUNK_BYTES);
  }

  /** The next rows, up to the one that fills so many bytes. */
  Reply.Rows next(int bytes) {
    if (failure != null) {
      throw failure;
    }
    WireBuffer out = new WireBuffer(batch == null ? FIRST_BYTES : bytes + FIRST_BYTES);
    int count = 0;
    while (true) {
      if (batch == null || row == batch.size()) {
        try {
          batch = stream.next();
        } catch (SqlException error) {
          if (!putsOffErrors || count == 0 || !error.state().code().matches("2[12]...")) {
            throw error;
          }
          failure = error;
          return new Reply.Rows(out.toBytes(), count, true);
        }
        row = 0;
        if (batch != null && count == 0) {
          out.reserve(
              Math.clamp((long) batch.size() * codecs.length * USUAL_VALUE_BYTES, 0, bytes));
        }
      }
      if (batch == null || out.size() >= bytes) {
        return new Reply.Rows(out.toBytes(), count, batch != null);
      }
      if (asValues) {
        out.add(Values.encode(Arrays.asList(Batches.row(batch, row))));
      } else {
        writeRow(batch.columns(), out);
      }
      row++;
      count++;
    }
  }

  private void writeRow(Vector[] columns, WireBuffer out) {
    int start = out.add('D').size();
    out.addBigEndian(0, Integer.BYTES).addBigEndian(codecs.length, Short.BYTES);
    for (int i = 0; i < codecs.length; i++) {
      int valueStart = out.addBigEndian(NULL_LENGTH, Integer.BYTES).size();
      if (writeValue(i, columns[i], out)) {
        out.setBigEndian(valueStart - Integer.BYTES, out.size() - valueStart, Integer.BYTES);
      }
    }
    out.setBigEndian(start, out.size() - start, Integer.BYTES);
  }

  /** False for a NULL. */
  private boolean writeValue(int column, Vector vector, WireBuffer out) {
    if (vector instanceof Vector.Longs longs) {
      return !longs.isNull(row) && writeUnboxed(column, longs.values()[row], 0, out);
    }
    if (vector instanceof Vector.Decimals decimals) {
      return !decimals.isNull(row)
          && writeUnboxed(column, decimals.unscaled()[row], decimals.scale(), out);
    }
    Object value = vector.get(row);
    if (value != null) {
      long size = ValueSizes.of(value);
      if (size > WorkMemory.LARGE_BYTES && !(value instanceof List)) {
        WorkMemory.expectValue(out.size() + size);
      }
      out.add(
          binary[column]
              ? codecs[column].toBinary(value)
              : codecs[column].toText(value, session).getBytes(StandardCharsets.UTF_8));
    }
    return value != null;
  }

  private boolean writeUnboxed(int column, long value, int scale, WireBuffer out) {
    if (binary[column]) {
      codecs[column].writeBinary(value, scale, out);
    } else {
      codecs[column].writeText(value, scale, session, out);
    }
    return true;
  }

  @Override
  public void close() {
    stream.close();
  }
}
