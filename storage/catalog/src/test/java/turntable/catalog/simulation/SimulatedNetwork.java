package turntable.catalog.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.RpcException.Reason;
import turntable.net.Transport;

/**
 * A network that is worse than TCP: besides one-way cuts, it loses, repeats and delays single
 * messages, breaks connections, and may deliver one to a later run of its addressee.
 */
final class SimulatedNetwork {
  private static final Duration LONGEST_DELAY = Duration.ofSeconds(3);

  private record Link(Address from, Address to) {}

  private final World world;
  private final Map<Address, Endpoint> endpoints = new HashMap<>();
  private final Map<Link, Long> lastArrivals = new HashMap<>();
  private final Set<Link> cuts = new HashSet<>();
  private final Map<Address, Long> extraNanos = new HashMap<>();
  private final long latencyNanos;
  private int troubleOneIn;
  private int healings;

  SimulatedNetwork(World world) {
    this(world, world.anyOf(List.of(200_000L, 3_000_000L, 15_000_000L)));
  }

  SimulatedNetwork(World world, long latencyNanos) {
    this.world = world;
    this.latencyNanos = latencyNanos;
    troubleOneIn = world.anyOf(List.of(20, 200, Integer.MAX_VALUE));
  }

  Transport attach(Address address, SimulatedProcess process) {
    Endpoint endpoint = new Endpoint(address, process);
    endpoints.put(address, endpoint);
    return endpoint;
  }

  void cut(Address from, Address to) {
    cuts.add(new Link(from, to));
  }

  void separate(Address one, Address other) {
    cut(one, other);
    cut(other, one);
  }

  /** Adds to the way of all that this node sends. */
  void delay(Address from, Duration extra) {
    extraNanos.put(from, extra.toNanos());
  }

  long longestLatencyNanos() {
    return latencyNanos;
  }

  /** While this stays the same, no cut has ended. */
  int healings() {
    return healings;
  }

  void heal() {
    healings++;
    cuts.clear();
  }

  void calm() {
    heal();
    troubleOneIn = Integer.MAX_VALUE;
  }

  private void carry(Link link, Runnable arrival) {
    if (cuts.contains(link)) {
      return;
    }
    if (world.oneIn(troubleOneIn)) {
      for (int copies = world.random.nextInt(3); copies > 0; copies--) {
        world.within(LONGEST_DELAY, arrival);
      }
    } else {
      world.at(
          lastArrivals.merge(
              link,
              world.now()
                  + 1
                  + world.random.nextLong(latencyNanos)
                  + extraNanos.getOrDefault(link.from(), 0L),
              Math::max),
          arrival);
    }
  }

  private final class Endpoint implements Transport {
    private final Address address;
    private final SimulatedProcess process;
    private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers =
        new HashMap<>();

    Endpoint(Address address, SimulatedProcess process) {
      this.address = address;
      this.process = process;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      CompletableFuture<R> reply = new CompletableFuture<>();
      world.at(
          deadline.nanoTime(),
          () -> {
            if (!reply.isDone()) {
              process.run(() ->
                  reply.completeExceptionally(new RpcException(Reason.TIMED_OUT, "no reply")));
            }
          });
      deliver(
          to,
          method,
          request,
          (bytes, reason) ->
              carry(
                  new Link(to, address),
                  () ->
                      process.run(() -> {
                        if (bytes == null) {
                          reply.completeExceptionally(new RpcException(reason, "failed"));
                        } else {
                          reply.complete(method.reply().fromBytes(bytes));
                        }
                      })));
      return reply;
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      deliver(to, method, request, (_, _) -> {});
    }

    private <Q> void deliver(
        Address to, Method<Q, ?> method, Q request, BiConsumer<byte[], Reason> answer) {
      byte[] bytes = method.request().toBytes(request);
      carry(
          new Link(address, to),
          () -> {
            Endpoint target = endpoints.get(to);
            if (world.oneIn(troubleOneIn)) {
              answer.accept(null, Reason.DISCONNECTED);
            } else if (target == null
                || target.process.isDead()
                || !target.handlers.containsKey(method.name())) {
              answer.accept(null, Reason.NOT_SENT);
            } else {
              target.process.run(() -> {
                var _ =
                    target
                        .handlers
                        .get(method.name())
                        .apply(bytes)
                        .whenComplete((reply, _) -> answer.accept(reply, Reason.HANDLER_FAILED));
              });
            }
          });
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
