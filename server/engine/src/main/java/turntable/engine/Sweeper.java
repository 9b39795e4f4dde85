package turntable.engine;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Catalog;
import turntable.engine.sequence.SequenceLeases;
import turntable.engine.write.piece.GuestBatches;
import turntable.engine.write.table.Transactions;
import turntable.engineapi.EngineProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/** Frees what is held for work that its proxy has given up, or whose proxy has fallen silent. */
final class Sweeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);
  private static final Duration EVERY = Duration.ofMillis(200);

  /** A running query, or a lock that nobody wants, outlasts a long pause. */
  private static final Duration SILENCE_FOR_JOBS = Duration.ofSeconds(60);

  /** A proxy that refuses connections has most likely died. */
  private static final Duration UNREACHABLE_FOR_JOBS = Duration.ofSeconds(5);

  /**
   * Only a read point shows that this node is cut off from the catalog's followers. It seldom needs
   * one, and a statement would then have to wait while it found another way.
   */
  private static final Duration READ_POINT_EVERY = Duration.ofSeconds(1);

  private final Transport transport;
  private final Transactions transactions;
  private final Jobs jobs;
  private final GuestBatches guests;
  private final SequenceLeases leases;
  private final Set<Address> beingAsked = ConcurrentHashMap.newKeySet();
  private final Map<Address, Deadline> silent = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  Sweeper(
      Transport transport,
      Catalog catalog,
      Transactions transactions,
      Jobs jobs,
      GuestBatches guests,
      SequenceLeases leases) {
    this.leases = leases;
    this.guests = guests;
    this.transport = transport;
    this.transactions = transactions;
    this.jobs = jobs;
    var _ =
        timer.scheduleWithFixedDelay(
            this::sweep, EVERY.toMillis(), EVERY.toMillis(), TimeUnit.MILLISECONDS);
    var _ =
        timer.scheduleWithFixedDelay(
            () -> {
              var _ = catalog.readPoint(new long[0], Deadline.after(READ_POINT_EVERY));
            },
            READ_POINT_EVERY.toMillis(),
            READ_POINT_EVERY.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  private void sweep() {
    transactions.dropIdleWriters();
    guests.sweep();
    leases.sweep();
    Map<Address, Set<Long>> owners = new HashMap<>();
    BiConsumer<Address, Long> note =
        (proxy, owner) -> owners.computeIfAbsent(proxy, _ -> new HashSet<>()).add(owner);
    transactions.forEachOpen(EVERY, note);
    jobs.forEachOlderThan(EVERY, job -> note.accept(job.caller(), job.owner()));
    silent.keySet().retainAll(owners.keySet());
    owners.forEach((proxy, held) -> {
      if (beingAsked.add(proxy)) {
        Thread.startVirtualThread(() -> ask(proxy, held));
      }
    });
  }

  private void ask(Address proxy, Set<Long> owners) {
    boolean abandonJobs = true;
    Consumer<Long> free = transactions::disown;
    try {
      long[] asked = owners.stream().mapToLong(Long::longValue).toArray();
      EngineProtocol.StillOpen answer =
          Transport.await(
              transport.call(
                  proxy, EngineProtocol.STILL_OPEN, asked, Deadline.after(TimeLimits.SILENCE)));
      Set<Long> stalled = Arrays.stream(answer.stalled()).boxed().collect(Collectors.toSet());
      for (long open : answer.open()) {
        owners.remove(open);
        transactions.noteOpen(open, stalled.contains(open));
      }
      answer.moved().forEach(transactions::noteMoved);
      owners.removeAll(answer.moved().keySet());
      silent.remove(proxy);
    } catch (RpcException failure) {
      LOG.debug("Proxy {} does not answer: {}", proxy, failure.getMessage());
      boolean mayReturn = failure.reason() == RpcException.Reason.TIMED_OUT;
      Deadline patience = Deadline.after(mayReturn ? SILENCE_FOR_JOBS : UNREACHABLE_FOR_JOBS);
      abandonJobs =
          silent
              .merge(
                  proxy,
                  patience,
                  (one, other) -> one.remainingNanos() < other.remainingNanos() ? one : other)
              .passed();
      if (mayReturn && !abandonJobs) {
        free = transactions::lapse;
        // Those that were too young to be asked about have been through the same silence.
        transactions.forEachOpen(
            TimeLimits.SILENCE.minus(EVERY),
            (caller, owner) -> {
              if (caller.equals(proxy)) {
                owners.add(owner);
              }
            });
      } else {
        free = transactions::abandon;
      }
    } finally {
      beingAsked.remove(proxy);
    }
    if (abandonJobs) {
      jobs.abandonAllOf(owners);
    }
    owners.forEach(inThreads(free));
  }

  private static Consumer<Long> inThreads(Consumer<Long> action) {
    return owner -> Thread.startVirtualThread(() -> action.accept(owner));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
