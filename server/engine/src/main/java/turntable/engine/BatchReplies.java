package turntable.engine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.BatchReply;
import turntable.engineapi.EngineProtocol;

/** Sends the answers of batches as they become ready, so that none waits for a slower one. */
final class BatchReplies<A extends BatchReply.Placed, R extends BatchReply<A>> {
  private final Function<List<A>, R> toReply;

  /** Those that have been answered in part. */
  private final Cache<Long, OfBatch> unfinished;

  /** A batch is forgotten if its proxy does not ask for the rest within {@code patience}. */
  BatchReplies(Function<List<A>, R> toReply, Duration patience) {
    this.toReply = toReply;
    this.unfinished =
        Caffeine.newBuilder().expireAfterWrite(patience).executor(Runnable::run).build();
  }

  CompletableFuture<R> rest(EngineProtocol.Id batch) {
    OfBatch known = unfinished.asMap().remove(batch.request());
    return known == null
        ? CompletableFuture.completedFuture(toReply.apply(List.of()))
        : known.next();
  }

  OfBatch open(long id, int size) {
    return new OfBatch(id, size);
  }

  /** Safe for several threads. */
  final class OfBatch {
    private final long id;
    private List<A> ready = new ArrayList<>();
    private int untold;
    private @Nullable CompletableFuture<R> asked;

    private OfBatch(long id, int size) {
      this.id = id;
      this.untold = size;
    }

    CompletableFuture<R> next() {
      CompletableFuture<R> reply = new CompletableFuture<>();
      synchronized (this) {
        asked = reply;
      }
      tell();
      return reply;
    }

    /** Returns whether no other was waiting to be told. */
    synchronized boolean add(A answer) {
      ready.add(answer);
      return ready.size() == 1;
    }

    /** Sends those that are ready, now or as soon as the proxy asks. */
    void tell() {
      CompletableFuture<R> reply;
      List<A> answers;
      synchronized (this) {
        if (asked == null || ready.isEmpty()) {
          return;
        }
        reply = asked;
        answers = ready;
        asked = null;
        ready = new ArrayList<>();
        untold -= answers.size();
        if (untold > 0) {
          unfinished.put(id, this);
        }
      }
      reply.complete(toReply.apply(answers));
    }
  }
}
