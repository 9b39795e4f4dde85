package turntable.engine.write.bulk;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;

/** Cuts a write's proposals into chunks of whole batches. It never reads ahead. */
final class Chunks {
  private final Iterator<Batch> first;
  private final BatchStream rest;
  private boolean ended;

  Chunks(List<Batch> first, BatchStream rest) {
    this.first = first.iterator();
    this.rest = rest;
  }

  /** Takes batches until they reach one of the limits. The last chunk may be empty. */
  List<Batch> next(long rows, long bytes) {
    List<Batch> chunk = new ArrayList<>();
    while (rows > 0 && bytes > 0) {
      Batch batch = first.hasNext() ? first.next() : rest.next();
      if (batch == null) {
        ended = true;
        break;
      }
      chunk.add(batch);
      rows -= batch.size();
      bytes -= Batches.bytes(batch);
    }
    return chunk;
  }

  boolean haveEnded() {
    return ended;
  }

  static long bytes(List<Batch> chunk) {
    return chunk.stream().mapToLong(Batches::bytes).sum();
  }
}
