package turntable.proxy.statistics;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.result.Result;

/** The runs of one text by one role. Safe for several threads. */
public final class Line {
  private static final int FROM_CACHE = Engine.values().length;

  /** Stands for the names of its tables. */
  final long tables;

  private final String text;

  /** By engine, and then for the result cache. Most lines need only one. */
  private final AtomicReferenceArray<@Nullable Counter> counters =
      new AtomicReferenceArray<>(FROM_CACHE + 1);

  private volatile @Nullable Line heir;

  Line(long tables, String text) {
    this.tables = tables;
    this.text = text;
  }

  /** Counts the run when its result is closed. Waits for the client are left out of its time. */
  public Result timed(Result result, long startNanos) {
    return new Result() {
      private long nanos = System.nanoTime() - startNanos;
      private boolean closed;

      @Override
      public @Nullable Chunk next() {
        if (result instanceof HeldResult) {
          return result.next();
        }
        long asked = System.nanoTime();
        Chunk chunk = result.next();
        nanos += System.nanoTime() - asked;
        return chunk;
      }

      @Override
      public long count() {
        return result.count();
      }

      @Override
      public Engine engine() {
        return result.engine();
      }

      @Override
      public void close() {
        if (!closed) {
          closed = true;
          ran(result.engine(), nanos, result.count());
        }
        result.close();
      }
    };
  }

  public void ran(Engine engine, long nanos, long rows) {
    add(engine.ordinal(), nanos, rows);
  }

  public void answeredFromCache(long rows) {
    add(FROM_CACHE, 0, rows);
  }

  /** Runs that are still under way will count there. */
  void passOnTo(Line other) {
    heir = other;
  }

  private void add(int place, long nanos, long rows) {
    Line other = heir;
    if (other != null) {
      other.add(place, nanos, rows);
      return;
    }
    if (counters.get(place) == null) {
      counters.compareAndSet(place, null, new Counter());
    }
    requireNonNull(counters.get(place)).add(nanos / 1_000, rows);
  }

  Usage read(Family.Key key, boolean manyTables) {
    return new Usage(
        key.role(),
        key.database(),
        // So that it is never added up with a client's.
        key.bySubscription() ? ~key.shape() : key.shape(),
        manyTables,
        key.bySubscription() ? text + " /* by a subscription */" : text,
        timings(Engine.A.ordinal()),
        timings(Engine.B.ordinal()),
        timings(FROM_CACHE));
  }

  private Timings timings(int place) {
    Counter counter = counters.get(place);
    return counter == null ? Timings.NONE : counter.read();
  }
}
