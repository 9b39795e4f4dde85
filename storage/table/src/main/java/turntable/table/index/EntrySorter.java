package turntable.table.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batches;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.table.cache.FileStore;
import turntable.table.format.Segment;

/**
 * Sorts any number of entries into index files, a lot at a time. While each lot follows the last
 * they go straight into one sequence of files. Otherwise the sequences are merged at the end, and
 * clean-up takes them.
 */
final class EntrySorter implements AutoCloseable {
  private static final long MAX_LOT_BYTES = 32 << 20;

  /** A lot may always grow to this size, and asks for memory in such steps. */
  private static final long STEP_BYTES = 1 << 20;

  /** A lot's arrays grow by doubling. */
  private static final int GROWTH = 2;

  private static final int MIN_MERGE_WIDTH = 8;
  private static final int MAX_MERGE_WIDTH = 256;
  private static final long BYTES_PER_MERGED =
      (long) StoredEntries.MAX_PAGES_AT_ONCE * EntryPage.FULL_BYTES;

  private final FileStore store;
  private final Supplier<IndexWriter> writers;
  private final LongConsumer written;
  private final Charge memory = MemoryAccount.ofHeap().open("the index being built");
  private final Deque<Segment> sequences = new ArrayDeque<>();
  private EntryLot lot = new EntryLot();
  private IndexWriter writer;
  private long room = STEP_BYTES;

  /** {@code written} is told of progress, as counts of entries that have found their last place. */
  EntrySorter(FileStore store, Supplier<IndexWriter> writers, LongConsumer written) {
    this.store = store;
    this.writers = writers;
    this.written = written;
    writer = writers.get();
  }

  void add(EntryBytes entry) {
    lot.add(entry);
    if (lot.bytes() >= room) {
      if (room < MAX_LOT_BYTES && memory.addOrSpill(GROWTH * STEP_BYTES)) {
        room += STEP_BYTES;
      } else {
        spill();
      }
    }
  }

  /** Adds entries that are stored in order already. */
  void add(Segment sequence) {
    sequences.add(sequence);
  }

  private void spill() {
    EntryCursor sorted = lot.sorted();
    byte[] entry = sorted.next();
    if (entry != null && !writer.accepts(entry)) {
      endSequence();
    }
    for (; entry != null; entry = sorted.next()) {
      writer.add(entry);
    }
    lot.clear();
  }

  private void endSequence() {
    Stream.ofNullable(writer.finish()).forEach(sequences::add);
    writer = writers.get();
  }

  /** The root; null if there were no entries. */
  @Nullable Segment finish() {
    spill();
    endSequence();
    lot = new EntryLot();
    while (sequences.size() > 1) {
      memory.close();
      List<EntryCursor> cursors = new ArrayList<>();
      while (!sequences.isEmpty()
          && cursors.size() < MAX_MERGE_WIDTH
          && (memory.addOrSpill(BYTES_PER_MERGED) || cursors.size() < MIN_MERGE_WIDTH)) {
        cursors.add(
            new StoredEntries(store, sequences.remove(), false).read(EntryRange.ALL, false));
      }
      EntryCursor merged = EntryCursor.merge(cursors, false);
      int count = 0;
      for (byte[] entry = merged.next(); entry != null; entry = merged.next()) {
        writer.add(entry);
        if (++count % Batches.ROWS == 0) {
          written.accept(sequences.isEmpty() ? Batches.ROWS : 0);
        }
      }
      endSequence();
    }
    return sequences.poll();
  }

  @Override
  public void close() {
    memory.close();
  }
}
