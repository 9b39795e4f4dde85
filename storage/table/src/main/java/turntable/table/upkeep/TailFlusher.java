package turntable.table.upkeep;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.catalog.api.Tails;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.memory.MemoryAccount;
import turntable.table.TableHistory;
import turntable.table.cache.FileStore;
import turntable.table.cache.ForeignStores;
import turntable.table.cache.SharedCache;
import turntable.table.format.Checkpoint;

/**
 * Keeps the catalog's tails short on quiet tables, and when many small tails add up. It decides
 * which to flush, and does the work itself only where the table's writer cannot. Compactions that
 * it starts run in the background.
 */
public final class TailFlusher implements AutoCloseable {
  /**
   * The tables' writers, which have their files cached and would otherwise have to fetch the new
   * ones.
   */
  public interface Writers {
    /** Blocks, and says whether the table's writer has flushed it. */
    boolean flush(TableHead table, long position);
  }

  /** A node that opens the table replays its tail, which at this size takes a few milliseconds. */
  public static final long TABLE_BYTES = 512 << 10;

  /** A third of what the catalog allows for all tails, which leaves room for bursts. */
  public static final long DEFAULT_TOTAL_BYTES = 64 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(TailFlusher.class);

  /** A tail of this size is flushed once its table has been redefined. */
  private static final long REDEFINED_BYTES = 16 << 10;

  private static final int TABLES_WATCHED = 256;
  private static final int TABLES_PER_ROUND = 4000;
  private static final int TABLES_AT_ONCE = 4;

  /** A flush is mostly round trips, so more run at once for each this many bytes of backlog. */
  private static final long BACKLOG_BYTES_PER_FLUSH = 128 << 10;

  private static final int MOST_TABLES_AT_ONCE = 512;

  /** Each takes this node's memory. */
  private static final int MOST_OWN_FLUSHES = 64;

  private static final long CACHE_BYTES = 32 << 20;

  private final TableHistory history;
  private final Upkeep upkeep;
  private final long totalBytes;
  private final Background compactions = new Background("compaction", 1, false);

  private final Semaphore ownPlaces = new Semaphore(MOST_OWN_FLUSHES);
  private final FlushMemory memory = new FlushMemory(MemoryAccount.ofHeap());
  private final Writers writers;

  /** The tables with the largest tails that were not due, as of the last round. */
  private Map<Long, TableHead> watched = Map.of();

  public TailFlusher(Catalog catalog, BlobStore blobs, long totalBytes) {
    this(catalog, blobs, totalBytes, (_, _) -> false);
  }

  public TailFlusher(Catalog catalog, BlobStore blobs, long totalBytes, Writers writers) {
    this.writers = writers;
    FileStore store =
        new FileStore(
            blobs,
            ForeignStores.NONE,
            new SharedCache(CACHE_BYTES),
            System::nanoTime,
            catalog::version);
    history = new TableHistory(catalog, store);
    upkeep = new Upkeep(history, store);
    this.totalBytes = totalBytes;
  }

  /**
   * Flushes the tails that are too long, and then the largest until the total is low enough.
   * Returns how many.
   */
  public int flushLargest() {
    Tails tails =
        Transport.await(history.catalog().largestTails(TABLES_PER_ROUND, TableHistory.deadline()));
    List<Long> due = new ArrayList<>();
    long left = tails.totalBytes();
    for (int i = 0;
        i < tails.tableIds().length && (left > totalBytes || tails.bytes()[i] >= TABLE_BYTES);
        i++) {
      due.add(tails.tableIds()[i]);
      left -= tails.bytes()[i];
    }
    due.addAll(redefinedAmong(tails, due.size()));
    long backlog = tails.totalBytes() - totalBytes;
    return flush(
        due, Math.clamp(backlog / BACKLOG_BYTES_PER_FLUSH, TABLES_AT_ONCE, MOST_TABLES_AT_ONCE));
  }

  /**
   * For reads of the past, the catalog keeps a table's whole tail with each definition that is
   * replaced. One that is altered again and again would push out the past of all others.
   */
  private List<Long> redefinedAmong(Tails tails, int first) {
    List<Long> large =
        IntStream.range(first, tails.tableIds().length)
            .takeWhile(i -> tails.bytes()[i] >= REDEFINED_BYTES)
            .limit(TABLES_WATCHED)
            .mapToObj(i -> tails.tableIds()[i])
            .toList();
    Map<Long, TableHead> before = watched;
    watched = large.isEmpty() ? Map.of() : readPoint(large).tables();
    return watched.values().stream()
        .filter(now -> before.getOrDefault(now.id(), now).definedAt() != now.definedAt())
        .map(TableHead::id)
        .sorted()
        .toList();
  }

  private ReadPoint readPoint(List<Long> tableIds) {
    long[] ids = tableIds.stream().mapToLong(id -> id).toArray();
    return Transport.await(history.catalog().readPoint(ids, TableHistory.deadline()));
  }

  /** One table's failure does not hold up the others, unless it is the whole store's. */
  public int flush(List<Long> tableIds) {
    return flush(tableIds, TABLES_AT_ONCE);
  }

  private int flush(List<Long> tableIds, int atOnce) {
    if (tableIds.isEmpty()) {
      return 0;
    }
    ReadPoint point = readPoint(tableIds);
    Semaphore places = new Semaphore(atOnce);
    AtomicInteger flushed = new AtomicInteger();
    Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long tableId : tableIds) {
        places.acquireUninterruptibly();
        // Files go to different nodes, so a few failures do not show that the store is down.
        if (failures.size() >= atOnce + flushed.get() || Thread.currentThread().isInterrupted()) {
          break;
        }
        threads.execute(() -> {
          try {
            TableHead head = point.tables().get(tableId);
            if (head != null
                && (writers.flush(head, point.position()) || flush(tableId, point.position()))) {
              flushed.incrementAndGet();
            }
          } catch (RuntimeException e) {
            failures.add(e);
          } finally {
            places.release();
          }
        });
      }
    }
    if (!failures.isEmpty() && flushed.get() == 0) {
      throw failures.remove();
    }
    if (!failures.isEmpty()) {
      LOG.warn("Could not flush {} tables: {}", failures.size(), failures.element().toString());
    }
    return flushed.get();
  }

  private boolean flush(long tableId, long position) {
    ownPlaces.acquireUninterruptibly();
    try {
      Optional<Checkpoint> flushed =
          history
              .findLog(tableId, Long.MAX_VALUE, position)
              .flatMap(size ->
                  memory.admit(
                      size, () -> history.findLog(tableId, 0, position).flatMap(upkeep::flush)));
      if (flushed.isPresent() && Upkeep.needsCompaction(flushed.get().runs())) {
        compactions.request(tableId, () -> upkeep.compact(tableId, position));
      }
      return flushed.isPresent();
    } catch (BlobException | SqlException e) {
      if (e instanceof BlobException blob && blob.reason() != BlobException.Reason.MISSING) {
        throw e;
      }
      LOG.warn("Could not flush table {}: {}", tableId, e.getMessage());
      return false;
    } finally {
      ownPlaces.release();
    }
  }

  /** A table that was emptied names its old files until it is flushed, lost ones too. */
  public static void tidy(Catalog catalog, BlobStore store, List<Long> tableIds) {
    try (TailFlusher flusher = new TailFlusher(catalog, store, DEFAULT_TOTAL_BYTES)) {
      flusher.flush(tableIds);
    }
  }

  @Override
  public void close() {
    compactions.close();
  }
}
