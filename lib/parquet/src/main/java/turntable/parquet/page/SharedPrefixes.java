package turntable.parquet.page;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.LongConsumer;

/** DELTA_BYTE_ARRAY: how much each value shares with the one before, then the rest of each. */
final class SharedPrefixes implements ValueDecoder {
  /** About what the values of one read should take. */
  private static final int BYTES_AT_ONCE = 1 << 20;

  private final Deltas prefixes;
  private final LengthsFirst suffixes;
  private final LongConsumer reserve;
  private long[] shared = {};
  private byte[] joined = NO_BYTES;
  private long last;
  private long reserved;
  private int mostAtOnce = 1;

  SharedPrefixes(ByteBuffer in, LongConsumer reserve) {
    this.reserve = reserve;
    prefixes = Deltas.lengthsBefore(in);
    suffixes = new LengthsFirst(in);
  }

  @Override
  public void read(long[] into, int count) {
    shared = shared.length < count ? new long[count] : shared;
    prefixes.read(shared, count);
    suffixes.read(into, count);
    long total = 0;
    long length = Slices.length(last);
    for (int i = 0; i < count; i++) {
      length = Objects.checkIndex(shared[i], length + 1) + Slices.length(into[i]);
      total += length;
    }
    // Once here, and once as the caller's values.
    reserve.accept(2 * Math.max(0, total - reserved));
    reserved = Math.max(reserved, total);
    mostAtOnce = Math.clamp(BYTES_AT_ONCE / (1 + total / Math.max(1, count)), 1, BYTES_AT_ONCE);
    join(into, count, new byte[Math.toIntExact(total)]);
  }

  private void join(long[] slices, int count, byte[] out) {
    for (int i = 0, at = 0; i < count; i++) {
      int prefix = (int) shared[i];
      int suffix = Slices.length(slices[i]);
      System.arraycopy(joined, Slices.start(last), out, at, prefix);
      System.arraycopy(suffixes.bytes(), Slices.start(slices[i]), out, at + prefix, suffix);
      joined = out;
      last = Slices.of(at, prefix + suffix);
      slices[i] = last;
      at += prefix + suffix;
    }
  }

  @Override
  public byte[] bytes() {
    return joined;
  }

  /** It goes by the values so far, so the first read is of one. */
  @Override
  public int mostAtOnce() {
    return mostAtOnce;
  }
}
