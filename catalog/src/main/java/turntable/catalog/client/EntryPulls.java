package turntable.catalog.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.net.Deadline;

/**
 * After a change of definitions every proxy asks for the same updates. One request serves them all.
 */
final class EntryPulls {
  /** An answer may be every entry there is, so few are kept, and briefly. */
  private static final int MAX_SHARED = 16;

  private static final Duration KEPT = Duration.ofSeconds(1);

  private final LeaderLink link;

  /** By the position that the updates start from. Guarded by this. */
  private final Map<Long, CompletableFuture<Reply>> shared = new HashMap<>();

  EntryPulls(LeaderLink link) {
    this.link = link;
  }

  CompletableFuture<Reply> pull(Request.EntriesSince pull, Deadline deadline) {
    CompletableFuture<Reply> earlier;
    synchronized (this) {
      earlier = shared.get(pull.definitionsAt());
    }
    if (earlier == null) {
      return fetch(pull, deadline);
    }
    return earlier.thenCompose(reply -> {
      if (((Reply.Updates) reply).updates().definitionsAt() >= pull.minPosition()) {
        return CompletableFuture.completedFuture(reply);
      }
      return fetch(pull, deadline);
    });
  }

  private CompletableFuture<Reply> fetch(Request.EntriesSince pull, Deadline deadline) {
    CompletableFuture<Reply> reply = link.ask(pull, deadline);
    synchronized (this) {
      if (shared.size() < MAX_SHARED || shared.containsKey(pull.definitionsAt())) {
        shared.put(pull.definitionsAt(), reply);
      }
    }
    var _ =
        reply.whenComplete((_, failure) ->
            link.scheduler()
                .schedule(() -> forget(pull, reply), failure == null ? KEPT : Duration.ZERO));
    return reply;
  }

  private synchronized void forget(Request.EntriesSince pull, CompletableFuture<Reply> reply) {
    shared.remove(pull.definitionsAt(), reply);
  }
}
