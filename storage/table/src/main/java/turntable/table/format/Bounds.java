package turntable.table.format;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.sql.type.TypeCodec;

/** The least and the greatest value of a column, not counting NULLs. */
public record Bounds(Object least, Object greatest) {
  public Bounds union(Bounds other, TypeCodec codec) {
    return new Bounds(
        codec.compare(least, other.least) <= 0 ? least : other.least,
        codec.compare(greatest, other.greatest) >= 0 ? greatest : other.greatest);
  }

  /** False only if no value between the bounds satisfies the restriction. */
  public boolean mayHold(Restriction restriction, TypeCodec codec) {
    return switch (restriction) {
      case Restriction.OneOf(int _, List<Object> values) -> {
        int first =
            KeyOrder.countWhile(0, values.size(), i -> codec.compare(values.get(i), least) < 0);
        yield first < values.size() && codec.compare(values.get(first), greatest) <= 0;
      }
      case Restriction.Range range ->
          (range.low() == null
                  || codec.compare(greatest, range.low()) >= (range.lowIncluded() ? 0 : 1))
              && (range.high() == null
                  || codec.compare(range.high(), least) >= (range.highIncluded() ? 0 : 1));
    };
  }

  public void write(int columnId, ByteBuf out) {
    Values.write((long) columnId, out);
    Values.write(least, out);
    Values.write(greatest, out);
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
