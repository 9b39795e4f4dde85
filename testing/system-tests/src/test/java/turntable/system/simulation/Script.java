package turntable.system.simulation;

import java.util.List;
import java.util.stream.LongStream;
import turntable.bench.faults.history.Event.Scan;
import turntable.bench.faults.history.Event.Seen;
import turntable.bench.faults.history.Event.Touch;
import turntable.bench.faults.history.Ledger;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Route;
import turntable.catalog.api.TableHead;
import turntable.catalog.simulation.World;
import turntable.proxy.dispatch.Cancellation;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.Transaction.Isolation;
import turntable.sql.SqlException;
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
    SLOW_WRITE,
    SWEEP,
    FLIP,
    FORCE_FLIP,
    REDEFINE
  }

  /** Few, so that writes collide. */
  static final int KEYS = 3;

  private static final String APPEND =
      " SET n = n + 1, latest = $1, total = total + $1, trail = trail || ' ' || CAST($1 AS text)";
  private static final String NEW_ROW = " VALUES ($2, 1, $1, $1, ' ' || CAST($1 AS text), '')";
  private static final long CLAIM_NANOS = 100_000_000;

  private final World world;
  private final Journal journal;
  private final Attempt attempt;

  Script(World world, Journal journal, Attempt attempt) {
    this.world = world;
    this.journal = journal;
    this.attempt = attempt;
  }

  void run(Kind kind) {
    Ledger ledger = world.oneIn(2) ? Ledger.ACCOUNTS : Ledger.SAVINGS;
    Ledger other = ledger == Ledger.ACCOUNTS ? Ledger.SAVINGS : Ledger.ACCOUNTS;
    switch (kind) {
      case READ -> read(world.anyOf(Books.LEDGERS));
      case REPEATABLE_READ -> {
        attempt.begin(Isolation.REPEATABLE_READ);
        read(ledger);
        Pause.upTo(world, world.oneIn(4) ? 1_500 : 30);
        read(other);
        read(ledger);
      }
      case APPEND -> append(ledger, key());
      case COPY_VALUE -> copyValue(ledger);
      case UPSERT -> upsert();
      case CLAIM -> claim();
      case PAYMENT -> {
        attempt.begin(Isolation.READ_COMMITTED);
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
        Transaction transaction = transfer(Ledger.ACCOUNTS, Ledger.SAVINGS);
        Transaction.Savepoint savepoint = transaction.savepoint();
        upsert();
        transaction.rollbackTo(savepoint);
        attempt.touches.removeLast();
        attempt.commit();
      }
      case LOCK_THEN_WRITE -> readThenWrite(ledger, Isolation.READ_COMMITTED, " FOR UPDATE");
      case READ_THEN_WRITE -> readThenWrite(ledger, Isolation.REPEATABLE_READ, "");
      case SLOW_WRITE ->
          write(
              ledger,
              key(),
              "UPDATE "
                  + ledger.table()
                  + APPEND
                  + " WHERE k = $2 AND (SELECT count(*) FROM pg_sleep(0.25)) = 1");
      case SWEEP -> sweep();
      case FLIP -> flip(world.anyOf(Books.LEDGERS), false);
      case FORCE_FLIP -> writeAcrossForcedFlip(ledger);
      case REDEFINE -> redefine(ledger);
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
    long last = ledger.prefilled() ? KEYS - 1 : Integer.MAX_VALUE;
    List<String[]> rows =
        attempt
            .runOn(
                world.oneIn(2) ? null : world.anyOf(List.of(Engine.values())),
                "SELECT k, n, latest, total FROM " + ledger.table() + " WHERE k <= $1",
                last)
            .rows();
    attempt.scans.add(new Scan(ledger, 0, last, rows.stream().map(Script::seen).toList()));
  }

  /**
   * The touch is noted first, since it may commit without an answer. Any RETURNING list starts with
   * n.
   */
  private Books.Answer write(Ledger ledger, long key, String sql) {
    attempt.touches.add(new Touch(ledger, key, attempt.id, Touch.ANYWHERE));
    Books.Answer answer = attempt.run(sql, attempt.id, key);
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

  private void upsert() {
    write(
        Ledger.TALLIES,
        key(),
        "INSERT INTO tallies AS t"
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
    } catch (SqlException e) {
      if (e.state() != SqlState.UNIQUE_VIOLATION) {
        throw e;
      }
      attempt.touches.removeLast();
      if (attempt.run("SELECT k FROM entries WHERE k = $1", key).rows().isEmpty()) {
        journal.trouble("an error told of an uncommitted row: " + attempt);
      }
    }
  }

  /** Leaves its transaction open. The tables come in either order, so some deadlock. */
  private Transaction transfer(Ledger from, Ledger to) {
    Transaction transaction = attempt.begin(Isolation.READ_COMMITTED);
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
    return transaction;
  }

  private void readThenWrite(Ledger ledger, Isolation isolation, String lock) {
    long key = key();
    attempt.begin(isolation);
    int count =
        Integer.parseInt(
            attempt
                .run("SELECT n FROM " + ledger.table() + " WHERE k = $1" + lock, key)
                .rows()
                .getFirst()[0]);
    think();
    append(ledger, key);
    expectPlace(count + 1);
    think();
    attempt.commit();
  }

  /** On a large table this takes no locks, and catches up with the short writes. */
  private void sweep() {
    LongStream.range(0, KEYS)
        .forEach(key ->
            attempt.touches.add(new Touch(Ledger.ACCOUNTS, key, attempt.id, Touch.ANYWHERE)));
    attempt.run("UPDATE accounts" + APPEND, attempt.id);
  }

  private TableHead head(Ledger ledger) {
    return attempt
        .dispatcher
        .readPoint(new long[] {attempt.books.id(ledger)})
        .tables()
        .get(attempt.books.id(ledger));
  }

  /** Returns the route that it moved from. */
  private Route flip(Ledger ledger, boolean force) {
    Route route = head(ledger).route();
    attempt.dispatcher.flip(
        new long[] {attempt.books.id(ledger)},
        route.engine() == Engine.A ? Engine.B : Engine.A,
        force);
    return route;
  }

  private void writeAcrossForcedFlip(Ledger ledger) {
    Transaction transaction = attempt.begin(Isolation.READ_COMMITTED);
    append(ledger, key());
    // Otherwise a lost lock may have the proxy compute it all again, on the trusted engine.
    transaction.rollbackTo(transaction.savepoint());
    if (flip(ledger, true).epoch() < head(ledger).route().trustedSince()) {
      attempt.expectNoEffect();
    }
    attempt.commit();
  }

  /** The definition stays the same, but work that was planned under the old one is stale. */
  private void redefine(Ledger ledger) {
    long definedAt = head(ledger).definedAt();
    Transaction transaction = attempt.begin(Isolation.READ_COMMITTED);
    transaction.lockTable(
        attempt.books.tables.relation(ledger.table()), definedAt, new Cancellation());
    transaction.stage(
        new EntryChange.Replace(attempt.books.tables.entry(ledger.table()), definedAt));
    attempt.commit();
  }
}
