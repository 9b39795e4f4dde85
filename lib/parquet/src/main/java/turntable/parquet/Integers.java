package turntable.parquet;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.LongSupplier;

/** Parquet's two ways of packing integers, decoded one value at a time. */
final class Integers {
  private Integers() {}

  private static long unsigned(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static long signed(ByteBuffer in) {
    long zigzag = unsigned(in);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** {@code width} bits, from the {@code first} bit of the buffer, least significant first. */
  static long bits(ByteBuffer in, long first, int width) {
    long value = 0;
    for (int got = 0; got < width; ) {
      long bit = first + got;
      int take = Math.min(Byte.SIZE - (int) (bit & 7), width - got);
      value |=
          (long) ((in.get(Math.toIntExact(bit >> 3)) & 0xff) >>> (bit & 7) & ((1 << take) - 1))
              << got;
      got += take;
    }
    return value;
  }

  /** Repeated values and bit-packed groups of eight, by turns. */
  static final class Hybrid implements LongSupplier {
    private final ByteBuffer in;
    private final int width;
    private long left;
    private long bit;
    private int step;

    Hybrid(ByteBuffer in, int width) {
      this.in = in;
      this.width = Objects.checkIndex(width, Integer.SIZE + 1);
    }

    @Override
    public long getAsLong() {
      while (left <= 0) {
        long header = unsigned(in);
        boolean packed = (header & 1) == 1;
        int count = Math.toIntExact(header >>> 1);
        left = packed ? (long) count * Byte.SIZE : count;
        step = packed ? width : 0;
        bit = (long) in.position() * Byte.SIZE;
        // Some writers leave out the padding of the last group.
        in.position(
            (int)
                Math.min(
                    in.limit(),
                    in.position()
                        + (packed ? (long) count * width : Math.ceilDiv(width, Byte.SIZE))));
      }
      left--;
      bit += step;
      return bits(in, bit - step, width);
    }
  }

  /** Blocks of differences, each cut into miniblocks with a width of their own. */
  static final class Deltas implements LongSupplier {
    private final ByteBuffer in;
    private final int miniblocks;
    private final int perMiniblock;
    private final int count;
    private int taken;
    private long value;
    private long leastDelta;
    private int widthsAt;
    private int width;
    private long bit;

    Deltas(ByteBuffer in) {
      this.in = in;
      int perBlock = Math.toIntExact(unsigned(in));
      miniblocks = Math.toIntExact(unsigned(in));
      perMiniblock = perBlock / miniblocks;
      count = Math.toIntExact(unsigned(in));
      value = signed(in);
      if (miniblocks < 1 || perMiniblock < 1 || count < 0) {
        throw Source.damaged("a page's deltas have a wrong header");
      }
    }

    @Override
    public long getAsLong() {
      int delta = Objects.checkIndex(taken++, count) - 1;
      if (delta >= 0) {
        if (delta % perMiniblock == 0) {
          startMiniblock(delta / perMiniblock % miniblocks);
        }
        value += leastDelta + bits(in, bit, width);
        bit += width;
      }
      return value;
    }

    private void startMiniblock(int number) {
      if (number == 0) {
        leastDelta = signed(in);
        widthsAt = in.position();
        in.position(widthsAt + miniblocks);
      }
      width = Objects.checkIndex(in.get(widthsAt + number), Long.SIZE + 1);
      bit = (long) in.position() * Byte.SIZE;
      in.position(
          (int) Math.min(in.limit(), in.position() + (long) perMiniblock * width / Byte.SIZE));
    }

    /** Decodes the deltas at the buffer's position, and moves it past them. */
    static Deltas before(ByteBuffer rest) {
      Deltas values = new Deltas(rest.duplicate());
      Deltas skipping = new Deltas(rest);
      for (int miniblock = 0;
          miniblock < Math.ceilDiv(skipping.count - 1, skipping.perMiniblock);
          miniblock++) {
        skipping.startMiniblock(miniblock % skipping.miniblocks);
      }
      return values;
    }
  }
}
