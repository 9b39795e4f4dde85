package turntable.parquet.page;

import java.nio.ByteBuffer;
import java.util.Objects;

/** DELTA_BINARY_PACKED: blocks of differences, cut into miniblocks that each have a width. */
public final class Deltas implements ValueDecoder {
  private final ByteBuffer in;
  private final boolean narrow;
  private final int miniblocks;
  private final int perMiniblock;
  private int left;
  private boolean started;
  private long value;
  private long leastDelta;
  private int widthsAt;
  private int nextMiniblock;
  private int leftInMiniblock;
  private int width;
  private long nextBit;

  /** The differences of {@code narrow} numbers wrap at 32 bits. */
  public Deltas(ByteBuffer in, boolean narrow) {
    this.in = in;
    this.narrow = narrow;
    int perBlock = Math.toIntExact(Packed.unsigned(in));
    miniblocks = Math.toIntExact(Packed.unsigned(in));
    perMiniblock = perBlock / miniblocks;
    left = Math.toIntExact(Packed.unsigned(in));
    value = Packed.signed(in);
    if (miniblocks < 1 || perMiniblock < 1 || left < 0) {
      throw Damage.of("a page's deltas have a wrong header");
    }
  }

  /** Decodes the lengths at the buffer's position, and moves it past them. */
  static Deltas lengthsBefore(ByteBuffer rest) {
    Deltas lengths = new Deltas(rest.duplicate(), true);
    Deltas skipping = new Deltas(rest, true);
    for (long deltas = skipping.left - 1L; deltas > 0; deltas -= skipping.perMiniblock) {
      skipping.startMiniblock();
    }
    return lengths;
  }

  @Override
  public void read(long[] into, int count) {
    left -= Objects.checkIndex(count, left + 1);
    int done = 0;
    if (!started && count > 0) {
      started = true;
      into[done++] = value;
    }
    while (done < count) {
      if (leftInMiniblock == 0) {
        startMiniblock();
      }
      int part = Math.min(leftInMiniblock, count - done);
      Packed.unpack(in, nextBit, width, into, done, part);
      addUp(into, done, done + part);
      nextBit += (long) part * width;
      leftInMiniblock -= part;
      done += part;
    }
    for (int i = 0; narrow && i < count; i++) {
      into[i] = (int) into[i];
    }
  }

  private void addUp(long[] deltas, int start, int end) {
    long sum = value;
    long least = leastDelta;
    for (int i = start; i < end; i++) {
      sum += least + deltas[i];
      deltas[i] = sum;
    }
    value = sum;
  }

  private void startMiniblock() {
    if (nextMiniblock == 0) {
      leastDelta = Packed.signed(in);
      widthsAt = Packed.skip(in, miniblocks);
    }
    width = Objects.checkIndex(in.get(widthsAt + nextMiniblock), Long.SIZE + 1);
    nextMiniblock = nextMiniblock + 1 == miniblocks ? 0 : nextMiniblock + 1;
    leftInMiniblock = perMiniblock;
    long bytes = Math.min(in.remaining(), (long) perMiniblock * width / Byte.SIZE);
    nextBit = (long) Packed.skip(in, bytes) * Byte.SIZE;
  }
}
