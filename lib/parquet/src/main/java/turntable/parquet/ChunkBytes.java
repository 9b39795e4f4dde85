package turntable.parquet;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import turntable.parquet.page.Damage;
import turntable.parquet.page.Packed;

/** A window that moves through one column chunk, so that small reads share a request. */
final class ChunkBytes extends InputStream {
  /** Enough for most page headers. */
  private static final int LEAST_BYTES = 256;

  private final RangedFile file;
  private final int aheadBytes;
  private final Holding memory;
  private byte[] window = {};
  private long windowAt;
  private long position;
  private long wantedEnd;

  ChunkBytes(RangedFile file, int aheadBytes, Host host) {
    this.file = file;
    this.aheadBytes = aheadBytes;
    memory = new Holding(host);
  }

  long position() {
    return position;
  }

  void moveTo(long next) {
    position = Objects.checkIndex(next, file.size() + 1);
  }

  /** Reading ahead stops here. It is no limit, since some writers give a chunk's size wrongly. */
  void expectEnd(long end) {
    wantedEnd = end;
  }

  /** Makes room for the first bytes, and returns the read, which any thread may do. */
  Runnable prefetch() {
    return refill(0);
  }

  /** The next bytes, which later reads leave alone. */
  ByteBuffer take(int length) {
    if (position < windowAt || position + length > windowAt + window.length) {
      refill(length).run();
    }
    position += length;
    return Packed.wrap(window, (int) (position - length - windowAt), length);
  }

  private Runnable refill(int needed) {
    if (needed > file.size() - position) {
      throw Damage.of("a page runs past its end");
    }
    long wanted = wantedEnd > position ? wantedEnd - position : LEAST_BYTES;
    long ahead = Math.min(Math.max(aheadBytes, (long) needed + LEAST_BYTES), wanted);
    int length = Math.toIntExact(Math.clamp(ahead, needed, file.size() - position));
    memory.resize(length);
    byte[] next = new byte[length];
    long offset = position - windowAt;
    int kept = offset < 0 ? 0 : Math.clamp(window.length - offset, 0, length);
    System.arraycopy(window, kept == 0 ? 0 : (int) offset, next, 0, kept);
    window = next;
    windowAt = position;
    long from = position + kept;
    return kept == length ? () -> {} : () -> file.read(from, next, kept, length - kept);
  }

  @Override
  public int read() {
    return take(1).get() & 0xff;
  }

  @Override
  public int read(byte[] into, int start, int length) {
    take(length).get(into, start, length);
    return length;
  }
}
