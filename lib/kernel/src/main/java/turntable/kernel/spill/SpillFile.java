package turntable.kernel.spill;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import turntable.kernel.ScratchDisk;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.sql.memory.WorkMemory;

/**
 * Batches appended to a scratch file, each after its length and checksum, and read back by
 * position.
 */
public final class SpillFile implements Run.Held {
  static final long PIECE_BYTES = 256 << 10;
  private static final long BYTES_BETWEEN_CHECKS = 16 << 20;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Run run;
  private final ScratchDisk disk;
  private final FileChannel channel;
  private long end;
  private long nextCheck;
  private int largestBatch;

  /** A batch, and where the next one starts. */
  public record Read(Batch batch, long next) {}

  public SpillFile(Run run) {
    this.run = run;
    disk = run.resources().disk();
    channel = disk.open();
    run.hold(this);
  }

  public long end() {
    return end;
  }

  /** Writes the rows as batches that take little memory to read back. */
  public void writeAll(RowStream rows) {
    rows.inPieces(PIECE_BYTES).forEach(piece -> write(piece.toBatch()));
  }

  /** The most bytes that any batch took to write. */
  public int largestBatch() {
    return largestBatch;
  }

  public void write(Batch batch) {
    WorkMemory.expectValue(Batches.bytes(batch));
    if (end >= nextCheck) {
      disk.requireRoom();
      nextCheck = end + BYTES_BETWEEN_CHECKS;
    }
    byte[] bytes = encode(batch);
    largestBatch = Math.max(largestBatch, bytes.length);
    long start = end;
    ByteBuffer frame =
        ByteBuffer.allocate(HEADER_BYTES + bytes.length)
            .putInt(bytes.length)
            .putInt(checksum(start, ByteBuffer.wrap(bytes)))
            .put(bytes)
            .flip();
    end =
        disk.use(() -> {
          while (frame.hasRemaining()) {
            channel.write(frame, start + frame.position());
          }
          return start + frame.position();
        });
  }

  private static byte[] encode(Batch batch) {
    try {
      return BatchBytes.encode(batch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Read read(long position) {
    run.environment().checkCancelled();
    ByteBuffer bytes = disk.use(() -> readChecked(position));
    return new Read(BatchBytes.decode(bytes), position + HEADER_BYTES + bytes.capacity());
  }

  private ByteBuffer readChecked(long position) throws IOException {
    ByteBuffer header = read(position, HEADER_BYTES);
    int length = header.getInt();
    if (length > 0 && length <= largestBatch) {
      ByteBuffer bytes = read(position + HEADER_BYTES, length);
      if (header.getInt() == checksum(position, bytes.duplicate())) {
        return bytes;
      }
    }
    throw new IOException("the file is damaged");
  }

  /** A sound batch from another place, or another file, fails it too. */
  private int checksum(long position, ByteBuffer bytes) {
    CRC32C sum = new CRC32C();
    sum.update(bytes);
    return (int) sum.getValue() ^ Long.hashCode(position) ^ System.identityHashCode(this);
  }

  /** The batches between two positions. */
  public RowStream stream(long from, long to) {
    return new RowStream() {
      private long position = from;

      @Override
      public @Nullable Rows next() {
        if (position == to) {
          return null;
        }
        Read read = read(position);
        position = read.next;
        return Rows.of(read.batch);
      }
    };
  }

  /** Every batch, after which the file is deleted. */
  public RowStream drain() {
    return stream(0, end).then(this::delete);
  }

  public void delete() {
    run.free(this);
  }

  @Override
  public void free() {
    disk.close(channel);
  }

  private ByteBuffer read(long position, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position()) < 0) {
        throw new IOException("the file is too short");
      }
    }
    return buffer.flip();
  }
}
