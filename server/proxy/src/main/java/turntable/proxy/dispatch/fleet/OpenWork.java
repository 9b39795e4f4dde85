package turntable.proxy.dispatch.fleet;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Horizons;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.engineapi.SequenceProtocol;
import turntable.net.Address;
import turntable.net.Method;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.retry.RetryBudget;

/**
 * The statements and transactions under way here. Engines hold locks and cursors only for these,
 * and clean-up stays behind them.
 */
public final class OpenWork {
  /** Asks a proxy which of these owners have sent a write whose snapshot is not fixed yet. */
  public static final Method<long[], long[]> WITHOUT_SNAPSHOT =
      Method.of("proxy.withoutSnapshot", long[].class, long[].class);

  /** {@code budget} is that of the statements of an owner that may hold locks. */
  private record Open(
      long position, @Nullable RetryBudget budget, @Nullable Holder holder, long sinceNanos) {}

  /** A session, which reads the tables of one database. */
  public record Holder(long databaseId, int processId) {}

  /** Work that is opened without one holds back every database. */
  public static final ScopedValue<Holder> HOLDER = ScopedValue.newInstance();

  /** {@code processId} is 0 for the proxy's own work, and if there is none. */
  public record Oldest(int processId, Duration age) {}

  private final Map<Long, Open> open = new ConcurrentHashMap<>();
  private final Map<Long, Supplies> supplies = new ConcurrentHashMap<>();

  private final Map<Long, Consumer<List<Reply.LastValue>>> drawListeners =
      new ConcurrentHashMap<>();
  private final Set<Long> withoutSnapshot = ConcurrentHashMap.newKeySet();
  private final Map<Long, MishapLog> mishaps = new ConcurrentHashMap<>();

  /** Where owners have gone. An engine that has not asked by then has itself lost the locks. */
  private final Map<Long, Address> moved =
      Caffeine.newBuilder()
          .expireAfterAccess(TimeLimits.SILENCE.multipliedBy(2))
          .executor(Runnable::run)
          .<Long, Address>build()
          .asMap();

  public OpenWork(Transport transport) {
    transport.serve(
        WITHOUT_SNAPSHOT,
        owners ->
            CompletableFuture.completedFuture(
                Arrays.stream(owners).filter(withoutSnapshot::contains).toArray()));
    transport.serve(
        EngineProtocol.STILL_OPEN, owners -> CompletableFuture.completedFuture(stillOpen(owners)));
    transport.serve(
        SequenceProtocol.FORETELL,
        told -> {
          Optional.ofNullable(drawListeners.get(told.request()))
              .orElseThrow(Supplies::over)
              .accept(told.values());
          return CompletableFuture.completedFuture(Method.NOTHING);
        });
    transport.serveBlocking(
        EngineProtocol.SUPPLY,
        id -> Optional.ofNullable(supplies.get(id.request())).orElseThrow(Supplies::over).next());
  }

  private EngineProtocol.StillOpen stillOpen(long[] owners) {
    // An owner that moves just now is in one of the two at least.
    long[] here = Arrays.stream(owners).filter(open::containsKey).toArray();
    Map<Long, Address> elsewhere = new HashMap<>();
    Map<Long, EngineProtocol.Mishaps> logged = new HashMap<>();
    for (long owner : owners) {
      MishapLog log = mishaps.get(owner);
      if (log != null) {
        logged.put(owner, log.all());
      }
      Address proxy = open.containsKey(owner) ? null : moved.get(owner);
      if (proxy != null) {
        elsewhere.put(owner, proxy);
      }
    }
    return new EngineProtocol.StillOpen(
        here, Arrays.stream(owners).filter(this::isStalled).toArray(), elsewhere, logged);
  }

  /** It is kept for as long as the owner is open. */
  public void noteMishap(long owner, Consumer<MishapLog> addition) {
    addition.accept(mishaps.computeIfAbsent(owner, _ -> new MishapLog()));
    if (!open.containsKey(owner)) {
      mishaps.remove(owner);
    }
  }

  public void noteMoved(long owner, Address proxy) {
    moved.put(owner, proxy);
    close(owner);
  }

  /** Whether an engine may still ask here about an owner that has moved. */
  public boolean isForwarding() {
    return moved.keySet().iterator().hasNext();
  }

  private boolean isStalled(long owner) {
    Open work = open.get(owner);
    return work != null && work.budget() != null && work.budget().isStalled();
  }

  public void open(long owner, long position) {
    open(owner, position, null);
  }

  public void open(long owner, long position, @Nullable RetryBudget budget) {
    open.merge(
        owner,
        new Open(position, budget, HOLDER.isBound() ? HOLDER.get() : null, System.nanoTime()),
        (one, other) -> one.position() <= other.position() ? one : other);
  }

  public void close(long owner) {
    open.remove(owner);
    mishaps.remove(owner);
    withoutSnapshot.remove(owner);
  }

  public void noteSnapshot(long owner, boolean fixed) {
    if (fixed) {
      withoutSnapshot.remove(owner);
    } else {
      withoutSnapshot.add(owner);
    }
  }

  boolean isPassedBy(Horizons horizons, long owner) {
    Open work = open.get(owner);
    return work != null
        && work.position()
            < (work.holder() == null ? horizons.rest() : horizons.of(work.holder().databaseId()));
  }

  public Horizons oldestPositions() {
    long rest = Long.MAX_VALUE;
    Map<Long, Long> held = new HashMap<>();
    for (Open work : open.values()) {
      if (work.holder() == null) {
        rest = Math.min(rest, work.position());
      } else {
        held.merge(work.holder().databaseId(), work.position(), Math::min);
      }
    }
    return new Horizons(rest, held);
  }

  /** The work that has held clean-up back for longest. */
  public Oldest oldest() {
    long now = System.nanoTime();
    return open.values().stream()
        .filter(work -> work.position() != Long.MAX_VALUE)
        .map(work ->
            new Oldest(
                work.holder() == null ? 0 : work.holder().processId(),
                Duration.ofNanos(Math.max(0, now - work.sinceNanos()))))
        .max(Comparator.comparing(Oldest::age))
        .orElse(new Oldest(0, Duration.ZERO));
  }

  /** The listener runs on a network thread. */
  public void expectDraws(long request, Consumer<List<Reply.LastValue>> listener) {
    drawListeners.put(request, listener);
  }

  public void stopExpectingDraws(long request) {
    drawListeners.remove(request);
  }

  public void startSupplying(long request, Supplies rows) {
    supplies.put(request, rows);
  }

  public void stopSupplying(long request) {
    supplies.remove(request);
  }
}
