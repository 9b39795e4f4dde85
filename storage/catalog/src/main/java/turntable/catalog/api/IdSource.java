package turntable.catalog.api;

import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/**
 * Positive numbers that no other node, and no restart, ever repeats. Only the first call, and one
 * in a billion after it, waits for the catalog; it throws RpcException if the catalog does not
 * answer.
 */
public final class IdSource {
  private static final long COUNTER = 0;
  private static final long BLOCK = 1L << 30;

  private final Catalog catalog;
  private long next;
  private long end;

  /** The start of its block. Read without the monitor, which a wait for the catalog may hold. */
  private volatile long floor;

  public IdSource(Catalog catalog) {
    this.catalog = catalog;
  }

  public long next() {
    return range(1);
  }

  /** The first of {@code count} consecutive ids. */
  public long range(long count) {
    if (count < 0) {
      throw new IllegalArgumentException("a range of " + count + " ids");
    }
    return take(count, Deadline.after(TimeLimits.STATEMENT));
  }

  private synchronized long take(long count, Deadline deadline) {
    if (end - next < count) {
      long size = Math.max(BLOCK, count);
      use(Transport.await(catalog.reserve(COUNTER, size, deadline)), size);
    }
    next += count;
    return next - count;
  }

  private synchronized void use(long reserved, long size) {
    if (reserved >= floor) {
      floor = next = reserved + 1;
      end = next + size;
    }
  }

  /** Of two sources, the one with the higher floor gives higher ids. Zero before the first id. */
  public long floor() {
    return floor;
  }

  /** Goes on above every id that any source has given. Throws if the catalog does not answer. */
  public void renew(Deadline deadline) {
    use(Transport.await(catalog.reserve(COUNTER, BLOCK, deadline)), BLOCK);
  }
}
