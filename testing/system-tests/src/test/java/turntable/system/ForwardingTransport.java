package turntable.system;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/** Passes everything on. A test overrides what it wants to see or change. */
public class ForwardingTransport implements Transport {
  private final Transport network;

  public ForwardingTransport(Transport network) {
    this.network = network;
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
    network.serve(method, handler);
  }
}
