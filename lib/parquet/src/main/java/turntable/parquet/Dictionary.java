package turntable.parquet;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Vector;
import turntable.parquet.page.PlainValues;
import turntable.parquet.page.ValueDecoder;
import turntable.sql.SqlException;

/**
 * A column chunk's dictionary. It is decompressed at its first use, and an entry boxed only once.
 */
final class Dictionary {
  /** A coded vector has a byte for each row, and one entry for NULL. */
  private static final int MAX_CODED = Byte.MAX_VALUE;

  /** What a boxed entry takes besides its bytes. */
  private static final int BOX_BYTES = 48;

  private final SchemaElement element;
  private final Decoding decoding;
  private final int size;
  private final int rawBytes;
  private final Supplier<ByteBuffer> body;
  private final Host memory;
  private boolean loaded;
  private long[] stored = {};
  private byte[] bytes = ValueDecoder.NO_BYTES;
  private @Nullable Object[] boxes = {};
  private boolean coded;

  Dictionary(
      SchemaElement element,
      Decoding decoding,
      int size,
      int rawBytes,
      Supplier<ByteBuffer> body,
      Host memory) {
    this.element = element;
    this.decoding = decoding;
    this.size = Objects.checkIndex(size, Integer.MAX_VALUE - Long.BYTES);
    this.rawBytes = rawBytes;
    this.body = body;
    this.memory = memory;
  }

  private void load() {
    if (loaded) {
      return;
    }
    long raw = rawBytes + (long) Long.BYTES * size;
    memory.reserve(decoding.isBoxed() ? raw + rawBytes + (long) BOX_BYTES * size : raw);
    ValueDecoder entries =
        new PlainValues(requireNonNull(element.getType()), element.getType_length(), body.get());
    stored = new long[size];
    entries.read(stored, size);
    bytes = entries.bytes();
    loaded = true;
    if (decoding.isBoxed()) {
      boxes = new Object[size + 1];
      coded = size <= MAX_CODED && boxesAll();
    }
  }

  /** An entry that cannot be read matters only to the rows that have it. */
  private boolean boxesAll() {
    try {
      for (int index = 0; index < size; index++) {
        value(index);
      }
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  Object value(long index) {
    load();
    int at = (int) Objects.checkIndex(index, size);
    if (!decoding.isBoxed()) {
      return decoding.value(stored[at], bytes);
    }
    Object box = boxes[at];
    if (box == null) {
      box = decoding.value(stored[at], bytes);
      boxes[at] = box;
    }
    return box;
  }

  /** It may overwrite and keep {@code indexes}. */
  Vector vector(long[] indexes, boolean @Nullable [] nulls, int count) {
    load();
    if (coded) {
      byte[] codes = new byte[count];
      for (int row = 0; row < count; row++) {
        codes[row] =
            (byte) (nulls != null && nulls[row] ? size : Objects.checkIndex(indexes[row], size));
      }
      return Vector.Boxed.coded(codes, boxes, count);
    }
    if (decoding.isBoxed()) {
      return new Vector.Boxed(BadValue.box(nulls, count, row -> value(indexes[row])), count);
    }
    long[] entries = stored;
    for (int row = 0; row < count; row++) {
      indexes[row] = nulls != null && nulls[row] ? 0 : entries[(int) indexes[row]];
    }
    return decoding.vector(indexes, bytes, nulls, count);
  }
}
