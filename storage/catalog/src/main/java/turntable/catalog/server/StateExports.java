package turntable.catalog.server;

import java.time.Duration;
import java.util.List;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Reply;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.StateChunk;

/**
 * Hands out a copy of the state chunk by chunk. A position names one state, so it also names the
 * copy.
 */
final class StateExports {
  /** A copy keeps flushed tails on the heap, so it goes soon after its reader does. */
  private static final Duration MAX_IDLE = Duration.ofSeconds(20);

  private final Scheduler scheduler;
  private List<StateChunk> chunks = List.of();
  private long position;
  private long requests;

  StateExports(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** There is one copy at a time, and a new reader shares it if it is recent enough. */
  synchronized Reply begin(CatalogState state, long minPosition) {
    if (chunks.isEmpty() || position < minPosition) {
      chunks = state.snapshot();
      position = ((StateChunk.Header) chunks.getFirst()).position();
    }
    return chunk(position, 0);
  }

  synchronized Reply chunk(long wanted, int index) {
    long request = ++requests;
    scheduler.schedule(() -> dropIfLast(request), MAX_IDLE);
    return wanted == position && index >= 0 && index < chunks.size()
        ? new Reply.Exported(chunks.size(), chunks.get(index))
        : new Reply.Exported(0, null);
  }

  private synchronized void dropIfLast(long request) {
    if (request == requests) {
      chunks = List.of();
    }
  }
}
