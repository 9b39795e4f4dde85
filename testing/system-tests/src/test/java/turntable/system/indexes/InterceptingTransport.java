package turntable.system.indexes;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import turntable.net.Address;
import turntable.net.Method;
import turntable.net.Transport;

/** A node's network, whose calls a test steps into. */
public abstract class InterceptingTransport implements Transport {
  private final Transport network;

  protected InterceptingTransport(Transport network) {
    this.network = network;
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
