package turntable.parquet.page;

import java.nio.ByteBuffer;

/** DELTA_LENGTH_BYTE_ARRAY: all the lengths, then all the bytes. */
final class LengthsFirst implements ValueDecoder {
  private final Deltas lengths;
  private final ByteBuffer in;

  LengthsFirst(ByteBuffer in) {
    this.in = in;
    lengths = Deltas.lengthsBefore(in);
  }

  @Override
  public void read(long[] into, int count) {
    lengths.read(into, count);
    for (int i = 0; i < count; i++) {
      into[i] = Slices.of(Packed.skip(in, into[i]), (int) into[i]);
    }
  }

  @Override
  public byte[] bytes() {
    return Packed.arrayOf(in);
  }
}
