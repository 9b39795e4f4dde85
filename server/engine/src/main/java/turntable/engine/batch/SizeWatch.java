package turntable.engine.batch;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import turntable.kernel.DataSource;
import turntable.kernel.IndexOffer;
import turntable.kernel.OrderedRows;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.sql.type.Environment;
import turntable.sql.type.SequenceRef;
import turntable.table.Snapshot;

/**
 * Adds up the sizes of the scans that a running query keeps reading, and stops it once they reach a
 * limit. So seeks, and scans that a LIMIT ends, count for nothing. Safe for several threads.
 */
final class SizeWatch {
  /** Sizing a scan reads manifests, so it waits until the scan has given this many rows. */
  private static final long ROWS_BEFORE_SIZING = 8_192;

  static final class OutgrownException extends RuntimeException {
    OutgrownException() {
      super(null, null, false, false);
    }
  }

  private final long limit;
  private final AtomicLong total = new AtomicLong();
  private final Set<Scan> unsized = ConcurrentHashMap.newKeySet();
  private volatile boolean ended;

  SizeWatch(long limit) {
    this.limit = limit;
  }

  DataSource over(DataSource rows) {
    return !ended && rows instanceof Snapshot table ? new Watched(table) : rows;
  }

  /** A query that has drawn from a sequence must not run again. */
  Environment over(Environment environment) {
    return new Environment.Forwarding() {
      @Override
      public Environment base() {
        return environment;
      }

      @Override
      public SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
        end();
        return environment.takeFromSequence(sequence, count);
      }
    };
  }

  /** For a query that will read to the end whatever it has opened. */
  void sizeOpenScans() {
    unsized.forEach(Scan::size);
  }

  /** Lets the query run on, whatever it reads. */
  void end() {
    ended = true;
    unsized.clear();
  }

  private final class Watched implements DataSource {
    private final Snapshot table;

    Watched(Snapshot table) {
      this.table = table;
    }

    @Override
    public long estimatedRows() {
      return table.estimatedRows();
    }

    @Override
    public double distinctValues(int field) {
      return table.distinctValues(field);
    }

    @Override
    public IndexOffer indexes() {
      return table.indexes();
    }

    @Override
    public @Nullable OrderedRows scanInOrder(
        int[] fields, List<Restriction> restrictions, OrderedRows.Wanted wanted) {
      return table.scanInOrder(fields, restrictions, wanted);
    }

    @Override
    public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
      List<BatchStream> streams = table.scan(fields, restrictions, maxStreams);
      if (ended) {
        return streams;
      }
      Scan scan = new Scan(table, restrictions, streams.size());
      unsized.add(scan);
      return streams.stream().map(scan::counting).toList();
    }
  }

  private final class Scan {
    private final Snapshot table;
    private final List<Restriction> restrictions;
    private final AtomicLong given = new AtomicLong();
    private final AtomicInteger unfinished;

    Scan(Snapshot table, List<Restriction> restrictions, int streams) {
      this.table = table;
      this.restrictions = restrictions;
      unfinished = new AtomicInteger(streams);
    }

    void size() {
      if (unsized.remove(this)
          && total.addAndGet(table.rowsToScan(restrictions, limit)) >= limit
          && !ended) {
        throw new OutgrownException();
      }
    }

    BatchStream counting(BatchStream stream) {
      return new BatchStream() {
        private boolean finished;

        @Override
        public @Nullable Batch next() {
          Batch batch = stream.next();
          if (batch == null) {
            finish();
          } else if (given.addAndGet(batch.size()) >= Math.min(limit, ROWS_BEFORE_SIZING)) {
            size();
          }
          return batch;
        }

        private void finish() {
          if (!finished && unfinished.decrementAndGet() == 0) {
            unsized.remove(Scan.this);
          }
          finished = true;
        }

        @Override
        public void close() {
          finish();
          stream.close();
        }
      };
    }
  }
}
