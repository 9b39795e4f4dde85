package turntable.engineapi;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/**
 * Delivers the word that locks are free. While their transaction is open, nothing else makes up for
 * a lost one. It may arrive late or twice, since it names steps and no step is used again.
 */
public final class Releases {
  private Releases() {}

  /**
   * Returns the first try's reply. Further tries follow for as long as the word is {@code owed}.
   */
  public static <Q> CompletableFuture<Method.Nothing> deliver(
      Transport transport,
      Address to,
      Method<Q, Method.Nothing> method,
      Q word,
      BooleanSupplier owed) {
    CompletableFuture<Method.Nothing> reply =
        transport.call(to, method, word, Deadline.after(TimeLimits.RELEASE));
    var _ =
        reply.exceptionally(_ -> {
          Thread.startVirtualThread(() -> repeat(transport, to, method, word, owed));
          return Method.NOTHING;
        });
    return reply;
  }

  private static <Q> void repeat(
      Transport transport,
      Address to,
      Method<Q, Method.Nothing> method,
      Q word,
      BooleanSupplier owed) {
    boolean heard = false;
    while (!heard) {
      LockSupport.parkNanos(TimeLimits.RELEASE.toNanos());
      if (!owed.getAsBoolean()) {
        return;
      }
      heard =
          transport
              .call(to, method, word, Deadline.after(TimeLimits.SILENCE))
              .handle((_, failure) -> failure == null)
              .join();
    }
  }
}
