package turntable.metadata;

import java.util.concurrent.atomic.AtomicLong;
import turntable.catalog.api.Catalog;
import turntable.net.Deadline;
import turntable.sql.memory.Overdue;
import turntable.sql.schema.ObjectIds;

/** Hands out the values of a catalog counter, which it takes in blocks. No value comes twice. */
public final class Numbers {
  /** Below this, ids belong to system objects, as in PostgreSQL. Stored entries start here. */
  public static final long FIRST_STORED_ID = ObjectIds.FIRST_STORED;

  /** Small enough that a 32-bit range outlasts millions of restarts. */
  private static final int BLOCK = 256;

  private final Catalog catalog;
  private final long counter;
  private final CatalogTurns turns = new CatalogTurns();
  private long next;
  private long end;
  private final AtomicLong highest = new AtomicLong();

  private Numbers(Catalog catalog, long counter) {
    this.catalog = catalog;
    this.counter = counter;
  }

  /** Ids for entries, which double as PostgreSQL's object ids. */
  public static Numbers entryIds(Catalog catalog) {
    return new Numbers(catalog, 1);
  }

  public static Numbers sessionIds(Catalog catalog) {
    return new Numbers(catalog, 2);
  }

  public long next(Deadline deadline) {
    return turns.take(deadline, () -> draw(deadline));
  }

  private long draw(Deadline deadline) {
    if (next == end || next <= highest.get()) {
      next = FIRST_STORED_ID + Overdue.await(catalog.reserve(counter, BLOCK, deadline));
      end = next + BLOCK;
    }
    riseAbove(next);
    return next++;
  }

  /** Every later value is above this. */
  public long highest() {
    return highest.get();
  }

  /** For a value that another node has handed out. */
  public void riseAbove(long value) {
    highest.accumulateAndGet(value, Math::max);
  }
}
