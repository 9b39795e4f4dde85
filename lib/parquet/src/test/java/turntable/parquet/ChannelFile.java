package turntable.parquet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** A local file, which the test keeps open. */
record ChannelFile(FileChannel channel, long size) implements RangedFile {
  @Override
  public void read(long position, byte[] into, int start, int length) {
    try {
      if (channel.read(ByteBuffer.wrap(into, start, length), position) < length) {
        throw new IOException("the read was short");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
