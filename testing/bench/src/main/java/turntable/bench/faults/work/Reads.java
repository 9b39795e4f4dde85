package turntable.bench.faults.work;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event.Read;
import turntable.bench.faults.history.Event.Scan;
import turntable.bench.faults.history.Event.Seen;
import turntable.bench.faults.history.Ledger;

/** One read in the making. */
final class Reads {
  enum Kind {
    READ_KEY,
    READ_RANGE,
    READ_TABLES,
    REPEATABLE_READ,
    READ_BATCHES
  }

  private static final List<Ledger> SMALL =
      List.of(
          Ledger.ACCOUNTS,
          Ledger.SAVINGS,
          Ledger.PAYOUTS,
          Ledger.TALLIES,
          Ledger.ENTRIES,
          Ledger.REBUILT);

  private final Session session;
  private final Keys keys;
  private final List<Scan> scans = new ArrayList<>();

  Reads(Session session, Keys keys) {
    this.session = session;
    this.keys = keys;
  }

  Read run(Kind kind, RandomGenerator random) {
    Ledger ledger = SMALL.get(random.nextInt(SMALL.size()));
    return read(
        Workload.label(kind),
        switch (kind) {
          case READ_KEY ->
              () -> readKey(ledger, keys.windowStart(ledger) + random.nextInt(Keys.WINDOW));
          case READ_RANGE -> () -> scan(List.of(window(ledger)));
          case READ_TABLES -> () -> scan(windows());
          case REPEATABLE_READ -> this::readRepeatably;
          case READ_BATCHES -> () -> scan(List.of(window(Ledger.BATCHES), window(Ledger.ENTRIES)));
        });
  }

  /** Reads a whole table on one engine. */
  Read whole(Ledger ledger, String engine) {
    return read(
        "last read, with batches",
        () -> {
          session.execute("SET turntable.engine = '" + engine + "'");
          scan(
              List.of(
                  emptyScan(
                      ledger,
                      0,
                      ledger.prefilled()
                          ? Ledger.PREFILLED_KEYS - 1
                          : keys.lastId() + Ledger.PREFILLED_KEYS)));
        });
  }

  List<Scan> windows() {
    return SMALL.stream().map(this::window).toList();
  }

  /** One statement for each window, so that only the time holds them together. */
  Read asOf(String time, List<Scan> windows) {
    return read(
        "read the past",
        () -> {
          session.begin("READ COMMITTED");
          session.execute("SET LOCAL turntable.as_of = '" + time + "'");
          for (Scan window : windows) {
            scan(List.of(emptyScan(window.ledger(), window.from(), window.to())));
          }
          session.commit();
        });
  }

  private Read read(String kind, Session.Action action) {
    Call call = session.attempt(kind, action);
    return new Read(call, scans);
  }

  private Scan window(Ledger ledger) {
    return emptyScan(ledger, keys.windowStart(ledger), keys.windowEnd(ledger));
  }

  private static Scan emptyScan(Ledger ledger, long from, long to) {
    return new Scan(ledger, from, to, new ArrayList<>());
  }

  static Seen seen(ResultSet row) throws SQLException {
    return new Seen(
        row.getLong("k"),
        row.getInt("n"),
        row.getLong("latest"),
        row.getLong("total"),
        row.getInt("copies"));
  }

  private void readKey(Ledger ledger, long key) throws SQLException {
    scans.add(
        new Scan(
            ledger,
            key,
            key,
            session.query(
                "SELECT k, n, latest, total::bigint, 1 AS copies FROM "
                    + ledger.table()
                    + " WHERE k = ?",
                Reads::seen,
                key)));
  }

  private void readRepeatably() throws SQLException {
    session.begin("REPEATABLE READ");
    for (Ledger ledger :
        List.of(Ledger.ACCOUNTS, Ledger.SAVINGS, Ledger.ENTRIES, Ledger.REBUILT, Ledger.ACCOUNTS)) {
      scan(List.of(window(ledger)));
      Workload.pause(Duration.ofMillis(2));
    }
    session.commit();
  }

  /** Fills all the scans from one statement. */
  private void scan(List<Scan> wanted) throws SQLException {
    String sql =
        IntStream.range(0, wanted.size())
            .mapToObj(i ->
                "SELECT "
                    + i
                    + " AS scan, k, n, latest, total::bigint, count(*) AS copies FROM "
                    + wanted.get(i).ledger().table()
                    + " WHERE k BETWEEN ? AND ? GROUP BY k, n, latest, total")
            .collect(Collectors.joining(" UNION ALL "));
    long[] bounds =
        wanted.stream().flatMapToLong(scan -> LongStream.of(scan.from(), scan.to())).toArray();
    session
        .query(sql, row -> Map.entry(row.getInt("scan"), seen(row)), bounds)
        .forEach(row -> wanted.get(row.getKey()).found().add(row.getValue()));
    scans.addAll(wanted);
  }
}
