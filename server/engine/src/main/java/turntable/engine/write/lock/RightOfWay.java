package turntable.engine.write.lock;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.memory.Futures;

/**
 * Lets a statement that keeps losing its rows to other runs of the same plan pick the next ones
 * first. It has this only while it computes, so no deadlock can come of it.
 */
public final class RightOfWay {
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private record Holder(Object plan, CompletableFuture<Void> over) {}

  private final AtomicReference<@Nullable Holder> holder = new AtomicReference<>();

  /** If another has the right, the work runs without it. */
  public <T> T during(Object plan, Supplier<T> work) {
    Holder own = new Holder(plan, new CompletableFuture<>());
    holder.compareAndSet(null, own);
    try {
      return work.get();
    } finally {
      holder.compareAndSet(own, null);
      own.over().complete(null);
    }
  }

  public void giveWay(Object plan) {
    Holder other = holder.get();
    if (other != null && other.plan().equals(plan)) {
      Futures.awaitFor(other.over(), MAX_WAIT.toNanos());
    }
  }
}
