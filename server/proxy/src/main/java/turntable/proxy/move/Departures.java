package turntable.proxy.move;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.HandOver;
import turntable.sql.memory.Futures;

/** Sends this proxy's sessions to others. Safe for several threads. */
public final class Departures {
  private static final Logger LOG = LoggerFactory.getLogger(Departures.class);

  /** The client waits meanwhile. A large session needs longer, so each failure doubles this. */
  private static final Duration FIRST_OFFER_WAIT = Duration.ofMillis(200);

  private static final int MAX_DOUBLINGS = 5;

  /** So long after a failure, a session or a proxy is left alone, as each try holds a client up. */
  private static final Duration REST = Duration.ofSeconds(1);

  /** A session with more in its held cursors stays until it has closed them. */
  private static final long MAX_CURSOR_BYTES = 64 << 20;

  /** A proxy that takes longer over an offer has all the work that it can do for now. */
  private static final Duration PROMPT = Duration.ofMillis(25);

  private static final Duration CATCHING_UP = Duration.ofMillis(150);

  private record Setback(String why, int count, Deadline restUntil) {}

  private final Transport transport;
  private final Member self;
  private final Map<Integer, Resident> residents = new ConcurrentHashMap<>();
  private final Map<Integer, Setback> setbacks = new ConcurrentHashMap<>();
  private final Map<Address, Deadline> silentProxies = new ConcurrentHashMap<>();
  private volatile Deadline behindUntil = Deadline.after(Duration.ZERO);

  public Departures(Transport transport, Member self) {
    this.transport = transport;
    this.self = self;
  }

  /** The session may move at any time until {@code conversation} returns. */
  public void during(Resident resident, Runnable conversation) {
    int id = resident.session().processId();
    residents.put(id, resident);
    try {
      conversation.run();
    } finally {
      residents.remove(id);
      setbacks.remove(id);
    }
  }

  List<Resident> residents() {
    return List.copyOf(residents.values());
  }

  /** Whether a proxy has just been slow to take a session. */
  boolean isReceiverBehind() {
    return !behindUntil.passed()
        || silentProxies.values().stream().anyMatch(rest -> !rest.passed());
  }

  /** Why the last try to move this session failed. */
  Optional<String> setbackOf(int processId) {
    return Optional.ofNullable(setbacks.get(processId)).map(Setback::why);
  }

  /**
   * Has the session try to move once it is between transactions. Only then is {@code where} asked.
   */
  void ask(Resident resident, Supplier<Optional<Member>> where) {
    resident
        .connection()
        .runBetweenTransactions(() -> {
          Setback last = setbacks.get(resident.session().processId());
          if (last == null || last.restUntil().passed()) {
            where
                .get()
                .filter(this::answers)
                .ifPresent(proxy -> tryToMove(resident, proxy, last == null ? 0 : last.count()));
          }
        });
  }

  private boolean answers(Member proxy) {
    return silentProxies.computeIfPresent(proxy.address(), (_, rest) -> rest.passed() ? null : rest)
        == null;
  }

  private void tryToMove(Resident resident, Member to, int failures) {
    EagerThreads.giveWay();
    try {
      move(resident, to, FIRST_OFFER_WAIT.multipliedBy(1L << Math.min(failures, MAX_DOUBLINGS)));
    } catch (RuntimeException failure) {
      int id = resident.session().processId();
      setbacks.put(
          id,
          new Setback(
              String.valueOf(failure.getMessage()),
              failures + 1,
              Deadline.after(REST.multipliedBy(1L << Math.min(failures, MAX_DOUBLINGS)))));
      if (failures == 0) {
        LOG.info("Session {} could not move to {}: {}", id, to.name(), failure.toString());
      }
      if (failure instanceof RpcException call
          && call.reason() != RpcException.Reason.HANDLER_FAILED) {
        silentProxies.put(to.address(), Deadline.after(REST));
      }
    }
  }

  private void move(Resident resident, Member to, Duration patience) {
    if (resident.named().portals().rowBytes() > MAX_CURSOR_BYTES) {
      throw new IllegalStateException(
          "its held cursors have over " + (MAX_CURSOR_BYTES >> 20) + " MB");
    }
    Connection connection = resident.connection();
    try (HandOver socket = connection.beginHandOver()) {
      if (socket == null) {
        return;
      }
      Offer offer =
          new Offer(
              self,
              resident.session().carry(),
              resident.named().carry(),
              connection.line(),
              socket.cargo(),
              socket.unread());
      CompletableFuture<String> door =
          transport.call(to.address(), Offer.METHOD, offer, Deadline.after(TimeLimits.PROMISED));
      Deadline giveUp = Deadline.after(patience);
      while (!Futures.awaitFor(door, PROMPT.toNanos()) && !giveUp.passed()) {
        behindUntil = Deadline.after(CATCHING_UP);
      }
      if (!door.isDone()) {
        var _ = door.thenAcceptAsync(socket::withdrawFrom, Thread::startVirtualThread);
        throw new RpcException(
            RpcException.Reason.TIMED_OUT, to.name() + " did not take it in time");
      }
      if (socket.sendThrough(Transport.await(door))) {
        resident.session().leaveTo(to.address());
      }
    }
  }
}
