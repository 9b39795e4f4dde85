package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import turntable.bench.faults.check.Checker;
import turntable.bench.faults.check.Verdict;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.work.Parcels;
import turntable.catalog.api.Member.Role;
import turntable.catalog.simulation.World;
import turntable.net.TimeLimits;

/**
 * One seeded run of a whole cluster: tables are made, clients work through faults, and once all is
 * calm the record is checked.
 */
final class Run {
  /**
   * {@code broken} is empty if every promise was kept. Equal fingerprints mean that two runs went
   * the same way.
   */
  record Report(String broken, Map<String, Long> counts, long fingerprint) {}

  private record Operation(String name, Consumer<Attempt> script) {}

  private static final Duration STEP = Duration.ofMillis(50);

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration JOINING = Duration.ofSeconds(1);
  private static final Duration CALM = Duration.ofSeconds(3);

  /** Just enough for a proxy to report a new statement. */
  private static final Duration SHORT_RETENTION = Duration.ofMillis(600);

  private static final int CLIENTS_PER_PROXY = 3;

  private final World world;
  private final Journal journal = new Journal();
  private final Books books;
  private final Cluster cluster;
  private final int longestRestMillis;
  private final List<Script.Kind> kinds;
  private final List<Parcels.Kind> parcelKinds = new ArrayList<>();
  private final Map<Attempt, Threads.Group> underWay = new LinkedHashMap<>();
  private final List<Threads.Group> sessions = new ArrayList<>();
  private final Map<Threads.Group, Proxy> proxies = new LinkedHashMap<>();
  private long attempts;
  private boolean calm;
  private boolean filled;
  private boolean stopped;

  private Run(
      World world,
      Weather weather,
      Cluster.Shape shape,
      List<Script.Kind> kinds,
      int longestRestMillis) {
    this.world = world;
    this.kinds = kinds;
    this.longestRestMillis = longestRestMillis;
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> journal.crashed(failure));
    cluster = new Cluster(world, weather, journal, shape, this::startClients);
    books = new Books(world, journal, cluster, shape.large());
  }

  /** Random work through random faults, or one time in eight through nothing but planned flips. */
  static Report stormy(long seed) {
    World world = new World(seed);
    boolean calm = world.oneIn(8);
    Cluster.Shape shape =
        new Cluster.Shape(
            world.oneIn(16),
            world.oneIn(4),
            world.oneIn(2) && !calm,
            calm ? Duration.ofMinutes(1) : Duration.ZERO);
    List<Script.Kind> kinds =
        new ArrayList<>(List.of(Script.Kind.APPEND, Script.Kind.READ, Script.Kind.FLIP));
    for (Script.Kind kind : Script.Kind.values()) {
      boolean rare = kind.compareTo(Script.Kind.SLOW_WRITE) >= 0 && kind != Script.Kind.FLIP;
      kinds.addAll(
          Collections.nCopies(world.anyOf(rare ? List.of(0, 0, 1) : List.of(0, 2, 6)), kind));
    }
    if (shape.large()) {
      kinds.add(Script.Kind.SWEEP);
    }
    kinds.removeIf(kind -> calm && kind == Script.Kind.FORCE_FLIP);
    Weather weather = calm ? Weather.mild(world) : Weather.any(world);
    Run run = new Run(world, weather, shape, kinds, world.anyOf(List.of(30, 100, 200)));
    run.calm = calm;
    if (calm) {
      // Writers change while engines join, and that is no flip.
      run.cluster.boxes.forEach(Box::startIfDown);
      world.runFor(JOINING);
    }
    return run.run((_, cluster) -> {
      if (calm) {
        run.journal.count("calm runs");
        world.runFor(CALM);
      } else {
        new Mischief(world, cluster, run.journal).rage();
      }
    });
  }

  /**
   * Mostly work on {@link Parcels}, through random faults. One time in four there are none, but
   * engine nodes join and clean-up is close behind.
   */
  static Report withParcels(long seed) {
    World world = new World(seed);
    boolean calm = world.oneIn(4);
    int count = world.anyOf(List.of(4, 12, 12, 40, 40, 300));
    Run run =
        new Run(
            world,
            calm ? Weather.mild(world) : Weather.any(world),
            new Cluster.Shape(
                false,
                world.oneIn(4),
                world.oneIn(2) && !calm,
                calm ? SHORT_RETENTION : Duration.ZERO),
            List.of(Script.Kind.PAYMENT, Script.Kind.LOCK_THEN_WRITE, Script.Kind.MUTEX),
            world.anyOf(List.of(60, 200)));
    run.calm = calm;
    run.books.parcels = new Parcels(count, !calm);
    run.parcelKinds.addAll(List.of(Parcels.Kind.HANDLE, Parcels.Kind.HANDLE));
    run.parcelKinds.addAll(List.of(Parcels.Kind.HANDLE_AT_ONCE, Parcels.Kind.CENSUS));
    run.parcelKinds.addAll(Collections.nCopies(world.random.nextInt(3), Parcels.Kind.DEFINE));
    return run.run((_, cluster) -> {
      if (calm) {
        run.journal.count("calm runs");
        for (Role role : List.of(Role.ENGINE_A, Role.ENGINE_B)) {
          world.within(CALM.dividedBy(2), () -> cluster.join(role));
        }
        world.runFor(CALM);
      } else {
        new Mischief(world, cluster, run.journal).rage();
      }
    });
  }

  /**
   * Work that holds locks, while engine nodes are replaced or stopped on purpose. Two runs in three
   * have no fault, and so must lose no lock.
   */
  static Report withReplacements(long seed) {
    World world = new World(seed);
    boolean calm = !world.oneIn(3);
    List<Script.Kind> kinds = new ArrayList<>(List.of(Script.Kind.values()));
    kinds.removeIf(kind -> kind.compareTo(Script.Kind.SLOW_WRITE) >= 0);
    kinds.addAll(List.of(Script.Kind.LOCK_THEN_WRITE, Script.Kind.MUTEX));
    kinds.addAll(Collections.nCopies(world.anyOf(List.of(0, 1, 3)), Script.Kind.FLIP));
    Run run =
        new Run(
            world,
            calm ? Weather.mild(world) : Weather.any(world),
            new Cluster.Shape(false, world.oneIn(4), false, Duration.ofMinutes(1)),
            kinds,
            world.anyOf(List.of(30, 100)));
    run.calm = calm;
    run.cluster.boxes.forEach(Box::startIfDown);
    world.runFor(JOINING);
    return run.run((_, cluster) -> {
      ReplacementSeeds.replaceSome(world, cluster, run.journal);
      if (calm) {
        world.runFor(CALM.plus(JOINING));
      } else {
        new Mischief(world, cluster, run.journal).rage();
      }
    });
  }

  /** Work through lasting failures, after which the cluster must serve with nobody's help. */
  static Report unattended(long seed) {
    World world = new World(seed);
    Run run =
        new Run(
            world,
            Weather.mild(world),
            new Cluster.Shape(false, world.oneIn(4), false, Duration.ofMinutes(1)),
            List.of(
                Script.Kind.APPEND,
                Script.Kind.READ,
                Script.Kind.PAYMENT,
                Script.Kind.LOCK_THEN_WRITE,
                Script.Kind.FLIP),
            300);
    return run.run((_, cluster) -> {
      new UnattendedSeeds(world, cluster, run.journal).strike();
      run.requireService();
    });
  }

  /** Unlike {@link #await}, it starts no node. */
  private void requireService() {
    AtomicBoolean served = new AtomicBoolean();
    cluster.visit(
        "latecomer",
        client -> {
          books.exercise(client);
          served.set(true);
        });
    long end = world.now() + TimeLimits.PROMISED.toNanos();
    while (!served.get() && world.now() < end) {
      world.runFor(STEP);
    }
    if (!served.get()) {
      journal.trouble("no service without a person; catalog: " + cluster.members.values());
    }
  }

  /** Short work that never pauses, on a cluster with no troubles of its own. */
  static Run fair(long seed, boolean relays) {
    return new Run(
        new World(seed),
        Weather.FAIR,
        new Cluster.Shape(false, relays, false, Duration.ZERO),
        List.of(Script.Kind.APPEND, Script.Kind.UPSERT, Script.Kind.PAYMENT),
        60);
  }

  /**
   * The longest wait from a client's first try to its answer, through refusals, among those that
   * began after {@code sinceMicros}.
   */
  long longestStallMicros(long sinceMicros) {
    Map<Integer, Long> firstTries = new HashMap<>();
    long longest = 0;
    for (Event event : journal.events) {
      if (event instanceof Event.Read(Call call, var _)
          && !sessions.get(call.session()).isExcused()) {
        long firstTry = firstTries.merge(call.session(), call.start(), Math::min);
        longest = firstTry < sinceMicros ? longest : Math.max(longest, call.end() - firstTry);
        if (call.outcome() == Call.Outcome.DONE) {
          firstTries.remove(call.session());
        }
      }
    }
    return longest;
  }

  /** Opens a snapshot and keeps it. No single fault may let clean-up pass it. */
  void holdSnapshot() {
    cluster.visit(
        "reader",
        client -> {
          client.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts");
          long position = Script.readPoint(client).position();
          while (cluster.horizon() <= position) {
            Pause.upTo(world, 200);
          }
          journal.trouble("clean-up passed an open snapshot");
        });
  }

  /** {@code faults} lets time pass while it breaks things. */
  Report run(BiConsumer<World, Cluster> faults) {
    cluster.visit(
        "founder",
        client -> {
          books.create(client);
          filled = true;
        });
    if (await("the tables to be made", () -> filled)) {
      faults.accept(world, cluster);
      cluster.mend();
      stopped = true;
      await(
          "the clients to be answered",
          () -> underWay.values().stream().allMatch(Threads.Group::isDead));
      underWay.keySet().forEach(Attempt::cutShort);
      awaitEveryProxy();
      cluster.visit("auditor", books::audit);
      await("the last reads", () -> journal.events.contains(new Event.End()));
    }
    cluster.end();
    Verdict verdict = Checker.check(journal.events);
    journal.count("events", world.eventCount());
    return new Report(
        verdict.text().replaceAll("(?m)^kept: .*\n", ""),
        journal.counts,
        world.eventCount() * 31 + world.random.nextLong());
  }

  /** A proxy that has lived through the faults must not go on refusing. */
  private void awaitEveryProxy() {
    Set<Threads.Group> busy = new HashSet<>(proxies.keySet());
    proxies.forEach((process, proxy) ->
        process.start(() -> {
          books.exercise(new Client(proxy));
          busy.remove(process);
        }));
    await("every proxy to work again", () -> busy.stream().allMatch(Threads.Group::isDead));
  }

  private boolean await(String what, BooleanSupplier done) {
    for (long end = world.now() + PATIENCE.toNanos(); world.now() < end; world.runFor(STEP)) {
      cluster.boxes.forEach(Box::startIfDown);
      if (done.getAsBoolean()) {
        return true;
      }
    }
    journal.trouble(
        "waited in vain for "
            + what
            + "; under way: "
            + underWay.keySet()
            + "; catalog: "
            + cluster.members.values());
    cluster.boxes.stream()
        .filter(box -> !box.process().stacks().isEmpty())
        .forEach(box -> journal.trouble(box.address + " is at " + box.process().stacks()));
    return false;
  }

  private void startClients(Proxy proxy, Threads.Group process) {
    proxies.put(process, proxy);
    for (int i = 0; i < CLIENTS_PER_PROXY; i++) {
      int session = sessions.size();
      sessions.add(process);
      // One only reads, and so goes on while writers are stuck, when a stale answer is likeliest.
      boolean reader = i == 0;
      Client client = new Client(proxy);
      process.start(() -> {
        for (Pause.upTo(world, longestRestMillis);
            !stopped;
            Pause.upTo(world, reader ? 2 * longestRestMillis : longestRestMillis)) {
          if (filled) {
            Operation operation =
                books.parcels == null || world.oneIn(6) ? onLedgers(reader) : onParcels(reader);
            Attempt attempt =
                new Attempt(world, journal, client, operation.name(), session, process, ++attempts);
            underWay.put(attempt, process);
            attempt.perform(() -> operation.script().accept(attempt), calm, cluster.watchCleanUp());
            underWay.remove(attempt);
          }
        }
      });
    }
  }

  private Operation onLedgers(boolean reader) {
    Script.Kind kind =
        reader && world.random.nextInt(4) > 0
            ? Script.Kind.READ
            : reader ? Script.Kind.FLIP : world.anyOf(kinds);
    return new Operation(
        kind.name(), attempt -> new Script(world, journal, attempt, books.funds).run(kind));
  }

  private Operation onParcels(boolean reader) {
    if (reader && world.oneIn(2)) {
      String flip =
          "ALTER TABLE %s SET ENGINE %s%s"
              .formatted(
                  world.anyOf(Parcels.TABLES),
                  world.oneIn(2) ? "a" : "b",
                  !calm && world.oneIn(12) ? " FORCE" : "");
      return new Operation("FLIP", attempt -> attempt.run(flip));
    }
    Parcels.Kind kind = reader ? Parcels.Kind.CENSUS : world.anyOf(parcelKinds);
    return new Operation(
        kind.name(),
        attempt -> new AttemptCourier(world, journal, attempt).run(books.parcels, kind));
  }
}
