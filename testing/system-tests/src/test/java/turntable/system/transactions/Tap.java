package turntable.system.transactions;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.engineapi.Reply;
import turntable.engineapi.WriteBatch;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;

/** Stands between one node and the network, and can hold its requests back or lose its replies. */
public final class Tap implements Transport {
  /** The first request that matches waits at the tap until the trap is opened. */
  record Trap(
      Predicate<Object> matches, CompletableFuture<Void> sprung, CompletableFuture<Void> opened) {
    void awaitSprung() {
      sprung.orTimeout(30, TimeUnit.SECONDS).join();
    }

    void open() {
      opened.complete(null);
    }

    /** The message fails, as when its connection is reset. */
    void lose() {
      opened.completeExceptionally(new RpcException(RpcException.Reason.DISCONNECTED, "reset"));
    }

    /** The request fails, as when its node takes no connection. */
    void refuse() {
      opened.completeExceptionally(new RpcException(RpcException.Reason.NOT_SENT, "refused"));
    }
  }

  private final Transport network;
  private final List<Trap> requestTraps = new CopyOnWriteArrayList<>();
  private final List<Trap> replyTraps = new CopyOnWriteArrayList<>();

  private final List<BiConsumer<Object, Object>> listeners = new CopyOnWriteArrayList<>();
  private volatile CompletableFuture<Void> thawed = CompletableFuture.completedFuture(null);

  public Tap(Transport network) {
    this.network = network;
  }

  Trap holdRequest(Predicate<Object> matches) {
    return set(requestTraps, matches);
  }

  /** Counts the requests that match from now on, and holds none back. */
  public AtomicInteger count(Predicate<Object> matches) {
    AtomicInteger count = new AtomicInteger();
    holdRequest(message -> {
      if (matches.test(message)) {
        count.incrementAndGet();
      }
      return false;
    });
    return count;
  }

  /** Counts the requests that this node serves from now on, if they and their replies match. */
  AtomicInteger countServed(BiPredicate<Object, Object> matches) {
    AtomicInteger count = new AtomicInteger();
    listeners.add((request, reply) -> count.addAndGet(matches.test(request, reply) ? 1 : 0));
    return count;
  }

  Trap holdReply(Predicate<Object> matches) {
    return set(replyTraps, matches);
  }

  private static Trap set(List<Trap> traps, Predicate<Object> matches) {
    Trap trap = new Trap(matches, new CompletableFuture<>(), new CompletableFuture<>());
    traps.add(trap);
    return trap;
  }

  /** A batch of writes, or of their answers, also counts as each of those. */
  private static Stream<Object> partsOf(Object message) {
    Stream<?> parts =
        switch (message) {
          case WriteBatch batch ->
              IntStream.range(0, batch.writes().size()).mapToObj(batch::requestAt);
          case WriteBatch.Answers answers -> answers.ready().stream().map(WriteBatch.Answer::reply);
          default -> Stream.empty();
        };
    return Stream.concat(Stream.of(message), parts);
  }

  private static CompletableFuture<Void> pass(List<Trap> traps, Object message) {
    for (Trap trap : traps) {
      if (partsOf(message).anyMatch(trap.matches()) && trap.sprung().complete(null)) {
        return trap.opened();
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address to, Method<Q, R> method, Q request, Deadline deadline) {
    CompletableFuture<Void> passed = pass(requestTraps, request);
    return passed.state() == Future.State.SUCCESS
        ? network.call(to, method, request, deadline)
        : passed.thenCompose(_ -> network.call(to, method, request, deadline));
  }

  @Override
  public <Q> void send(Address to, Method<Q, ?> method, Q request) {
    var _ = pass(requestTraps, request).thenRun(() -> network.send(to, method, request));
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    Function<Q, CompletableFuture<R>> answer =
        request ->
            replyTraps.isEmpty() && listeners.isEmpty()
                ? handler.apply(request)
                : handler
                    .apply(request)
                    .thenCompose(reply -> {
                      Object plain = reply instanceof Reply timed ? timed.withoutTimes() : reply;
                      listeners.forEach(listener -> listener.accept(request, plain));
                      return pass(replyTraps, plain).thenApply(_ -> reply);
                    });
    network.serve(method, request -> thawed.thenCompose(_ -> answer.apply(request)));
  }

  /** Does the work while the node hears nothing. It then gets all that was sent to it, late. */
  void whileFrozen(Runnable work) {
    thawed = new CompletableFuture<>();
    try {
      work.run();
    } finally {
      thawed.complete(null);
    }
  }
}
