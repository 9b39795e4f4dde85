package turntable.bench.faults.work;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import turntable.bench.faults.check.Checker;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.History;
import turntable.bench.faults.history.Ledger;
import turntable.client.Endpoint;

/** Runs the clients, in a schema of their own, and then records the state that they left. */
public final class Workload implements AutoCloseable {
  private static final Duration RECOVERY = Duration.ofMinutes(2);
  private static final Duration RECONNECT = Duration.ofMillis(100);
  private static final Duration CLIENT_PAUSE = Duration.ofMillis(10);
  private static final Duration BATCH_PAUSE = Duration.ofMillis(600);
  private static final Duration MIGRATE_PAUSE = Duration.ofSeconds(2);
  private static final Duration ALTER_PAUSE = Duration.ofMillis(500);
  private static final Duration REDEFINE_PAUSE = Duration.ofMillis(300);
  private static final Duration PARCEL_PAUSE = Duration.ofMillis(40);
  private static final Duration PAST_PAUSE = Duration.ofMillis(50);
  private static final Duration TURN_PAUSE = Duration.ofMillis(20);
  private static final Duration LOGIN_PAUSE = Duration.ofMillis(250);
  private static final Duration SILENCE = Duration.ofSeconds(1);
  private static final String NOT_LISTENING = "08001";
  private static final int IDS_PER_MUTEX = 40;
  private static final List<String> ENGINES = List.of("auto", "a", "b");

  /** Each of the proxies is a host:port. */
  public record Settings(
      Endpoint endpoint,
      List<String> proxies,
      long seed,
      int clients,
      Duration flipPause,
      boolean alters) {}

  /** Chooses a client's next operation. A refused one is run again. */
  private interface Script {
    Function<Session, List<Event>> next(RandomGenerator random);
  }

  private final Settings settings;
  private final History history;
  private final String schema = "faults_" + UUID.randomUUID().toString().substring(0, 8);
  private final Keys keys = new Keys();

  /** Enough that a write of half of them goes to files. */
  private final Parcels parcels = new Parcels(300, true);

  private final AtomicInteger parcelIds = new AtomicInteger();
  private final AtomicInteger sessions = new AtomicInteger();
  private final SplittableRandom seeds;
  private final ExecutorService clients =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
  private volatile boolean running = true;

  /** Once the clients are stopped, those that were refused go on trying until then. */
  private volatile long lastTryMicros;

  public Workload(Settings settings, History history) {
    this.settings = settings;
    this.history = history;
    this.seeds = new SplittableRandom(settings.seed());
  }

  static String label(Enum<?> kind) {
    return kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  public static void pause(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }

  /** The cluster must be healthy until this returns. */
  public void start() throws SQLException {
    createTables();
    List<Writes.Kind> small =
        Stream.of(Writes.Kind.values()).filter(kind -> !label(kind).contains("batch")).toList();
    List<Writes.Kind> large =
        Stream.of(Writes.Kind.values()).filter(kind -> label(kind).contains("batch")).toList();
    List<Reads.Kind> reads =
        Stream.of(Reads.Kind.values()).filter(kind -> kind != Reads.Kind.READ_BATCHES).toList();
    for (int i = 0; i < settings.clients(); i++) {
      // Those that only read go on while writers are stuck, which is when a stale answer is
      // likeliest.
      boolean writes = i % 4 != 3;
      launch(
          CLIENT_PAUSE,
          random ->
              writes && random.nextInt(3) > 0
                  ? write(any(small, random), random)
                  : read(any(reads, random), random));
    }
    for (int i = 0; i < 2; i++) {
      launch(
          BATCH_PAUSE,
          random ->
              random.nextBoolean()
                  ? write(any(large, random), random)
                  : read(Reads.Kind.READ_BATCHES, random));
    }
    for (int i = 0; i < Math.max(2, settings.clients() / 4); i++) {
      launch(
          CLIENT_PAUSE,
          random -> session -> new Writes(session, keys, random).guardedBy(busyMutex()));
    }
    for (int i = 0; i < Math.max(3, settings.clients() / 4); i++) {
      launch(CLIENT_PAUSE, random -> session -> new Families(session, keys, random).run());
    }
    launch(REDEFINE_PAUSE, random -> session -> List.of(redefine(session, random)));
    Stream.concat(
            Stream.of(Ledger.values()).map(Ledger::table),
            Stream.concat(Mutex.TABLES.stream(), Families.TABLES.stream()))
        .forEach(table ->
            launch(
                settings.flipPause(),
                random -> session -> List.of(Flips.flip(session, schema, table, random))));
    launchWallets();
    if (settings.alters()) {
      launch(
          ALTER_PAUSE,
          random ->
              session ->
                  List.of(Flips.alter(session, any(List.of(Ledger.values()), random), random)));
    }
    launch(MIGRATE_PAUSE, random -> session -> List.of(Flips.migrate(session, schema, random)));
    launchParcels();
    PastReads past = new PastReads(keys);
    launch(PAST_PAUSE, random -> session -> List.of(past.run(session, random)));
    launchTurns();
    settings.proxies().forEach(proxy -> clients.execute(() -> timeLogins(proxy)));
  }

  private void launchParcels() {
    for (Parcels.Kind kind : Parcels.Kind.values()) {
      launch(
          kind == Parcels.Kind.DEFINE ? REDEFINE_PAUSE : PARCEL_PAUSE,
          random ->
              session ->
                  new SessionCourier(session, random)
                      .run(parcels, kind, parcelIds.incrementAndGet()));
    }
    launch(
        settings.flipPause(),
        random ->
            session -> List.of(Flips.flip(session, schema, any(Parcels.TABLES, random), random)));
  }

  private void launchTurns() {
    for (int i = 0; i < Math.max(3, settings.clients() / 4); i++) {
      launch(TURN_PAUSE, random -> session -> List.of(new Turns(session, keys, random).run()));
    }
    for (int i = 0; i < 2; i++) {
      launch(
          TURN_PAUSE,
          random ->
              session -> new Listening(new Turns(session, keys, random), history).run(schema));
    }
    launch(
        settings.flipPause(),
        random ->
            session -> List.of(Flips.flip(session, schema, any(Turns.TABLES, random), random)));
  }

  private void launchWallets() {
    for (int i = 0; i < 3; i++) {
      launch(PARCEL_PAUSE, random -> session -> new Wallets(session, keys, random).run());
    }
    launch(CLIENT_PAUSE, random -> session -> List.of(new Wallets(session, keys, random).stamp()));
    launch(
        REDEFINE_PAUSE,
        random -> session -> List.of(new Wallets(session, keys, random).switchTrigger()));
    launch(
        settings.flipPause(),
        random ->
            session -> List.of(Flips.flip(session, schema, any(Wallets.TABLES, random), random)));
  }

  /** The other clients soon give up on a login, and try another proxy. */
  private void timeLogins(String proxy) {
    Call call;
    do {
      pause(LOGIN_PAUSE);
      call = Session.logIn(sessions.incrementAndGet(), settings.endpoint(), proxy, history);
      history.add(new Event.Read(call, List.of()));
    } while (running
        || ((call.outcome() != Call.Outcome.DONE && !call.state().equals(NOT_LISTENING))
            && mayTryAgain(call)));
  }

  private boolean mayTryAgain(Call refused) {
    if (running || refused.start() < lastTryMicros) {
      return true;
    }
    history.add(new Event.Trouble("still refused after the faults had ended: " + refused));
    return false;
  }

  private Event redefine(Session session, RandomGenerator random) {
    if (random.nextInt(4) == 0) {
      return Flips.redefine(
          session,
          "restart sequence",
          List.of(Redefinition.restartOfSequence(keys.nextId(), random)));
    }
    Redefinition redefinition = any(List.of(Redefinition.values()), random);
    return Flips.redefine(session, "redefine: " + label(redefinition), redefinition.statements());
  }

  /** All want the same one for a while, so that they contend for it. */
  private Mutex busyMutex() {
    return Mutex.values()[(int) (keys.lastId() / IDS_PER_MUTEX % Mutex.values().length)];
  }

  static <T> T any(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Function<Session, List<Event>> write(Writes.Kind kind, RandomGenerator random) {
    return session -> new Writes(session, keys, random).run(kind);
  }

  private Function<Session, List<Event>> read(Reads.Kind kind, RandomGenerator random) {
    return session -> List.of(new Reads(session, keys).run(kind, random));
  }

  private Session connect(String proxy) throws SQLException {
    return new Session(sessions.incrementAndGet(), settings.endpoint(), proxy, schema, history);
  }

  private void createTables() throws SQLException {
    try (Session session = connect(settings.proxies().getFirst())) {
      session.execute("CREATE SCHEMA " + schema);
      for (String statement :
          Stream.of(
                  Mutex.SET_UP,
                  Families.SET_UP,
                  Turns.SET_UP,
                  Wallets.SET_UP,
                  Writes.SET_UP,
                  parcels.setUp())
              .flatMap(List::stream)
              .toList()) {
        session.execute(statement);
      }
      for (Ledger ledger : Ledger.values()) {
        session.execute(
            "CREATE TABLE "
                + ledger.table()
                + " (k bigint, part integer, n integer NOT NULL, latest bigint NOT NULL, total bigint NOT NULL, trail text NOT NULL"
                + ledger.extraColumns()
                + ", PRIMARY KEY ("
                + (ledger.rowsPerKey() == 1 ? "k" : "k, part")
                + "))");
        if (ledger.prefilled()) {
          session.execute(
              "INSERT INTO "
                  + ledger.table()
                  + " SELECT k, 0, 0, 0, 0, '' FROM generate_series(0, "
                  + (Ledger.PREFILLED_KEYS - 1)
                  + ") AS g (k)");
        }
      }
    }
  }

  private void launch(Duration meanPause, Script script) {
    RandomGenerator random = seeds.split();
    clients.execute(() -> {
      try {
        while (running) {
          runSession(meanPause, script, random);
        }
      } catch (RuntimeException e) {
        history.add(new Event.Trouble("a client failed: " + e));
      }
    });
  }

  /** Sessions end now and then, so that a proxy that has come back gets its share. */
  private void runSession(Duration meanPause, Script script, RandomGenerator random) {
    try (Session session = connect(any(settings.proxies(), random))) {
      Call setUp =
          session.attempt(
              "set",
              () -> {
                session.execute("SET turntable.engine = '" + any(ENGINES, random) + "'");
                session.execute(
                    "SET turntable.result_cache = " + (random.nextBoolean() ? "on" : "off"));
              });
      history.add(new Event.Read(setUp, List.of()));
      if (setUp.outcome() != Call.Outcome.DONE) {
        pause(RECONNECT);
        return;
      }
      for (int left = random.nextInt(50, 500); left > 0 && running && session.isOpen(); left--) {
        Function<Session, List<Event>> operation = script.next(random);
        do {
          operation.apply(session).forEach(history::add);
          pause(
              Duration.ofNanos(random.nextLong(2 * meanPause.toNanos() + 1))
                  .dividedBy(session.refusal().isEmpty() ? 1 : 10));
        } while (session.isOpen() && session.refusal().filter(this::mayTryAgain).isPresent());
      }
    } catch (SQLException e) {
      pause(RECONNECT);
    }
  }

  /**
   * For faults that others cause: notes when a proxy does not answer even an empty statement, as
   * when it is frozen.
   */
  public void watchProxies() {
    settings
        .proxies()
        .forEach(proxy ->
            clients.execute(() -> {
              long heard = history.nowMicros();
              while (running) {
                try (Session session = connect(proxy)) {
                  while (running) {
                    session.execute("");
                    heard = noteSilence(proxy, heard);
                    pause(RECONNECT);
                  }
                } catch (SQLException e) {
                  pause(RECONNECT);
                }
              }
              noteSilence(proxy, heard);
            }));
  }

  private long noteSilence(String proxy, long heard) {
    long now = history.nowMicros();
    if (now - heard > TimeUnit.MICROSECONDS.convert(SILENCE)) {
      history.add(
          new Event.Fault("silent", "proxy", List.of(proxy), heard, now, List.of(proxy), true));
    }
    return now;
  }

  /**
   * Stops the clients and records the final state, waiting for the cluster to recover if it must.
   *
   * @param whole whether the faults are known to have ended, so that refusals must end soon too
   */
  public void finish(boolean whole) {
    lastTryMicros =
        history.nowMicros()
            + (whole ? Checker.LONGEST_WAIT_MICROS : TimeUnit.MICROSECONDS.convert(RECOVERY));
    close();
    long deadline = history.nowMicros() + TimeUnit.MICROSECONDS.convert(RECOVERY);
    for (int attempt = 0; ; attempt++) {
      try (Session session = connect(settings.proxies().get(attempt % settings.proxies().size()))) {
        finalState(session).forEach(history::add);
        session.attempt("drop", () -> session.execute("DROP SCHEMA " + schema + " CASCADE"));
        return;
      } catch (SQLException e) {
        if (history.nowMicros() > deadline) {
          history.add(
              new Event.Trouble(
                  "reading " + schema + " still fails: " + e.getSQLState() + " " + e.getMessage()));
          return;
        }
        pause(SILENCE);
      }
    }
  }

  /** The trails are read last, since a write whose outcome is unknown might commit even now. */
  private List<Event> finalState(Session session) throws SQLException {
    List<Event> state = new ArrayList<>();
    for (String engine : ENGINES.reversed()) {
      for (Ledger ledger : Ledger.values()) {
        Event.Read read = new Reads(session, keys).whole(ledger, engine);
        if (read.call().outcome() != Call.Outcome.DONE) {
          throw new SQLException(read.call().message(), read.call().state());
        }
        state.add(read);
      }
    }
    state.addAll(Families.orphans(session));
    state.addAll(Wallets.audit(session));
    state.addAll(new SessionCourier(session, seeds).audit(parcels));
    session.begin("REPEATABLE READ");
    for (Ledger ledger : Ledger.values()) {
      state.addAll(
          session.query(
              "SELECT k, n, latest, total::bigint, trail, count(*) AS copies FROM "
                  + ledger.table()
                  + " WHERE n <> 0 OR trail <> '' GROUP BY k, n, latest, total, trail",
              row ->
                  new Event.Trail(
                      ledger,
                      Reads.seen(row),
                      Stream.of(row.getString("trail").split(" ", -1))
                          .skip(1)
                          .map(Long::valueOf)
                          .toList())));
    }
    state.addAll(
        session.query(
            "SELECT k, orders.number, lines.number FROM orders JOIN lines USING (k)",
            row -> new Event.Serial(row.getLong(1), row.getLong(2), row.getLong(3))));
    state.add(Turns.taken(session));
    session.commit();
    state.addAll(
        session.query(
            "SELECT table_name, version, engine, epoch, operation FROM turntable.commits WHERE table_schema = '"
                + schema
                + "' ORDER BY table_name, version",
            row -> new Event.Commit(row.getString("operation"), Flips.route(row))));
    state.add(new Event.End());
    return state;
  }

  @Override
  public void close() {
    running = false;
    clients.close();
  }
}
