package turntable.catalog.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import turntable.catalog.protocol.AppliedBatch;
import turntable.catalog.protocol.Reply;

/**
 * The commands that a member applied last, for a continuous backup to fetch. Raft's own log will
 * not do: a snapshot cuts it at any moment, and it has neither positions nor outcomes.
 */
public final class RecentBatches {
  /** A minute or two of thousands of commits a second, which outlasts a change of controller. */
  private static final long KEPT_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 8, 512 << 20);

  /** A reply ends with the batch that takes it past this. */
  private static final long REPLY_BYTES = 4 << 20;

  private static final long OVERHEAD_BYTES = 96;

  private final long keptBytes;
  private final Deque<AppliedBatch> kept = new ArrayDeque<>();
  private long bytes;
  private long end;

  RecentBatches() {
    this(KEPT_BYTES);
  }

  RecentBatches(long keptBytes) {
    this.keptBytes = keptBytes;
  }

  synchronized void add(AppliedBatch batch) {
    kept.add(batch);
    end = batch.last();
    bytes += bytesOf(batch);
    while (bytes > keptBytes && kept.size() > 1) {
      bytes -= bytesOf(kept.removeFirst());
    }
  }

  /** The state has reached this position by commands that are not kept. */
  synchronized void skipTo(long position) {
    kept.clear();
    bytes = 0;
    end = position;
  }

  synchronized boolean isEmpty() {
    return kept.isEmpty();
  }

  /** The first batches that have a command after one position, and up to another. */
  public Reply between(long after, long through, long nowMillis) {
    List<AppliedBatch> newestFirst;
    synchronized (this) {
      if (end < through) {
        return new Reply.Unavailable();
      }
      if (after < (kept.isEmpty() ? end : kept.getFirst().after())) {
        return new Reply.Batches(true, List.of(), nowMillis);
      }
      newestFirst = kept.reversed().stream().takeWhile(each -> each.last() > after).toList();
    }
    List<AppliedBatch> batches = new ArrayList<>();
    long size = 0;
    for (AppliedBatch each : newestFirst.reversed()) {
      if (size >= REPLY_BYTES || each.after() >= through) {
        break;
      }
      batches.add(each);
      size += bytesOf(each);
    }
    return new Reply.Batches(false, batches, nowMillis);
  }

  private static long bytesOf(AppliedBatch batch) {
    return OVERHEAD_BYTES + batch.encoded().length + (long) Integer.BYTES * batch.inVain().length;
  }
}
