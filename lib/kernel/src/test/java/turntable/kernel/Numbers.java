package turntable.kernel;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.type.SqlType;

/**
 * A table (id, digit) whose key counts up from zero. It makes its rows on demand, and records what
 * it is asked for.
 */
final class Numbers implements DataSource {
  private static final int BATCH_ROWS = 1000;

  final long size;
  final AtomicLong rowsRead = new AtomicLong();
  final AtomicInteger openStreams = new AtomicInteger();
  final Set<Thread> readers = ConcurrentHashMap.newKeySet();
  final List<List<Restriction>> requests = new CopyOnWriteArrayList<>();

  Numbers(long size) {
    this.size = size;
  }

  @Override
  public long estimatedRows() {
    return size;
  }

  @Override
  public double distinctValues(int field) {
    return field == 1 ? 10 : size;
  }

  @Override
  public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
    requests.add(restrictions);
    Restriction onKey =
        restrictions.stream()
            .filter(it -> it.field() == 0)
            .findFirst()
            .orElse(new Restriction.Range(0, null, false, null, false));
    return switch (onKey) {
      case Restriction.OneOf listed ->
          List.of(
              stream(
                  fields,
                  listed.values().stream().mapToLong(Long.class::cast).filter(id -> id < size)));
      case Restriction.Range range -> {
        long from = range.low() instanceof Long low ? low : 0;
        long to = range.high() instanceof Long high ? Math.min(size, high + 1) : size;
        long share = Math.max(BATCH_ROWS, Math.ceilDiv(to - from, maxStreams));
        yield LongStream.iterate(from, start -> start < to, start -> start + share)
            .mapToObj(start -> stream(fields, LongStream.range(start, Math.min(to, start + share))))
            .toList();
      }
    };
  }

  private BatchStream stream(int[] fields, LongStream ids) {
    Iterator<Long> rest = ids.iterator();
    return new BatchStream() {
      private boolean open;

      @Override
      public Batch next() {
        if (!open) {
          open = true;
          openStreams.incrementAndGet();
        }
        readers.add(Thread.currentThread());
        List<Object[]> rows = new ArrayList<>();
        while (rows.size() < BATCH_ROWS && rest.hasNext()) {
          long id = rest.next();
          rows.add(new Object[] {id, id % 10, id, 0L});
        }
        rowsRead.addAndGet(rows.size());
        return rows.isEmpty()
            ? null
            : Batches.select(Batches.of(Collections.nCopies(4, SqlType.INT8), rows), fields);
      }

      @Override
      public void close() {
        openStreams.decrementAndGet();
      }
    };
  }
}
