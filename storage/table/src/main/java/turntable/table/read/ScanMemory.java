package turntable.table.read;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;
import turntable.table.cache.SharedCache;
import turntable.table.cache.Weighed;
import turntable.table.format.Schema;

/**
 * Charges the pages of one stream of a scan to its statement, on top of those of its other streams.
 * It notes when they are large, so that later scans of those columns have fewer streams.
 */
final class ScanMemory implements Host {
  /** The statement is told of steps this large, and not of every page. */
  private static final long STEP_BYTES = 128 << 10;

  /** This much is kept for the next page. */
  private static final long SPARE_BYTES = 4 << 20;

  private static final long NOTED_BYTES = 2 << 20;

  private record Key(long tableId, List<Schema.Field> fields) {
    Key(long tableId, Projection projection) {
      this(tableId, List.of(projection.columns()));
    }
  }

  private record Widest(long bytes) implements Weighed {
    @Override
    public long weight() {
      return 300;
    }
  }

  private final SharedCache cache;
  private final long tableId;
  private final Projection projection;
  private final int streams;
  private @Nullable WorkMemory statement;
  private long held;
  private long charged;

  ScanMemory(SharedCache cache, long tableId, Projection projection, int streams) {
    this.cache = cache;
    this.tableId = tableId;
    this.projection = projection;
    this.streams = streams;
  }

  /** How many streams of a scan have room side by side, as far as this node knows. */
  static int streamsWithRoom(SharedCache cache, long tableId, Projection projection, int wanted) {
    Widest known = cache.peek(new Key(tableId, projection), Widest.class);
    return known == null
        ? wanted
        : Math.clamp(MemoryAccount.ofHeap().largestCharge() / 2 / known.bytes, 1, wanted);
  }

  @Override
  public void reserve(long bytes) {
    long due = held + bytes - ScanHost.FREE_BYTES;
    if (due > charged || (charged > 0 && due < charged - SPARE_BYTES)) {
      charge(Math.max(0, Math.ceilDiv(due, STEP_BYTES) * STEP_BYTES));
    }
    held += bytes;
  }

  private void charge(long bytes) {
    if (bytes > Math.max(charged, NOTED_BYTES)) {
      note(bytes);
    }
    WorkMemory memory = statement != null ? statement : WorkMemory.current();
    statement = memory;
    try {
      if (memory == null) {
        WorkMemory.expect(bytes);
      } else {
        memory.holdPages(this, bytes);
      }
    } catch (SqlException e) {
      throw e.state() == SqlState.OUT_OF_MEMORY
              && streamsWithRoom(cache, tableId, projection, streams) < streams
          ? MemoryAccount.ofHeap().open("a scan of large rows").busy()
          : e;
    }
    charged = bytes;
  }

  private void note(long bytes) {
    Key key = new Key(tableId, projection);
    Widest known = cache.peek(key, Widest.class);
    if (known == null || known.bytes < bytes) {
      cache.put(key, new Widest(bytes));
    }
  }

  @Override
  public void checkCancelled() {
    Effort.pause();
  }

  /** Its cursors are garbage. It can be used for others. */
  void release() {
    if (statement != null) {
      statement.holdPages(this, 0);
    }
    statement = null;
    held = 0;
    charged = 0;
  }
}
