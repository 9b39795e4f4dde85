package turntable.kernel.spill;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;
import turntable.kernel.ScratchDisk;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.sql.memory.WorkMemory;

/** Batches appended to a scratch file, and read back by position. */
public final class SpillFile implements Run.Held {
  static final long PIECE_BYTES = 256 << 10;
  private static final long BYTES_BETWEEN_CHECKS = 16 << 20;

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
    ByteBuffer frame =
        ByteBuffer.allocate(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes).flip();
    long start = end;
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
    ByteBuffer bytes =
        disk.use(() -> read(position + Integer.BYTES, read(position, Integer.BYTES).getInt()));
    return new Read(BatchBytes.decode(bytes), position + Integer.BYTES + bytes.capacity());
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
