package turntable.catalog.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/** Tells {@code watcher} where each call goes, and its request. */
record WatchedTransport(Transport inner, BiConsumer<Address, Object> watcher) implements Transport {
  @Override
  public <Q, R> CompletableFuture<R> call(
      Address to, Method<Q, R> method, Q request, Deadline deadline) {
    watcher.accept(to, request);
    return inner.call(to, method, request, deadline);
  }

  @Override
  public <Q> void send(Address to, Method<Q, ?> method, Q request) {
    inner.send(to, method, request);
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    inner.serve(method, handler);
  }
}
