package turntable.bench.faults.work;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event.Touch;
import turntable.bench.faults.history.Event.Write;
import turntable.bench.faults.history.Ledger;

/**
 * One write in the making. Each touch is noted before it is sent, since it may commit without an
 * answer.
 */
final class Writes {
  enum Kind {
    INSERT,
    APPEND,
    APPEND_RETURNING,
    UPSERT,
    TRANSFER,
    SAVEPOINT,
    ROLLBACK,
    PAYOUT,
    REPEATABLE_WRITE,
    INSERT_BATCH,
    COPY_BATCH,
    UPDATE_BATCH,
    MOVE_BATCH
  }

  private static final String READ_COMMITTED = "READ COMMITTED";
  private static final String APPEND =
      " SET n = n + 1, latest = ?, total = total + ?, trail = trail || ' ' || CAST(? AS text) WHERE k = ?";
  private static final String NEW_ROW = " VALUES (?, 0, 1, ?, ?, ' ' || CAST(? AS text))";
  private static final int LONGEST_THOUGHT_MILLIS = 8;

  private final Session session;
  private final Keys keys;
  private final RandomGenerator random;
  private final long id;
  private final List<Touch> touches = new ArrayList<>();

  Writes(Session session, Keys keys, RandomGenerator random) {
    this.session = session;
    this.keys = keys;
    this.random = random;
    this.id = keys.nextId();
  }

  Write run(Kind kind) {
    Call call =
        session.attempt(
            Workload.label(kind),
            switch (kind) {
              case INSERT -> this::insertEntry;
              case APPEND ->
                  () -> append(Ledger.ACCOUNTS, pick(Ledger.ACCOUNTS), id, Touch.ANYWHERE);
              case APPEND_RETURNING -> this::appendReturning;
              case UPSERT -> this::upsert;
              case TRANSFER ->
                  () -> {
                    transfer();
                    session.commit();
                  };
              case SAVEPOINT -> this::transferWithSavepoint;
              case ROLLBACK ->
                  () -> {
                    transfer();
                    session.rollBack();
                  };
              case PAYOUT -> this::payOnce;
              case REPEATABLE_WRITE -> this::readThenWrite;
              case INSERT_BATCH -> this::insertBatch;
              case COPY_BATCH -> this::copyBatch;
              case UPDATE_BATCH -> this::updateBatch;
              case MOVE_BATCH ->
                  () -> {
                    session.begin(READ_COMMITTED);
                    updateBatch();
                    insertEntry();
                    think();
                    session.commit();
                  };
            });
    return new Write(call, id, touches);
  }

  private long pick(Ledger ledger) {
    return keys.windowStart(ledger) + random.nextInt(Keys.WINDOW);
  }

  /** Keeps a transaction open, so that flips and faults land inside it. */
  private void think() {
    Workload.pause(Duration.ofMillis(random.nextInt(LONGEST_THOUGHT_MILLIS)));
  }

  private void learnPlace(int place) {
    Touch touch = touches.removeLast();
    touches.add(
        new Touch(
            touch.ledger(),
            touch.key(),
            touch.amount(),
            touch.place() == Touch.MISSED ? Touch.MISSED : place));
  }

  private void expectWholeKey(long rows) {
    if (rows != touches.getLast().ledger().rowsPerKey()) {
      learnPlace(Touch.MISSED);
    }
  }

  /**
   * Takes the place from a statement that returns the count and latest id of the row just written.
   */
  private void expectOwnWrite(String sql, long... parameters) throws SQLException {
    List<Integer> places =
        session.query(sql, row -> row.getLong(2) == id ? row.getInt(1) : Touch.MISSED, parameters);
    learnPlace(places.size() == 1 ? places.getFirst() : Touch.MISSED);
  }

  private void append(Ledger ledger, long key, long amount, int place) throws SQLException {
    touches.add(new Touch(ledger, key, amount, place));
    expectWholeKey(session.execute("UPDATE " + ledger.table() + APPEND, id, amount, id, key));
  }

  private void insertEntry() throws SQLException {
    touches.add(new Touch(Ledger.ENTRIES, id, id, 1));
    expectWholeKey(session.execute("INSERT INTO entries" + NEW_ROW, id, id, id, id));
  }

  private void appendReturning() throws SQLException {
    long key = pick(Ledger.SAVINGS);
    touches.add(new Touch(Ledger.SAVINGS, key, id, Touch.ANYWHERE));
    expectOwnWrite("UPDATE savings" + APPEND + " RETURNING n, latest", id, id, id, key);
  }

  private void upsert() throws SQLException {
    long key = pick(Ledger.TALLIES);
    touches.add(new Touch(Ledger.TALLIES, key, id, Touch.ANYWHERE));
    expectWholeKey(
        session.execute(
            "INSERT INTO tallies AS t"
                + NEW_ROW
                + " ON CONFLICT (k) DO UPDATE SET n = t.n + 1, latest = excluded.latest, total = t.total + excluded.total, trail = t.trail || excluded.trail",
            key,
            id,
            id,
            id));
  }

  /**
   * Leaves its transaction open. A few go against the usual order of tables, and so may deadlock.
   */
  private void transfer() throws SQLException {
    List<Ledger> ledgers = List.of(Ledger.ACCOUNTS, Ledger.SAVINGS);
    ledgers = random.nextInt(10) == 0 ? ledgers.reversed() : ledgers;
    session.begin(READ_COMMITTED);
    append(ledgers.getFirst(), pick(ledgers.getFirst()), -id, Touch.ANYWHERE);
    think();
    long key = pick(ledgers.getLast());
    append(ledgers.getLast(), key, id, Touch.ANYWHERE);
    if (random.nextBoolean()) {
      expectOwnWrite("SELECT n, latest FROM " + ledgers.getLast().table() + " WHERE k = ?", key);
    }
  }

  private void transferWithSavepoint() throws SQLException {
    transfer();
    session.execute("SAVEPOINT s");
    upsert();
    session.execute("ROLLBACK TO s");
    touches.removeLast();
    session.commit();
  }

  /** Claims the first place in the payout's trail, so paying twice breaks that claim. */
  private void payOnce() throws SQLException {
    long key = keys.windowStart(Ledger.PAYOUTS);
    session.begin(READ_COMMITTED);
    if (session
        .query("SELECT n FROM payouts WHERE k = ? FOR UPDATE", row -> row.getInt(1), key)
        .equals(List.of(0))) {
      think();
      append(Ledger.PAYOUTS, key, id, 1);
      insertEntry();
    }
    session.commit();
  }

  private void readThenWrite() throws SQLException {
    long key = pick(Ledger.SAVINGS);
    session.begin("REPEATABLE READ");
    List<Integer> counts =
        session.query("SELECT n FROM savings WHERE k = ?", row -> row.getInt(1), key);
    think();
    append(Ledger.SAVINGS, key, id, counts.size() == 1 ? counts.getFirst() + 1 : Touch.MISSED);
    session.commit();
  }

  private void insertBatch() throws SQLException {
    touches.add(new Touch(Ledger.BATCHES, id, id, 1));
    expectWholeKey(
        session.execute(
            "INSERT INTO batches SELECT ?, p, 1, ?, ?, ' ' || CAST(? AS text) FROM generate_series(1, "
                + Ledger.BATCHES.rowsPerKey()
                + ") AS g (p)",
            id,
            id,
            id,
            id));
    keys.inserted(id);
  }

  private void copyBatch() throws SQLException {
    touches.add(new Touch(Ledger.BATCHES, id, id, 1));
    expectWholeKey(
        session.copy(
            "COPY batches (k, part, n, latest, total, trail) FROM STDIN",
            IntStream.rangeClosed(1, Ledger.BATCHES.rowsPerKey())
                .mapToObj(part -> id + "\t" + part + "\t1\t" + id + "\t" + id + "\t " + id + "\n")
                .collect(Collectors.joining())));
    keys.inserted(id);
  }

  private void updateBatch() throws SQLException {
    long key = keys.lastBatch();
    if (key > 0) {
      append(Ledger.BATCHES, key, id, Touch.ANYWHERE);
    }
  }
}
