package turntable.table.format;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import turntable.parquet.Bounds;

/** The bounds of columns, as a segment holds them. */
public final class StoredBounds {
  private StoredBounds() {}

  public static void write(Bounds bounds, int columnId, ByteBuf out) {
    Values.write((long) columnId, out);
    Values.write(bounds.least(), out);
    Values.write(bounds.greatest(), out);
  }

  public static @Nullable Bounds of(Segment segment, int columnId) {
    ByteBuffer in = ByteBuffer.wrap(segment.bounds());
    while (in.hasRemaining()) {
      if ((Long) requireNonNull(Values.read(in)) == columnId) {
        return new Bounds(requireNonNull(Values.read(in)), requireNonNull(Values.read(in)));
      }
      Values.skip(in);
      Values.skip(in);
    }
    return null;
  }
}
