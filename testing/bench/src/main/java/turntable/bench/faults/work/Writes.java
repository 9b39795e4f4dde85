package turntable.bench.faults.work;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.Event.Read;
import turntable.bench.faults.history.Event.Scan;
import turntable.bench.faults.history.Event.Seen;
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
    WHOLE_TRANSFER,
    WHOLE_ROLLBACK,
    WHOLE_ORPHAN,
    TRANSFER_BY_FUNCTION,
    PAYOUT,
    REPEATABLE_WRITE,
    READ_INSIDE,
    ORDER,
    UPSERT_REBUILT,
    INSERT_BATCH,
    COPY_BATCH,
    UPDATE_BATCH,
    UPSERT_BATCH,
    MOVE_BATCH
  }

  private static final String READ_COMMITTED = "READ COMMITTED";
  private static final String APPEND =
      " SET n = n + 1, latest = ?, total = total + ?, trail = trail || ' ' || CAST(? AS text) WHERE k = ?";
  private static final String NEW_ROW = " VALUES (?, 0, 1, ?, ?, ' ' || CAST(? AS text))";
  private static final String INSERT_BATCH =
      "INSERT INTO batches AS t SELECT ?, p, 1, ?, ?, ' ' || CAST(? AS text) FROM generate_series(1, "
          + Ledger.BATCHES.rowsPerKey()
          + ") AS g (p)";
  private static final String MERGE =
      " DO UPDATE SET n = t.n + 1, latest = excluded.latest, total = t.total + excluded.total, trail = t.trail || excluded.trail";
  private static final int LONGEST_THOUGHT_MILLIS = 8;

  private static final String WHOLE = "UPDATE accounts" + APPEND + "; UPDATE savings" + APPEND;

  /** Its second write takes a value from its first, which may have another writer. */
  static final List<String> SET_UP =
      List.of(
          """
          CREATE FUNCTION transfer(id bigint, source bigint, target bigint) RETURNS void LANGUAGE plpgsql AS $$
          DECLARE seen bigint; BEGIN
            UPDATE accounts SET n = n + 1, latest = id, total = total - id, trail = trail || ' ' || id
              WHERE k = source RETURNING latest INTO STRICT seen;
            UPDATE savings SET n = n + 1, latest = seen, total = total + seen, trail = trail || ' ' || seen
              WHERE k = target;
          END $$
          """);

  private final Session session;
  private final Keys keys;
  private final RandomGenerator random;
  private final long id;
  private final List<Touch> touches = new ArrayList<>();
  private final List<Scan> scans = new ArrayList<>();

  Writes(Session session, Keys keys, RandomGenerator random) {
    this.session = session;
    this.keys = keys;
    this.random = random;
    this.id = keys.nextId();
  }

  List<Event> run(Kind kind) {
    return attempt(
        Workload.label(kind),
        switch (kind) {
          case INSERT -> this::insertEntry;
          case APPEND -> () -> append(Ledger.ACCOUNTS, pick(Ledger.ACCOUNTS), id, Touch.ANYWHERE);
          case APPEND_RETURNING -> this::appendReturning;
          case UPSERT -> () -> upsert(Ledger.TALLIES);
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
          case WHOLE_TRANSFER -> () -> session.execute(WHOLE, wholeTransfer());
          case WHOLE_ROLLBACK -> () -> session.executeAndRollBack(WHOLE, wholeTransfer());
          case WHOLE_ORPHAN -> this::transferWithOrphan;
          case TRANSFER_BY_FUNCTION ->
              () -> session.execute("SELECT transfer(?, ?, ?)", id, touch(-id), touch(id));
          case PAYOUT -> this::payOnce;
          case REPEATABLE_WRITE -> this::readThenWrite;
          case READ_INSIDE -> this::transferAndRead;
          case ORDER -> this::order;
          case UPSERT_REBUILT -> () -> upsert(Ledger.REBUILT);
          case UPSERT_BATCH -> this::upsertBatch;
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
  }

  /** Reads a count and takes the next place, with only the mutex to keep others from between. */
  List<Event> guardedBy(Mutex mutex) {
    long key = keys.windowStart(Ledger.GUARDED) + mutex.ordinal();
    List<Event> events =
        attempt(
            "under lock: " + Workload.label(mutex),
            () -> {
              session.begin(READ_COMMITTED);
              if (enter(mutex)) {
                appendAfterReading(Ledger.GUARDED, key);
                if (!mutex.leave().isEmpty()) {
                  session.execute(mutex.leave());
                }
              }
              session.commit();
            });
    if (mutex == Mutex.SESSION) {
      try {
        session.execute(Mutex.END_SESSION_LOCKS);
      } catch (SQLException e) {
        session.close();
      }
    }
    return events;
  }

  private boolean enter(Mutex mutex) throws SQLException {
    if (mutex.givesRow()) {
      return !session.query(mutex.enter(), _ -> true).isEmpty();
    }
    session.execute(mutex.enter());
    return true;
  }

  private List<Event> attempt(String kind, Session.Action action) {
    Write write = new Write(session.attempt(kind, action), id, touches);
    return scans.isEmpty()
        ? List.of(write)
        : List.of(write, new Read(write.call().answered("read inside, its query"), scans));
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

  private void upsert(Ledger ledger) throws SQLException {
    long key = pick(ledger);
    touches.add(new Touch(ledger, key, id, Touch.ANYWHERE));
    expectWholeKey(
        session.execute(
            "INSERT INTO " + ledger.table() + " AS t" + NEW_ROW + " ON CONFLICT (k)" + MERGE,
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

  /** Picks the row that a transfer takes from, or gives to. */
  private long touch(long amount) {
    Ledger ledger = amount < 0 ? Ledger.ACCOUNTS : Ledger.SAVINGS;
    touches.add(new Touch(ledger, pick(ledger), amount, Touch.ANYWHERE));
    return touches.getLast().key();
  }

  /** The parameters of {@link #WHOLE}. */
  private long[] wholeTransfer() {
    return new long[] {id, -id, id, touch(-id), id, id, id, touch(id)};
  }

  /** No owner has a negative key. If this is acknowledged all the same, the checker finds out. */
  private void transferWithOrphan() throws SQLException {
    try {
      session.execute(WHOLE + "; INSERT INTO holdings VALUES (-1, -1)", wholeTransfer());
    } catch (SQLException e) {
      if (!Families.VIOLATION.equals(e.getSQLState())) {
        throw e;
      }
      session.rollBack();
    }
  }

  private void transferWithSavepoint() throws SQLException {
    transfer();
    session.execute("SAVEPOINT s");
    upsert(Ledger.TALLIES);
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
    session.begin("REPEATABLE READ");
    appendAfterReading(Ledger.SAVINGS, pick(Ledger.SAVINGS));
    session.commit();
  }

  private void appendAfterReading(Ledger ledger, long key) throws SQLException {
    List<Integer> counts =
        session.query(
            "SELECT n FROM " + ledger.table() + " WHERE k = ?", row -> row.getInt(1), key);
    think();
    append(ledger, key, id, counts.size() == 1 ? counts.getFirst() + 1 : Touch.MISSED);
  }

  /**
   * Under its own changes, what it reads must be one committed snapshot, even if it never commits.
   */
  private void transferAndRead() throws SQLException {
    transfer();
    think();
    long from = touches.stream().mapToLong(Touch::key).min().orElseThrow();
    long to = from + Keys.WINDOW - 1;
    List<Scan> found =
        touches.stream()
            .map(touch -> new Scan(touch.ledger(), from, to, new ArrayList<>()))
            .toList();
    session.query(
        IntStream.range(0, found.size())
            .mapToObj(i ->
                "SELECT %d AS touch, k, n, latest, total, 1 AS copies, right(trail, 40) AS tail FROM %s WHERE k BETWEEN %d AND %d"
                    .formatted(i, found.get(i).ledger().table(), from, to))
            .collect(Collectors.joining(" UNION ALL ")),
        row -> {
          int i = row.getInt("touch");
          Seen seen = Reads.seen(row);
          return found
              .get(i)
              .found()
              .add(seen.latest() == id ? seen.before(touches.get(i), row.getString("tail")) : seen);
        });
    scans.addAll(found);
    session.commit();
  }

  /** The update makes it collide with others, which must not cause the value to be drawn again. */
  private void order() throws SQLException {
    session.begin(READ_COMMITTED);
    append(Ledger.ACCOUNTS, pick(Ledger.ACCOUNTS), id, Touch.ANYWHERE);
    touches.add(new Touch(Ledger.ORDERS, id, id, 1));
    expectWholeKey(session.execute("INSERT INTO orders" + NEW_ROW, id, id, id, id));
    think();
    touches.add(new Touch(Ledger.LINES, id, id, 1));
    expectWholeKey(
        session.execute(
            "INSERT INTO lines VALUES (?, 0, 1, ?, ?, ' ' || CAST(? AS text), currval('orders_number_seq'))",
            id,
            id,
            id,
            id));
    session.commit();
  }

  private void insertBatch() throws SQLException {
    touches.add(new Touch(Ledger.BATCHES, id, id, 1));
    expectWholeKey(session.execute(INSERT_BATCH, id, id, id, id));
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

  private void upsertBatch() throws SQLException {
    long key = keys.lastBatch();
    if (key > 0) {
      touches.add(new Touch(Ledger.BATCHES, key, id, Touch.ANYWHERE));
      expectWholeKey(
          session.execute(INSERT_BATCH + " ON CONFLICT (k, part)" + MERGE, key, id, id, id));
    }
  }

  private void updateBatch() throws SQLException {
    long key = keys.lastBatch();
    if (key > 0) {
      append(Ledger.BATCHES, key, id, Touch.ANYWHERE);
    }
  }
}
