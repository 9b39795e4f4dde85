package turntable.system;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import turntable.engineapi.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/** Shows a test the work that reaches an engine node outside batches. */
public class WatchedTransport implements Transport {
  private final Transport network;
  private final Consumer<Request.Work> watcher;

  public WatchedTransport(Transport network, Consumer<Request.Work> watcher) {
    this.network = network;
    this.watcher = watcher;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address to, Method<Q, R> method, Q request, Deadline deadline) {
    return network.call(to, method, request, deadline);
  }

  @Override
  public <Q> void send(Address to, Method<Q, ?> method, Q request) {
    network.send(to, method, request);
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    network.serve(
        method,
        message -> {
          if (message instanceof Request request) {
            watcher.accept(request.work());
          }
          return handler.apply(message);
        });
  }
}
