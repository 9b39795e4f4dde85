package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;

/** What a real node's Network does, over {@link Wires}. */
final class Wired implements Transport {
  private final Wires wires;
  private final Threads.Group process;
  private final List<Consumer<Transport>> earlyServices = new ArrayList<>();
  private Address address;
  private Transport endpoint;
  private boolean closed;

  Wired(Wires wires, Threads.Group process) {
    this.wires = wires;
    this.process = process;
  }

  void bind(Address to) {
    address = to;
    endpoint = wires.attach(to, process);
    earlyServices.forEach(service -> service.accept(endpoint));
  }

  private Transport endpoint() {
    if (endpoint == null) {
      bind(new Address("client-" + Hooks.randomUUID(), 1));
    }
    return endpoint;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address to, Method<Q, R> method, Q request, Deadline deadline) {
    return closed
        ? CompletableFuture.failedFuture(
            new RpcException(RpcException.Reason.NOT_SENT, "this node is closing"))
        : endpoint().call(to, method, request, deadline);
  }

  @Override
  public <Q> void send(Address to, Method<Q, ?> method, Q request) {
    if (!closed) {
      endpoint().send(to, method, request);
    }
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    if (endpoint == null) {
      earlyServices.add(later -> later.serve(method, handler));
    } else {
      endpoint.serve(method, handler);
    }
  }

  void close() {
    if (!closed && endpoint != null) {
      wires.detach(address);
    }
    closed = true;
  }
}
