package turntable.lake.source;

import java.io.IOException;
import java.io.InputStream;
import turntable.parquet.Host;

/** JSON that reserves, as it is read, the memory that parsing it will take. */
public final class ChargedJson extends InputStream {
  /** Iceberg's library makes a tree of the whole text, and then its own objects. */
  private static final long GROWTH = 4;

  /** About a thousand snapshots. Ordinary tables must not wait for large ones. */
  private static final long FREE_BYTES = 1 << 20;

  private final InputStream text;
  private final Host host;
  private long count;

  public ChargedJson(InputStream text, Host host) {
    this.text = text;
    this.host = host;
  }

  @Override
  public int read() throws IOException {
    int next = text.read();
    charge(next < 0 ? 0 : 1);
    return next;
  }

  @Override
  public int read(byte[] into, int start, int length) throws IOException {
    int read = text.read(into, start, length);
    charge(Math.max(0, read));
    return read;
  }

  private void charge(int bytes) {
    count += bytes;
    host.reserve(GROWTH * Math.clamp(count - FREE_BYTES, 0, bytes));
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
