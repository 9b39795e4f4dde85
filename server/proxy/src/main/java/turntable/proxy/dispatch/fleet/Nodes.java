package turntable.proxy.dispatch.fleet;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.catalog.api.TableHead;
import turntable.engineapi.EngineProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Loop;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.retry.RetryBudget;

/** Chooses among the engine nodes. It stops using one that fails before the catalog has noticed. */
public final class Nodes {
  private static final Duration WAIT_FOR_ENGINE_A = Duration.ofSeconds(5);

  /** Below this many requests at once, a node keeps its tables' reads, and its caches stay hot. */
  private static final int BUSY_REQUESTS = 16;

  /** Many proxies share the mark, since each sees only its own requests. */
  private static final int LEAST_BUSY_REQUESTS = 2;

  /** In a smaller engine no table can crowd a node much more than the others do. */
  private static final int LEAST_NODES_TO_SPREAD = 6;

  /** From this many readers on, the writer is left to its writes. */
  private static final int READERS_WITHOUT_WRITER = 4;

  /** Gives a table's further readers keys of their own, the same on every proxy. */
  private static final long READER_STRIDE = 0x2545F4914F6CDD1DL;

  private static final Duration RECHECK_WAIT = Duration.ofMillis(250);

  /** With the silence that made a node a laggard, these span the silence that is allowed. */
  private static final int SILENT_CHECKS = 4;

  /** An outage that no statement has run into for this long may have ended unseen. */
  private static final Duration OUTAGE_GAP = Duration.ofSeconds(1);

  /** However many writes are refused, a proxy asks at most five times as often as it beats. */
  private static final Duration REFRESH_GAP = Duration.ofMillis(20);

  private static final ScopedValue<Member> NEWCOMER = ScopedValue.newInstance();

  /** What this proxy knows of one node. */
  static final class Health {
    private final AtomicInteger inFlight = new AtomicInteger();
    private final SlowReads slowReads = new SlowReads();
    private volatile long lastHeard;

    int inFlight() {
      return inFlight.get();
    }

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

  /** What is counted once for each fleet. */
  private record Census(
      Fleet fleet,
      int nodesOfA,
      int nodesOfB,
      ReadZone zoneOfA,
      ReadZone zoneOfB,
      int busyRequests) {
    static Census of(Fleet fleet, Address self) {
      int proxies = Math.max(2, fleet.withRole(Member.Role.PROXY).size());
      return new Census(
          fleet,
          fleet.withRole(Member.Role.ENGINE_A).size(),
          fleet.withRole(Member.Role.ENGINE_B).size(),
          ReadZone.of(fleet, self, Member.Role.ENGINE_A),
          ReadZone.of(fleet, self, Member.Role.ENGINE_B),
          Math.max(LEAST_BUSY_REQUESTS, 2 * BUSY_REQUESTS / proxies));
    }
  }

  private record Outage(Deadline tooLong, Deadline over) {}

  private final Map<Engine, Outage> outages = new ConcurrentHashMap<>();
  private final Transport transport;
  private final Catalog catalog;
  private final AtomicReference<@Nullable Deadline> takenForOff = new AtomicReference<>();
  private final Map<Address, Health> health = new ConcurrentHashMap<>();
  private final Set<Member> suspects = ConcurrentHashMap.newKeySet();

  /**
   * Silent for a shorter while. Reads go elsewhere, but writes stay, as moving them loses locks.
   */
  private final Set<Member> laggards = ConcurrentHashMap.newKeySet();

  private final HotTables hot = new HotTables();
  private final Address self;
  private volatile Census census;
  private volatile Deadline nextRefresh = Deadline.after(Duration.ZERO);
  private volatile boolean followsFlips = true;

  public Nodes(Transport transport, Catalog catalog, Address self) {
    this.self = self;
    census = Census.of(new Fleet(-1, List.of()), self);
    this.transport = transport;
    this.catalog = catalog;
  }

  public SlowReads slowReads(Member node) {
    return health(node).slowReads;
  }

  public boolean anyReadIsSlow() {
    for (Health each : health.values()) {
      if (each.slowReads.hasLines()) {
        return true;
      }
    }
    return false;
  }

  Health health(Member node) {
    return health.computeIfAbsent(node.address(), _ -> new Health());
  }

  /**
   * For when a writer keeps refusing a table. It may have given the table to a node that this proxy
   * would hear of only with its next heartbeat. It never waits.
   */
  public void refreshFleet() {
    if (nextRefresh.passed()) {
      nextRefresh = Deadline.after(REFRESH_GAP);
      var _ = catalog.currentFleet(Deadline.after(RECHECK_WAIT));
    }
  }

  public boolean isInFleet(Member node) {
    return catalog.fleet().members().contains(node);
  }

  boolean limps(Member node) {
    return catalog.fleet().limps(node);
  }

  /**
   * Call it each time that an engine turns out to have no usable node. Once an outage has outlasted
   * a statement's budget, statements fail at once, or their waits would add up behind each other's
   * locks.
   */
  public synchronized boolean outageIsLong(Engine engine) {
    Outage known = outages.get(engine);
    Deadline tooLong =
        known == null || known.over().passed()
            ? Deadline.after(TimeLimits.STATEMENT.minus(TimeLimits.COLD_START))
            : known.tooLong();
    outages.put(engine, new Outage(tooLong, Deadline.after(OUTAGE_GAP)));
    return tooLong.passed();
  }

  /**
   * Whether engine A has a node, or gets one soon after it is first missed. A fleet that is
   * starting lacks it for a moment, and a blocker must not be refused for good because of that.
   */
  public boolean hasEngineA() {
    try (RetryBudget budget = RetryBudget.resume()) {
      while (all(Engine.A).isEmpty()) {
        Deadline end =
            takenForOff.updateAndGet(
                known -> known != null ? known : Deadline.after(WAIT_FOR_ENGINE_A));
        if (requireNonNull(end).passed()) {
          return false;
        }
        budget.backOff("no node of engine A is available");
      }
    }
    takenForOff.set(null);
    return true;
  }

  public List<Member> all(Engine engine) {
    return catalog
        .fleet()
        .withRole(engine == Engine.A ? Member.Role.ENGINE_A : Member.Role.ENGINE_B);
  }

  /**
   * Proxies that suspect the same nodes choose the same stand-in. Null if the engine has no usable
   * node.
   */
  public @Nullable Member writer(Engine engine, long tableId) {
    return writer(engine, tableId, _ -> true);
  }

  private @Nullable Member writer(Engine engine, long tableId, Predicate<Member> allowed) {
    Member chosen =
        catalog
            .fleet()
            .writer(
                engine,
                tableId,
                node -> (suspects.isEmpty() || !suspects.contains(node)) && allowed.test(node));
    if (chosen != null && !outages.isEmpty()) {
      outages.remove(engine);
    }
    return chosen;
  }

  /**
   * Sends the work's reads to a node that is still taking its tables, for as long as it answers.
   */
  public static void readingOn(Member newcomer, Runnable work) {
    ScopedValue.where(NEWCOMER, newcomer).run(work);
  }

  private Census census() {
    Fleet fleet = catalog.fleet();
    Census known = census;
    if (known.fleet().version() != fleet.version()) {
      known = Census.of(fleet, self);
      census = known;
    }
    return known;
  }

  /**
   * The table's writer, which has it cached, or one of a hot table's readers. A busy one gives way
   * to a much idler node.
   */
  public @Nullable Member reader(Engine engine, long tableId, List<Member> avoided) {
    Census counted = census();
    if (!counted.fleet().shares().isEmpty() && NEWCOMER.isBound()) {
      Member newcomer = NEWCOMER.get();
      if (avoided.isEmpty() && isInFleet(newcomer) && !isSuspect(newcomer)) {
        return newcomer;
      }
    }
    int nodes = engine == Engine.A ? counted.nodesOfA() : counted.nodesOfB();
    int readers = nodes < LEAST_NODES_TO_SPREAD ? 1 : hot.spreadOf(tableId, nodes);
    Predicate<Member> allowed = node -> !avoided.contains(node);
    if (readers == 1) {
      return nearest(engine, tableId, allowed, counted.busyRequests());
    }
    ReadZone zone =
        (engine == Engine.A ? counted.zoneOfA() : counted.zoneOfB()).forReaders(readers);
    long key = tableId + READER_STRIDE * ThreadLocalRandom.current().nextInt(zone.partOf(readers));
    Member writer = readers < READERS_WITHOUT_WRITER ? null : writer(engine, tableId);
    Member other =
        nearest(
            engine,
            key,
            allowed.and(node -> zone.has(node) && !node.equals(writer)),
            counted.busyRequests());
    return other != null && !laggards.contains(other)
        ? other
        : nearest(engine, key, allowed, counted.busyRequests());
  }

  private @Nullable Member nearest(
      Engine engine, long tableId, Predicate<Member> allowed, int busyRequests) {
    Member preferred = writer(engine, tableId, allowed);
    if (preferred != null && laggards.contains(preferred)) {
      Member prompt = writer(engine, tableId, allowed.and(node -> !laggards.contains(node)));
      return prompt != null ? prompt : preferred;
    }
    int load = preferred == null ? 0 : health(preferred).inFlight.get();
    if (preferred == null || load < busyRequests * crowding()) {
      return preferred;
    }
    // The further the load is over the mark, the more nodes the table may spill to.
    Member spare =
        writer(engine, tableId + 1 + ThreadLocalRandom.current().nextInt(load / 2), allowed);
    return spare != null && !laggards.contains(spare) && health(spare).inFlight.get() < load / 2
        ? spare
        : preferred;
  }

  /** A round sends many requests at once, which says nothing of their nodes. */
  private static int crowding() {
    Loop loop = Loop.current();
    return loop == null ? 1 : loop.crowding();
  }

  /** For work on a table's history, which needs no particular engine. */
  public @Nullable Member writerOnEitherEngine(TableHead table) {
    Engine own = table.route().engine();
    Member node = writer(own, table.id());
    return node != null ? node : writer(own == Engine.A ? Engine.B : Engine.A, table.id());
  }

  /** Avoids a node until it answers again or leaves the fleet. */
  public void suspect(Member node) {
    if (suspects.add(node)) {
      recheck(node, suspects);
    }
  }

  /**
   * This proxy now uses a stand-in, while others may still reach the node. The leader is told at
   * once, as the two writers reject each other's commits until it decides.
   */
  void suspectAsSilent(Member node) {
    catalog.setUnreachable(node, true);
    suspect(node);
  }

  public void noteLagging(Member node) {
    if (laggards.add(node)) {
      recheck(node, laggards);
      suspectIfStillSilent(node, health(node).lastHeard(), SILENT_CHECKS);
    }
  }

  /**
   * Reads leave a silent node at once, so without this each proxy's next write would have to find
   * out from the start. It counts checks, so that a proxy which was itself frozen blames no one.
   */
  private void suspectIfStillSilent(Member node, long heard, int checksLeft) {
    if (!laggards.contains(node) || health(node).lastHeard() != heard) {
      return;
    }
    if (checksLeft == 0) {
      suspectAsSilent(node);
    } else {
      CompletableFuture.delayedExecutor(
              TimeLimits.SILENCE.toMillis() / (SILENT_CHECKS + 1), TimeUnit.MILLISECONDS)
          .execute(() -> suspectIfStillSilent(node, heard, checksLeft - 1));
    }
  }

  /**
   * For a question that may take long, and that another node could answer. The node is probed
   * meanwhile, and the answer fails as soon as a probe does.
   */
  public void failIfSilent(Member node, CompletableFuture<?> answer) {
    CompletableFuture.delayedExecutor(TimeLimits.PROBE_EVERY.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> {
          if (!answer.isDone()) {
            var _ =
                probe(node, Deadline.after(TimeLimits.SILENCE))
                    .whenComplete((_, failure) -> {
                      if (failure == null) {
                        failIfSilent(node, answer);
                      } else {
                        answer.completeExceptionally(failure);
                      }
                    });
          }
        });
  }

  CompletableFuture<?> probe(Member node, Deadline deadline) {
    return transport.call(
        node.address(), EngineProtocol.PROBE, new EngineProtocol.Probe(0, 0, false), deadline);
  }

  /** Whether a transaction goes on after a flip of a table that it has locked. */
  public boolean followsFlips() {
    return followsFlips;
  }

  public void followFlips(boolean follow) {
    followsFlips = follow;
  }

  public boolean isSuspect(Member node) {
    return suspects.contains(node);
  }

  private void recheck(Member node, Set<Member> avoided) {
    Deadline deadline = Deadline.after(RECHECK_WAIT);
    var _ =
        probe(node, deadline)
            .whenComplete((_, failure) -> {
              if (failure == null || !isInFleet(node)) {
                avoided.remove(node);
                catalog.setUnreachable(node, false);
              } else {
                // One that refuses at once has stopped, which the leader finds out by itself.
                if (suspects.contains(node) && deadline.passed()) {
                  catalog.setUnreachable(node, true);
                }
                CompletableFuture.delayedExecutor(RECHECK_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(() -> recheck(node, avoided));
              }
            });
  }
}
