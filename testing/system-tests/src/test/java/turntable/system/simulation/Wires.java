package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import turntable.catalog.simulation.World;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.RpcException.Reason;
import turntable.net.Transport;

/**
 * A network that behaves as TCP does. A cut link holds what is sent until it heals, so stale
 * requests arrive late. A connection that breaks loses the end of what was on its way.
 */
final class Wires {
  private record Link(Address from, Address to) {}

  private static final class Wire {
    final Queue<Runnable> held = new ArrayDeque<>();
    long lastArrival;
    boolean cut;
    long delayNanos;
    boolean lossy;
  }

  private final World world;
  private final Weather weather;
  private final Map<Link, Wire> wires = new LinkedHashMap<>();
  private final Map<Address, Endpoint> endpoints = new LinkedHashMap<>();

  /** Sees each request that expects a reply. */
  Consumer<Object> listener = _ -> {};

  /** What the handler of a request waits for, as a thread of its own might. */
  Function<Object, CompletableFuture<?>> servedAfter = _ -> CompletableFuture.completedFuture(null);

  Wires(World world, Weather weather) {
    this.world = world;
    this.weather = weather;
  }

  Transport attach(Address address, Threads.Group process) {
    Endpoint endpoint = new Endpoint(address, new Loop(world, process));
    endpoints.put(address, endpoint);
    return endpoint;
  }

  /** As the kernel does when a process ends. */
  void detach(Address address) {
    endpoints.remove(address);
    breakConnectionsTo(address);
  }

  void breakConnectionsTo(Address address) {
    for (Endpoint caller : endpoints.values()) {
      Connection connection = caller.connections.get(address);
      if (connection != null) {
        connection.lose();
      }
    }
  }

  void cut(Address from, Address to) {
    wire(from, to).cut = true;
  }

  /**
   * With {@code lossy}, a fifth of the packets are lost, and each try waits twice as long as the
   * last.
   */
  void slow(Address from, Address to, Duration delay, boolean lossy) {
    wire(from, to).delayNanos = delay.toNanos();
    wire(from, to).lossy = lossy;
  }

  void heal() {
    for (Wire wire : wires.values()) {
      if (wire.cut) {
        wire.cut = false;
        // Each link waits for its own next retransmission.
        wire.lastArrival =
            Math.max(wire.lastArrival, world.now() + world.random.nextLong(50_000_000));
        while (!wire.held.isEmpty()) {
          carry(wire, wire.held.remove());
        }
      }
    }
  }

  private Wire wire(Address from, Address to) {
    return wires.computeIfAbsent(new Link(from, to), _ -> new Wire());
  }

  private void carry(Wire wire, Runnable arrival) {
    if (wire.cut) {
      wire.held.add(arrival);
      return;
    }
    long delay = wire.delayNanos;
    // What is sent while a packet waits for its next try goes with that one.
    if (wire.lossy && wire.lastArrival <= world.now() + delay + weather.latencyNanos()) {
      for (long wait = 200_000_000; world.oneIn(5); wait *= 2) {
        delay += wait;
      }
    }
    wire.lastArrival =
        Math.max(
            wire.lastArrival,
            world.now()
                + 1
                + delay
                + world.random.nextLong(
                    world.oneIn(weather.lateMessage()) ? 300_000_000 : weather.latencyNanos()));
    world.at(wire.lastArrival, arrival);
  }

  private final class Connection {
    final Endpoint caller;
    final Address to;
    final Wire out;
    final Wire back;
    final Map<Long, CompletableFuture<?>> calls = new LinkedHashMap<>();
    long lastCall;
    boolean lost;

    Connection(Endpoint caller, Address to) {
      this.caller = caller;
      this.to = to;
      out = wire(caller.address, to);
      back = wire(to, caller.address);
    }

    void lose() {
      if (!lost) {
        lost = true;
        answer(() -> {
          caller.connections.remove(to, this);
          List.copyOf(calls.keySet()).forEach(number -> fail(number, Reason.DISCONNECTED));
        });
      }
    }

    void answer(Runnable arrival) {
      carry(back, () -> caller.loop.execute(arrival));
    }

    void fail(long number, Reason reason) {
      CompletableFuture<?> reply = calls.remove(number);
      if (reply != null) {
        reply.completeExceptionally(
            new RpcException(reason, reason + " at " + to, reason == Reason.NOT_SENT));
      }
    }

    <Q, R> void send(
        Method<Q, R> method, Q request, CompletableFuture<R> reply, Deadline deadline) {
      long number = ++lastCall;
      byte[] bytes = method.request().toBytes(request);
      CompletableFuture<?> turn = servedAfter.apply(request);
      if (reply != null) {
        calls.put(number, reply);
        world.at(
            deadline.nanoTime(),
            () -> {
              if (calls.containsKey(number)) {
                caller.loop.execute(() -> fail(number, Reason.TIMED_OUT));
              }
            });
      }
      carry(
          out,
          () -> {
            if (lost) {
              return;
            }
            Endpoint target = endpoints.get(to);
            Function<byte[], CompletableFuture<byte[]>> handler =
                target == null ? null : target.handlers.get(method.name());
            if (handler == null) {
              answer(() -> fail(number, Reason.NOT_SENT));
              return;
            }
            target.loop.execute(() -> {
              var _ =
                  turn.thenApply(_ -> bytes)
                      .thenCompose(handler)
                      .whenComplete((replied, failure) -> {
                        if (reply != null && !lost) {
                          answer(() -> {
                            if (failure != null) {
                              fail(number, Reason.HANDLER_FAILED);
                            } else if (calls.remove(number) != null) {
                              reply.complete(method.reply().fromBytes(replied));
                            }
                          });
                        }
                      });
            });
          });
    }
  }

  private final class Endpoint implements Transport {
    final Address address;
    final Loop loop;
    final Map<Address, Connection> connections = new HashMap<>();
    final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new HashMap<>();

    Endpoint(Address address, Loop loop) {
      this.address = address;
      this.loop = loop;
    }

    private Connection to(Address to) {
      return connections.computeIfAbsent(to, _ -> new Connection(this, to));
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      CompletableFuture<R> reply = new CompletableFuture<>();
      listener.accept(request);
      to(to).send(method, request, reply, deadline);
      return reply;
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      to(to).send(method, request, null, null);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      handlers.put(
          method.name(),
          bytes ->
              handler.apply(method.request().fromBytes(bytes)).thenApply(method.reply()::toBytes));
    }
  }
}
