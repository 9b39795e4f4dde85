package turntable.system.simulation;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import turntable.bench.faults.history.Event.Scan;
import turntable.bench.faults.history.Event.Seen;
import turntable.bench.faults.history.Event.Touch;
import turntable.bench.faults.history.Ledger;
import turntable.bench.faults.work.Mutex;
import turntable.bench.faults.work.Redefinition;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.simulation.World;
import turntable.net.Deadline;
import turntable.sql.SqlState;

/** What the clients do. Each write appends its id to a trail under each key that it touches. */
final class Script {
  enum Kind {
    READ,
    REPEATABLE_READ,
    APPEND,
    COPY_VALUE,
    UPSERT,
    CLAIM,
    PAYMENT,
    TRANSFER,
    SAVEPOINT,
    LOCK_THEN_WRITE,
    READ_THEN_WRITE,
    MUTEX,
    READ_INSIDE,
    ORDER,
    UPSERT_REBUILT,
    MOVE,
    TIP,
    SLOW_WRITE,
    SWEEP,
    FLIP,
    FORCE_FLIP,
    REDEFINE,
    REBUILD,
    RESTART_SEQUENCE
  }

  /** Few, so that writes collide. */
  static final int KEYS = 3;

  private static final String APPEND =
      " SET n = n + 1, latest = $1, total = total + $1, trail = trail || ' ' || CAST($1 AS text)";
  private static final String NEW_ROW = " VALUES ($2, 1, $1, $1, ' ' || CAST($1 AS text), '')";
  private static final long CLAIM_NANOS = 100_000_000;

  /** All want the same mutex for this long, so that they contend for it. */
  private static final long MUTEX_NANOS = 400_000_000;

  /** Those that are locked come more often. */
  private static final List<String> FLIPPED =
      Stream.of(
              Books.LEDGERS.stream().map(Ledger::table),
              Mutex.TABLES.stream(),
              Stream.of(
                  "accounts", "accounts", "savings", "savings", "latches", "cash", "cash", "bank"))
          .flatMap(tables -> tables)
          .toList();

  private final World world;
  private final Journal journal;
  private final Attempt attempt;
  private final Funds funds;

  Script(World world, Journal journal, Attempt attempt, Funds funds) {
    this.funds = funds;
    this.world = world;
    this.journal = journal;
    this.attempt = attempt;
  }

  void run(Kind kind) {
    Ledger ledger = world.oneIn(2) ? Ledger.ACCOUNTS : Ledger.SAVINGS;
    Ledger other = ledger == Ledger.ACCOUNTS ? Ledger.SAVINGS : Ledger.ACCOUNTS;
    attempt.run("RESET turntable.engine");
    switch (kind) {
      case READ -> read(world.anyOf(Books.LEDGERS));
      case REPEATABLE_READ -> {
        attempt.beginRepeatable();
        read(ledger);
        Pause.upTo(world, world.oneIn(4) ? 1_500 : 30);
        read(world.oneIn(3) ? Ledger.REBUILT : other);
        read(ledger);
        attempt.commit();
      }
      case APPEND -> append(ledger, key());
      case COPY_VALUE -> copyValue(ledger);
      case UPSERT -> upsert(Ledger.TALLIES);
      case UPSERT_REBUILT -> upsert(Ledger.REBUILT);
      case CLAIM -> claim();
      case PAYMENT -> {
        attempt.begin();
        append(Ledger.ACCOUNTS, key());
        Pause.upTo(world, 10);
        append(Ledger.SAVINGS, key());
        attempt.commit();
      }
      case TRANSFER -> {
        transfer(ledger, other);
        attempt.commit();
      }
      case SAVEPOINT -> {
        transfer(Ledger.ACCOUNTS, Ledger.SAVINGS);
        attempt.run("SAVEPOINT s");
        upsert(Ledger.TALLIES);
        attempt.run("ROLLBACK TO s");
        attempt.touches.removeLast();
        attempt.commit();
      }
      case LOCK_THEN_WRITE -> {
        attempt.begin();
        readThenWrite(ledger, key(), " FOR UPDATE");
        attempt.commit();
      }
      case READ_THEN_WRITE -> {
        attempt.beginRepeatable();
        readThenWrite(ledger, key(), "");
        attempt.commit();
      }
      case MUTEX ->
          guardedBy(Mutex.values()[(int) (world.now() / MUTEX_NANOS % Mutex.SESSION.ordinal())]);
      case READ_INSIDE -> {
        transfer(ledger, other);
        think();
        readUnderOwnChanges();
        attempt.commit();
      }
      case MOVE -> funds.move(attempt);
      case TIP -> funds.tip(attempt);
      case ORDER -> order();
      case SLOW_WRITE ->
          write(
              ledger,
              key(),
              "UPDATE "
                  + ledger.table()
                  + APPEND
                  + " WHERE k = $2 AND (SELECT count(*) FROM pg_sleep(0.25)) = 1");
      case SWEEP -> sweep();
      case FLIP -> flip(attempt::run, world.anyOf(FLIPPED), "");
      case FORCE_FLIP -> writeAcrossForcedFlip(ledger);
      // The definition stays the same, but work that was planned under the old one is stale.
      case REDEFINE -> attempt.run("ALTER TABLE " + ledger.table() + " ALTER seen SET DEFAULT ''");
      case REBUILD -> inTransaction(world.anyOf(List.of(Redefinition.values())).statements());
      case RESTART_SEQUENCE -> restartSequence();
    }
  }

  private long key() {
    return world.random.nextInt(KEYS);
  }

  private void think() {
    Pause.upTo(world, world.oneIn(10) ? 300 : 20);
  }

  static Seen seen(String... row) {
    return new Seen(
        Long.parseLong(row[0]),
        Integer.parseInt(row[1]),
        Long.parseLong(row[2]),
        Long.parseLong(row[3]),
        1);
  }

  private void read(Ledger ledger) {
    boolean byKey = ledger.prefilled() && world.oneIn(2);
    long last = byKey ? key() : ledger.prefilled() ? KEYS - 1 : Integer.MAX_VALUE;
    attempt.run("SET turntable.engine = '" + world.anyOf(List.of("auto", "auto", "a", "b")) + "'");
    List<String[]> rows =
        attempt
            .run(
                "SELECT k, n, latest, total::bigint FROM "
                    + ledger.table()
                    + (byKey ? " WHERE k = $1" : " WHERE k <= $1"),
                last)
            .rows();
    attempt.scans.add(
        new Scan(ledger, byKey ? last : 0, last, rows.stream().map(Script::seen).toList()));
  }

  /** Under its own changes, what a transaction reads must be one committed snapshot. */
  private void readUnderOwnChanges() {
    List<String[]> rows =
        attempt
            .run(
                "SELECT k, n, latest, total, trail, 'ACCOUNTS' FROM accounts WHERE k < $1 UNION ALL SELECT k, n, latest, total, trail, 'SAVINGS' FROM savings",
                KEYS)
            .rows();
    for (Touch touch : attempt.touches) {
      attempt.scans.add(
          new Scan(
              touch.ledger(),
              0,
              KEYS - 1,
              rows.stream()
                  .filter(row -> row[5].equals(touch.ledger().name()))
                  .map(row ->
                      seen(row).latest() == attempt.id
                          ? seen(row).before(touch, row[4])
                          : seen(row))
                  .toList()));
    }
  }

  /**
   * The touch is noted first, since it may commit without an answer. Any RETURNING list starts with
   * n.
   */
  private Client.Answer write(Ledger ledger, long key, String sql) {
    attempt.touches.add(new Touch(ledger, key, attempt.id, Touch.ANYWHERE));
    Client.Answer answer = attempt.run(sql, attempt.id, key);
    expectPlace(
        answer.count() != 1
            ? Touch.MISSED
            : answer.rows().isEmpty()
                ? Touch.ANYWHERE
                : Integer.parseInt(answer.rows().getFirst()[0]));
    return answer;
  }

  private void expectPlace(int place) {
    Touch touch = attempt.touches.removeLast();
    attempt.touches.add(
        new Touch(
            touch.ledger(),
            touch.key(),
            touch.amount(),
            touch.place() == Touch.MISSED ? Touch.MISSED : place));
  }

  private void append(Ledger ledger, long key) {
    write(
        ledger,
        key,
        "UPDATE "
            + ledger.table()
            + APPEND
            + " WHERE k = $2"
            + (ledger == Ledger.SAVINGS ? " RETURNING n" : ""));
  }

  /** What a write reads of other rows must be one committed snapshot too. */
  private void copyValue(Ledger ledger) {
    write(
            ledger,
            1 + world.random.nextInt(KEYS - 1),
            "UPDATE "
                + ledger.table()
                + APPEND
                + ", seen = (SELECT concat_ws(' ', k, n, latest, total) FROM accounts WHERE k = 0) || ',' || (SELECT concat_ws(' ', k, n, latest, total) FROM savings WHERE k = 0) WHERE k = $2 RETURNING n, seen")
        .rows()
        .forEach(row -> {
          String[] rows = row[1].split(",", -1);
          attempt.scans.add(new Scan(Ledger.ACCOUNTS, 0, 0, List.of(seen(rows[0].split(" ", -1)))));
          attempt.scans.add(new Scan(Ledger.SAVINGS, 0, 0, List.of(seen(rows[1].split(" ", -1)))));
        });
  }

  private void upsert(Ledger ledger) {
    write(
        ledger,
        key(),
        "INSERT INTO "
            + ledger.table()
            + " AS t"
            + NEW_ROW
            + " ON CONFLICT (k) DO UPDATE SET n = t.n + 1, latest = $1, total = t.total + $1, trail = t.trail || excluded.trail");
  }

  /**
   * Clients race for one key. An error that tells of the winner's row means that the row is
   * committed.
   */
  private void claim() {
    long key = world.now() / CLAIM_NANOS;
    try {
      write(Ledger.ENTRIES, key, "INSERT INTO entries" + NEW_ROW);
      expectPlace(1);
    } catch (Client.Failure e) {
      if (!e.state.equals(SqlState.UNIQUE_VIOLATION.code())) {
        throw e;
      }
      attempt.touches.removeLast();
      if (attempt.run("SELECT k FROM entries WHERE k = $1", key).rows().isEmpty()) {
        journal.trouble("an error told of an uncommitted row: " + attempt);
      }
    }
  }

  /** Leaves its transaction open. The tables come in either order, so some deadlock. */
  private void transfer(Ledger from, Ledger to) {
    attempt.begin();
    append(from, key());
    think();
    long key = key();
    append(to, key);
    if (world.oneIn(2)
        && !attempt
            .run("SELECT latest FROM " + to.table() + " WHERE k = $1", key)
            .rows()
            .getFirst()[0]
            .equals(String.valueOf(attempt.id))) {
      expectPlace(Touch.MISSED);
    }
  }

  /** Even a transaction that is about to be refused must not see anyone come between. */
  private void readThenWrite(Ledger ledger, long key, String lock) {
    String read = "SELECT n FROM " + ledger.table() + " WHERE k = $1";
    long count = attempt.run(read + lock, key).number();
    think();
    if (world.oneIn(3)) {
      requireUndisturbed(count, attempt.run(read, key));
    }
    String update = "UPDATE " + ledger.table() + APPEND + " WHERE k = $2";
    if (world.oneIn(2)) {
      requireUndisturbed(count + 1, write(ledger, key, update + " RETURNING n"));
    } else {
      write(ledger, key, update);
    }
    expectPlace((int) count + 1);
    think();
  }

  private void requireUndisturbed(long expected, Client.Answer answer) {
    if (answer.number() != expected) {
      journal.trouble("an answer showed the work of another holder of its lock: " + attempt);
    }
  }

  /** Only the mutex keeps others from between the read and the write. */
  private void guardedBy(Mutex mutex) {
    attempt.begin();
    if (attempt.run(mutex.enter()).count() > 0 || !mutex.givesRow()) {
      readThenWrite(Ledger.GUARDED, mutex.ordinal(), "");
      if (!mutex.leave().isEmpty()) {
        attempt.run(mutex.leave());
      }
    }
    attempt.commit();
  }

  private void order() {
    attempt.begin();
    append(Ledger.ACCOUNTS, key());
    write(Ledger.ORDERS, attempt.id, "INSERT INTO orders" + NEW_ROW);
    think();
    write(
        Ledger.LINES,
        attempt.id,
        "INSERT INTO lines" + NEW_ROW.replace("'')", "'', currval('orders_number_seq'))"));
    attempt.commit();
  }

  private void restartSequence() {
    inTransaction(List.of(Redefinition.restartOfSequence(attempt.id, world.random)));
  }

  private void inTransaction(List<String> statements) {
    attempt.begin();
    for (String statement : statements) {
      attempt.run(statement);
      Pause.upTo(world, 30);
    }
    attempt.commit();
  }

  /** On a large table this takes no locks, and catches up with the short writes. */
  private void sweep() {
    LongStream.range(0, KEYS)
        .forEach(key ->
            attempt.touches.add(new Touch(Ledger.ACCOUNTS, key, attempt.id, Touch.ANYWHERE)));
    attempt.run("UPDATE accounts" + APPEND, attempt.id);
  }

  /** The catalog's own account, for what SQL does not show. */
  static ReadPoint readPoint(Client client, long... tableIds) {
    while (true) {
      ReadPoint point =
          client
              .proxy
              .catalog
              .readPoint(tableIds, Deadline.after(Duration.ofSeconds(1)))
              .exceptionally(_ -> null)
              .join();
      if (point != null) {
        return point;
      }
      Pause.of(CLAIM_NANOS);
    }
  }

  private void flip(Function<String, Client.Answer> session, String table, String force) {
    List<String[]> routes =
        session
            .apply("SELECT engine FROM turntable.routes WHERE table_name = '" + table + "'")
            .rows();
    if (routes.size() != 1) {
      journal.trouble(
          "turntable.routes lists " + table + " " + routes.size() + " times: " + attempt);
      return;
    }
    String other = routes.getFirst()[0].equals("a") ? "b" : "a";
    var _ = session.apply("ALTER TABLE " + table + " SET ENGINE " + other + force);
  }

  private void writeAcrossForcedFlip(Ledger ledger) {
    long id = attempt.run("SELECT '" + ledger.table() + "'::regclass::oid").number();
    attempt.begin();
    append(ledger, key());
    long epoch = readPoint(attempt.client, id).tables().get(id).route().epoch();
    flip(new Client(attempt.client.proxy)::run, ledger.table(), " FORCE");
    if (epoch < readPoint(attempt.client, id).tables().get(id).route().trustedSince()) {
      attempt.expectNoEffect();
    }
    attempt.commit();
  }
}
