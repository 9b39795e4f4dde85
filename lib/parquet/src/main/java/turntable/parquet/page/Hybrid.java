package turntable.parquet.page;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/** The encoding RLE: repeated numbers and bit-packed groups of eight, by turns. */
public final class Hybrid implements ValueDecoder {
  private final ByteBuffer in;
  private final int width;
  private long leftInRun;
  private boolean packed;
  private long repeated;
  private long nextBit;

  public Hybrid(ByteBuffer in, int width) {
    this.in = in;
    this.width = Objects.checkIndex(width, Integer.SIZE + 1);
  }

  @Override
  public void read(long[] into, int count) {
    for (int done = 0; done < count; ) {
      findRun();
      int part = (int) Math.min(leftInRun, count - done);
      if (packed) {
        Packed.unpack(in, nextBit, width, into, done, part);
        nextBit += (long) part * width;
      } else {
        Arrays.fill(into, done, done + part, repeated);
      }
      leftInRun -= part;
      done += part;
    }
  }

  /** Moves past the next numbers only if they are one run of this value. */
  boolean skipsRunOf(long value, int count) {
    findRun();
    boolean all = !packed && repeated == value && leftInRun >= count;
    leftInRun -= all ? count : 0;
    return all;
  }

  private void findRun() {
    while (leftInRun == 0) {
      long header = Packed.unsigned(in);
      long count = Math.toIntExact(header >>> 1);
      packed = (header & 1) == 1;
      if (packed) {
        leftInRun = count * Byte.SIZE;
        // Some writers leave out the padding of the last group.
        nextBit = (long) Packed.skip(in, Math.min(in.remaining(), count * width)) * Byte.SIZE;
      } else {
        leftInRun = count;
        repeated = 0;
        for (int shift = 0; shift < width; shift += Byte.SIZE) {
          repeated |= (in.get() & 0xffL) << shift;
        }
      }
    }
  }
}
