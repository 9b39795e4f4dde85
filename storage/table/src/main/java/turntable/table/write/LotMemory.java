package turntable.table.write;

import turntable.kernel.vector.Batches;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.table.layer.Chunk;

/**
 * Charges for rows on their way into files. When the node is short of memory, files are smaller.
 */
final class LotMemory implements AutoCloseable {
  /**
   * Rows are added at most this much at a time, so that a file can end between large ones. Each
   * merge might otherwise make its pages larger than the last.
   */
  static final long MAX_PART_BYTES = 2 << 20;

  /** A lot may always grow to this size. */
  private static final long MIN_LOT_BYTES = 512 << 10;

  /** A lot being filled, one waiting, and two being copied and encoded. */
  private static final int LOTS_AT_ONCE = 6;

  private final Charge charge = MemoryAccount.ofHeap().open("the rows being written");

  boolean hasRoomFor(long lotBytes) {
    long more = LOTS_AT_ONCE * lotBytes - charge.bytes();
    return more <= 0 || charge.addOrSpill(more) || lotBytes < MIN_LOT_BYTES;
  }

  /** Adds rows to the run, and ends its file there unless there is room for more. */
  void add(RunWriter run, Chunk chunk) {
    long bytes = Batches.bytes(chunk.rows());
    if (bytes > MAX_PART_BYTES && chunk.size() > 1) {
      int half = chunk.size() / 2;
      add(run, chunk.slice(0, half));
      add(run, chunk.slice(half, chunk.size() - half));
      return;
    }
    run.add(chunk, bytes);
    if (!hasRoomFor(run.pendingBytes())) {
      giveUp(run);
    }
  }

  void giveUp(RunWriter run) {
    run.flush();
    charge.close();
  }

  /** It can be used again. */
  @Override
  public void close() {
    charge.close();
  }
}
