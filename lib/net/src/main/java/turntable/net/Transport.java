package turntable.net;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * A node's way to call other nodes and be called. Requests to one address arrive in order or not at
 * all, unless their method is {@link Method#perLoop}.
 */
public interface Transport {
  /**
   * Sends a request. The future completes on a network thread, so what follows it must not block.
   */
  <Q, R> CompletableFuture<R> call(Address to, Method<Q, R> method, Q request, Deadline deadline);

  /** Sends a request whose reply nobody waits for. It may be lost. */
  <Q> void send(Address to, Method<Q, ?> method, Q request);

  /**
   * Rises while a very large request to this address, or a reply from it, is getting through. Other
   * calls wait behind that, though the node is not silent.
   */
  default long largeTransferSteps(Address with) {
    return 0;
  }

  /** Serves a method on the network thread, so the handler must not block. */
  <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler);

  /** Serves each request of a method on a virtual thread of its own. */
  default <Q, R> void serveBlocking(Method<Q, R> method, Function<Q, R> handler) {
    serve(
        method,
        request ->
            CompletableFuture.supplyAsync(
                () -> handler.apply(request), Thread::startVirtualThread));
  }

  /** As {@link #serveBlocking}, for short work that a statement waits for. It wakes no thread. */
  default <Q, R> void serveBriefly(Method<Q, R> method, Function<Q, R> handler) {
    serve(
        method,
        request ->
            CompletableFuture.supplyAsync(() -> handler.apply(request), EagerThreads::start));
  }

  /** Waits for a future, and throws its failure unwrapped. */
  static <R> R await(CompletableFuture<R> reply) {
    try {
      return reply.join();
    } catch (CompletionException wrapped) {
      throw wrapped.getCause() instanceof RuntimeException cause ? cause : wrapped;
    }
  }
}
