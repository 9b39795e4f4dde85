package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.bench.faults.check.Checker;
import turntable.bench.faults.check.Verdict;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.Ledger;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.TableLog;
import turntable.catalog.simulation.World;
import turntable.net.Deadline;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.Transaction;
import turntable.sql.SqlException;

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

  private static final Duration STEP = Duration.ofMillis(50);

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int CLIENTS_PER_PROXY = 3;

  /** More rows than a write takes locks for. */
  private static final int LARGE_ROWS = 4_200;

  private final World world;
  private final Journal journal = new Journal();
  private final Books books = new Books();
  private final Cluster cluster;
  private final boolean large;
  private final int longestRestMillis;
  private final List<Script.Kind> kinds;
  private final Map<Attempt, Threads.Group> underWay = new LinkedHashMap<>();
  private final List<Threads.Group> sessions = new ArrayList<>();
  private long attempts;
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
    large = shape.large();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> journal.crashed(failure));
    cluster = new Cluster(world, weather, journal, shape, this::startClients);
  }

  /** Random work through random faults. */
  static Report stormy(long seed) {
    World world = new World(seed);
    Cluster.Shape shape = new Cluster.Shape(world.oneIn(16), world.oneIn(4), world.oneIn(2));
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
    Run run = new Run(world, Weather.any(world), shape, kinds, world.anyOf(List.of(30, 100, 200)));
    return run.run((_, cluster) -> new Mischief(world, cluster, run.journal).rage());
  }

  /** Short work that never pauses, on a cluster with no troubles of its own. */
  static Run fair(long seed, boolean relays) {
    return new Run(
        new World(seed),
        Weather.FAIR,
        new Cluster.Shape(false, relays, false),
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
        (_, dispatcher) -> {
          books.run(
              dispatcher.begin(Transaction.Isolation.REPEATABLE_READ),
              null,
              "SELECT count(*) FROM accounts");
          long position = dispatcher.readPoint(new long[0]).position();
          while (cluster.horizon() <= position) {
            Pause.upTo(world, 200);
          }
          journal.trouble("clean-up passed an open snapshot");
        });
  }

  /** {@code faults} lets time pass while it breaks things. */
  Report run(BiConsumer<World, Cluster> faults) {
    cluster.visit("founder", this::createTables);
    if (await("the tables to be made", () -> filled)) {
      faults.accept(world, cluster);
      cluster.mend();
      stopped = true;
      await(
          "the clients to be answered",
          () -> underWay.values().stream().allMatch(Threads.Group::isDead));
      underWay.keySet().forEach(Attempt::cutShort);
      cluster.visit("auditor", (_, dispatcher) -> audit(dispatcher));
      await("the last reads", () -> journal.events.contains(new Event.End()));
    }
    Verdict verdict = Checker.check(journal.events);
    journal.count("events", world.eventCount());
    return new Report(
        verdict.text().replaceAll("(?m)^kept: .*\n", ""),
        journal.counts,
        world.eventCount() * 31 + world.random.nextLong());
  }

  private boolean await(String what, BooleanSupplier done) {
    for (long end = world.now() + PATIENCE.toNanos(); world.now() < end; world.runFor(STEP)) {
      cluster.boxes.forEach(Box::startIfDown);
      if (done.getAsBoolean()) {
        return true;
      }
    }
    journal.trouble("waited in vain for " + what + "; under way: " + underWay.keySet());
    cluster.boxes.stream()
        .filter(box -> !box.process().stacks().isEmpty())
        .forEach(box -> journal.trouble(box.address + " is at " + box.process().stacks()));
    return false;
  }

  private void createTables(Catalog catalog, Dispatcher dispatcher) {
    List<EntryChange> tables =
        Books.LEDGERS.stream()
            .<EntryChange>map(ledger ->
                new EntryChange.Create(
                    books.tables.entry(ledger.table()), world.anyOf(List.of(Engine.values()))))
            .toList();
    catalog
        .commit(new Commit(new CommitId(0, -1), List.of(), tables), Deadline.after(PATIENCE))
        .join();
    for (Ledger ledger : List.of(Ledger.ACCOUNTS, Ledger.SAVINGS)) {
      persist(() ->
          books.run(
              dispatcher,
              null,
              "INSERT INTO "
                  + ledger.table()
                  + " SELECT k, 0, 0, 0, '', '' FROM generate_series(0, $1) AS g (k) ON CONFLICT DO NOTHING",
              (large && ledger == Ledger.ACCOUNTS ? LARGE_ROWS : Script.KEYS) - 1));
    }
    filled = true;
  }

  private void startClients(Dispatcher dispatcher, Threads.Group process) {
    for (int i = 0; i < CLIENTS_PER_PROXY; i++) {
      int session = sessions.size();
      sessions.add(process);
      // One only reads, and so goes on while writers are stuck, when a stale answer is likeliest.
      boolean reader = i == 0;
      process.start(() -> {
        for (Pause.upTo(world, longestRestMillis);
            !stopped;
            Pause.upTo(world, reader ? 2 * longestRestMillis : longestRestMillis)) {
          if (filled) {
            Script.Kind kind =
                reader && world.random.nextInt(4) > 0
                    ? Script.Kind.READ
                    : reader ? Script.Kind.FLIP : world.anyOf(kinds);
            Attempt attempt =
                new Attempt(
                    world,
                    books,
                    journal,
                    dispatcher,
                    kind.name(),
                    session,
                    process.name,
                    ++attempts);
            underWay.put(attempt, process);
            attempt.perform(() -> new Script(world, journal, attempt).run(kind));
            underWay.remove(attempt);
          }
        }
      });
    }
  }

  /** Every row must be free to write again, and both engines must read the same. */
  private void audit(Dispatcher dispatcher) {
    String all =
        Books.LEDGERS.stream()
            .map(ledger ->
                "SELECT k, n, latest, total, trail, '"
                    + ledger
                    + "' FROM "
                    + ledger.table()
                    + (ledger.prefilled() ? " WHERE k < " + Script.KEYS : ""))
            .collect(Collectors.joining(" UNION ALL "));
    persist(() -> books.run(dispatcher, null, "SELECT k FROM savings FOR UPDATE"));
    for (String[] row :
        persist(() -> books.run(dispatcher, world.anyOf(List.of(Engine.values())), all)).rows()) {
      journal.events.add(
          new Event.Trail(
              Ledger.valueOf(row[5]),
              Script.seen(row),
              Stream.of(row[4].split(" ", -1)).skip(1).map(Long::valueOf).toList()));
    }
    if (large) {
      auditSweeps(dispatcher);
    }
    for (Ledger ledger : Books.LEDGERS) {
      for (TableLog.Version version : persist(() -> dispatcher.history(books.id(ledger)))) {
        journal.events.add(
            new Event.Commit(
                version.operation(),
                new Event.Route(
                    ledger.table(), version.version(), version.engine().name(), version.epoch())));
        journal.count(
            "commits handed over",
            version.computedEpoch() < version.epoch() && !version.operation().equals("route")
                ? 1
                : 0);
      }
    }
    journal.events.add(new Event.End());
  }

  private void auditSweeps(Dispatcher dispatcher) {
    List<String[]> groups =
        persist(() ->
                books.run(
                    dispatcher,
                    null,
                    "SELECT count(*) FROM accounts WHERE k >= $1 GROUP BY trail",
                    Script.KEYS))
            .rows();
    if (groups.size() != 1 || Integer.parseInt(groups.getFirst()[0]) != LARGE_ROWS - Script.KEYS) {
      journal.trouble("a sweep missed some rows, or repeated them");
    }
  }

  private <T> T persist(Supplier<T> statement) {
    while (true) {
      try {
        return statement.get();
      } catch (SqlException e) {
        journal.count("retries in the calm " + e.state().code());
        Pause.upTo(world, 200);
      }
    }
  }
}
