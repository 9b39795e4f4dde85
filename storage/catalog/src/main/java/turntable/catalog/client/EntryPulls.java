package turntable.catalog.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.net.Deadline;

/**
 * After a change of definitions every proxy asks for the same updates, or the same pages of them.
 * One request serves them all.
 */
final class EntryPulls {
  /** An answer is at most a page, so these take up to 64 MB. */
  private static final int MAX_SHARED = 256;

  private static final Duration KEPT = Duration.ofSeconds(1);

  private final LeaderLink link;

  /** Guarded by this. */
  private final Map<Request, CompletableFuture<Reply>> shared = new HashMap<>();

  EntryPulls(LeaderLink link) {
    this.link = link;
  }

  /** An earlier answer to the very same request is as good as a new one. */
  CompletableFuture<Reply> pull(Request request, Deadline deadline) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    synchronized (this) {
      CompletableFuture<Reply> earlier = shared.get(request);
      if (earlier != null) {
        return earlier;
      }
      if (shared.size() < MAX_SHARED) {
        shared.put(request, reply);
      }
    }
    var _ =
        link.ask(request, deadline)
            .whenComplete((answer, failure) -> {
              link.scheduler()
                  .schedule(
                      () -> forget(request, reply),
                      answer instanceof Reply.Updates ? KEPT : Duration.ZERO);
              reply.complete(failure == null ? answer : new Reply.Unavailable());
            });
    return reply;
  }

  private synchronized void forget(Request request, CompletableFuture<Reply> reply) {
    shared.remove(request, reply);
  }
}
