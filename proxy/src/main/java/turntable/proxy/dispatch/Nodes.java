package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.engineapi.EngineProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Transport;

/** Chooses among the engine nodes. It stops using one that fails before the catalog has noticed. */
final class Nodes {
  /** Below this many requests at once, a node keeps its tables' reads, and its caches stay hot. */
  private static final int BUSY_REQUESTS = 16;

  private static final Duration RECHECK_WAIT = Duration.ofMillis(250);

  /** An outage that no statement has run into for this long counts as over. */
  private static final Duration OUTAGE_GAP = Duration.ofSeconds(1);

  /** What this proxy knows of one node. */
  static final class Health {
    private final AtomicInteger inFlight = new AtomicInteger();
    private volatile long lastHeard;

    long lastHeard() {
      return lastHeard;
    }

    void heard() {
      lastHeard = System.nanoTime();
    }

    void sent() {
      inFlight.incrementAndGet();
    }

    void ended() {
      inFlight.decrementAndGet();
    }
  }

  private record Outage(Deadline tooLong, Deadline over) {}

  private final Map<Engine, Outage> outages = new EnumMap<>(Engine.class);
  private final Transport transport;
  private final Catalog catalog;
  private final Map<Address, Health> health = new ConcurrentHashMap<>();
  private final Set<Member> suspects = ConcurrentHashMap.newKeySet();

  /**
   * Silent for a shorter while. Reads go elsewhere, but writes stay, as moving them loses locks.
   */
  private final Set<Member> laggards = ConcurrentHashMap.newKeySet();

  Nodes(Transport transport, Catalog catalog) {
    this.transport = transport;
    this.catalog = catalog;
  }

  Health health(Member node) {
    return health.computeIfAbsent(node.address(), _ -> new Health());
  }

  boolean isInFleet(Member node) {
    return catalog.fleet().members().contains(node);
  }

  /**
   * Call it each time that an engine turns out to have no usable node. Once an outage has outlasted
   * a statement's patience, statements fail at once, or their waits would add up behind each
   * other's locks.
   */
  synchronized boolean outageIsLong(Engine engine) {
    Outage known = outages.get(engine);
    Deadline tooLong =
        known == null || known.over().passed()
            ? Deadline.after(Patience.ALLOWANCE.minus(Patience.COLD_START))
            : known.tooLong();
    outages.put(engine, new Outage(tooLong, Deadline.after(OUTAGE_GAP)));
    return tooLong.passed();
  }

  List<Member> all(Engine engine) {
    return catalog
        .fleet()
        .withRole(engine == Engine.A ? Member.Role.ENGINE_A : Member.Role.ENGINE_B);
  }

  /**
   * Proxies that suspect the same nodes choose the same stand-in. Null if the engine has no usable
   * node.
   */
  @Nullable Member writer(Engine engine, long tableId) {
    return writer(engine, tableId, List.of());
  }

  private @Nullable Member writer(Engine engine, long tableId, List<Member> avoided) {
    Fleet fleet = catalog.fleet();
    if (!suspects.isEmpty() || !avoided.isEmpty()) {
      fleet =
          new Fleet(
              fleet.version(),
              fleet.members().stream()
                  .filter(node -> !suspects.contains(node) && !avoided.contains(node))
                  .toList());
    }
    return fleet.writer(engine, tableId);
  }

  /** The table's writer, which has it cached, or a much idler node if that one is busy. */
  @Nullable Member reader(Engine engine, long tableId, List<Member> avoided) {
    Member preferred = writer(engine, tableId, avoided);
    if (preferred != null && laggards.contains(preferred)) {
      Member prompt =
          writer(engine, tableId, Stream.concat(avoided.stream(), laggards.stream()).toList());
      return prompt != null ? prompt : preferred;
    }
    int load = preferred == null ? 0 : health(preferred).inFlight.get();
    if (preferred == null || load < BUSY_REQUESTS) {
      return preferred;
    }
    // The further the load is over the mark, the more nodes the table may spill to.
    Member spare =
        writer(engine, tableId + 1 + ThreadLocalRandom.current().nextInt(load / 2), avoided);
    return spare != null && !laggards.contains(spare) && health(spare).inFlight.get() < load / 2
        ? spare
        : preferred;
  }

  /** Avoids a node until it answers again or leaves the fleet. */
  void suspect(Member node) {
    if (suspects.add(node)) {
      recheck(node, suspects);
    }
  }

  void noteLagging(Member node) {
    if (laggards.add(node)) {
      recheck(node, laggards);
    }
  }

  private void recheck(Member node, Set<Member> avoided) {
    var _ =
        transport
            .call(
                node.address(),
                EngineProtocol.PROBE,
                new EngineProtocol.Id(0),
                Deadline.after(RECHECK_WAIT))
            .whenComplete((_, failure) -> {
              if (failure == null || !isInFleet(node)) {
                avoided.remove(node);
              } else {
                CompletableFuture.delayedExecutor(RECHECK_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(() -> recheck(node, avoided));
              }
            });
  }
}
