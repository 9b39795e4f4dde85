package turntable.bench.faults.work;

import static turntable.bench.faults.work.Workload.any;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.bench.faults.history.Event;

/**
 * Work with deletes, {@code MERGE}, views, partitions and indexes. Parcels go from table to table,
 * and each write files a waybill with the number that it handled. So every snapshot has each parcel
 * once, and as many handlings in the parcels as in the waybills.
 */
public final class Parcels {
  public enum Kind {
    HANDLE,
    HANDLE_AT_ONCE,
    CENSUS,
    DEFINE
  }

  public static final List<String> TABLES = List.of("depot", "vans", "yard", "waybills", "shelves");

  static final String COUNTER = "CREATE OR REPLACE VIEW counter AS TABLE depot";

  private static final List<String> PLACES = List.of("depot", "vans", "yard");
  private static final List<String> WAYS_IN = List.of("depot", "counter", "vans", "vans_0", "yard");
  private static final String COLUMNS = "id, lane, shelf, label, handled";
  private static final String DUPLICATE = "23505";
  private static final int SHELVES = 3;

  private final int count;
  private final boolean changesLanes;
  private final Definitions definitions = new Definitions();
  private volatile long acknowledged;

  /**
   * @param changesLanes whether rows move between partitions, for which PostgreSQL too gives a
   *     writer that waits {@code 40001}
   */
  public Parcels(int count, boolean changesLanes) {
    this.count = count;
    this.changesLanes = changesLanes;
  }

  /** Each statement is safe to repeat. */
  public List<String> setUp() {
    String table =
        "CREATE TABLE IF NOT EXISTS %s (id integer, lane integer, shelf integer, label integer, handled bigint%s)";
    return List.of(
        "CREATE TABLE IF NOT EXISTS shelves (id integer PRIMARY KEY)",
        "INSERT INTO shelves SELECT generate_series(0, %d) ON CONFLICT DO NOTHING"
            .formatted(SHELVES - 1),
        table.formatted(
            "depot", ", PRIMARY KEY (id), UNIQUE (label), FOREIGN KEY (shelf) REFERENCES shelves"),
        table.formatted("vans", ", PRIMARY KEY (id, lane)") + " PARTITION BY LIST (lane)",
        table.formatted("yard", ""),
        "CREATE TABLE IF NOT EXISTS vans_0 PARTITION OF vans FOR VALUES IN (0)",
        "CREATE TABLE IF NOT EXISTS vans_1 PARTITION OF vans FOR VALUES IN (1)",
        "CREATE TABLE IF NOT EXISTS waybills (id bigint PRIMARY KEY, handled bigint)",
        "CREATE INDEX IF NOT EXISTS depot_shelf ON depot (shelf) INCLUDE (handled)",
        "CREATE INDEX IF NOT EXISTS vans_shelf ON vans (shelf)",
        "CREATE INDEX IF NOT EXISTS yard_shelf ON yard (shelf)",
        "INSERT INTO waybills VALUES (0, 0) ON CONFLICT DO NOTHING",
        "INSERT INTO depot SELECT g, g %% 2, g %% %d, g, 0 FROM generate_series(0, %d) g ON CONFLICT DO NOTHING"
            .formatted(SHELVES, count - 1),
        COUNTER,
        "CREATE OR REPLACE VIEW parcels AS TABLE depot UNION ALL TABLE vans UNION ALL TABLE yard",
        "CREATE OR REPLACE VIEW census AS SELECT count(*) AS parcels, count(DISTINCT id) AS ids, sum(handled) - (SELECT sum(handled) FROM waybills) AS unbilled FROM parcels",
        "CREATE MATERIALIZED VIEW IF NOT EXISTS last_census AS TABLE census");
  }

  /** {@code id} is the operation's own, and above zero. */
  public void run(Kind kind, Courier courier, long id, RandomGenerator random) throws SQLException {
    try {
      switch (kind) {
        case HANDLE -> handle(courier, id, random);
        case HANDLE_AT_ONCE -> handleAtOnce(courier, id, random);
        case CENSUS -> check(courier, any(checks(random), random));
        case DEFINE -> definitions.change(courier, id, random);
      }
    } catch (SQLException e) {
      // Two parcels may come to have one label, which the depot refuses.
      if (!DUPLICATE.equals(e.getSQLState()) || !e.toString().contains("depot_label_key")) {
        throw e;
      }
      courier.rollBack();
    }
  }

  private String some(RandomGenerator random) {
    return any(
        List.of(
            "id = " + random.nextInt(count),
            "label = " + random.nextInt(count),
            "shelf = " + random.nextInt(SHELVES),
            "lane = " + random.nextInt(2)),
        random);
  }

  private void handleAtOnce(Courier courier, long id, RandomGenerator random) throws SQLException {
    int from = random.nextInt(PLACES.size());
    String to = PLACES.get((from + random.nextInt(1, PLACES.size())) % PLACES.size());
    courier.intends(waybill(id), true);
    courier.execute(
        "WITH sent AS (DELETE FROM %s WHERE %s RETURNING *), received AS (INSERT INTO %s SELECT %s + 1 FROM sent) INSERT INTO waybills SELECT %d, count(*) FROM sent"
            .formatted(PLACES.get(from), some(random), to, COLUMNS, id));
    acknowledged = id;
  }

  private void handle(Courier courier, long id, RandomGenerator random) throws SQLException {
    courier.intends(waybill(id), true);
    courier.begin(random.nextInt(6) == 0);
    long handled = 0;
    for (int steps = random.nextInt(1, 3); steps > 0; steps--) {
      boolean undone = random.nextInt(8) == 0;
      if (undone) {
        courier.execute("SAVEPOINT step");
        step(courier, random);
        courier.execute("ROLLBACK TO step");
      } else {
        handled += step(courier, random);
      }
      courier.linger();
    }
    courier.execute("INSERT INTO waybills VALUES (%d, %d)".formatted(id, handled));
    if (random.nextInt(10) == 0) {
      courier.rollBack();
    } else {
      courier.commit();
      acknowledged = id;
    }
  }

  /** Returns how many parcels it handled. */
  private long step(Courier courier, RandomGenerator random) throws SQLException {
    String update = "UPDATE %s SET handled = handled + 1, %s WHERE %s";
    String way = any(WAYS_IN, random);
    String place = any(PLACES, random);
    return switch (random.nextInt(6)) {
      case 0 ->
          courier.execute(
              update.formatted(way, "shelf = " + random.nextInt(SHELVES), some(random)));
      case 1 ->
          courier.execute(
              update.formatted(
                  way, "label = " + random.nextInt(4 * count), "id = " + random.nextInt(count)));
      case 2 ->
          courier.execute(
              update.formatted(changesLanes ? place : "yard", "lane = 1 - lane", some(random)));
      case 3 ->
          courier.execute(
              "MERGE INTO %s p USING (VALUES (%d)) s (shelf) ON p.shelf = s.shelf WHEN MATCHED THEN UPDATE SET handled = p.handled + 1"
                  .formatted(place, random.nextInt(SHELVES)));
      case 4 ->
          receive(
              courier,
              place,
              courier.query("DELETE FROM %s WHERE %s RETURNING *".formatted(way, some(random))));
      default -> receive(courier, place, takeLocked(courier, any(PLACES, random), some(random)));
    };
  }

  private static List<String[]> takeLocked(Courier courier, String place, String which)
      throws SQLException {
    List<String[]> rows =
        courier.query("SELECT * FROM %s WHERE %s FOR UPDATE".formatted(place, which));
    merge(courier, place, rows, "WHEN MATCHED THEN DELETE");
    return rows;
  }

  private static long receive(Courier courier, String place, List<String[]> rows)
      throws SQLException {
    merge(
        courier,
        place,
        rows,
        "WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.lane, s.shelf, s.label, s.handled + 1)");
    return rows.size();
  }

  private static void merge(Courier courier, String place, List<String[]> rows, String action)
      throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    courier.linger();
    String values =
        rows.stream()
            .map(row -> "(" + String.join(", ", row) + ")")
            .collect(Collectors.joining(", "));
    long written =
        courier.execute(
            "MERGE INTO %s p USING (VALUES %s) s (%s) ON p.id = s.id %s"
                .formatted(place, values, COLUMNS, action));
    if (written != rows.size()) {
      courier.sawWrong(
          "of %d parcels, %d met %s in %s".formatted(rows.size(), written, action, place));
    }
  }

  /** None of these finds a row. */
  private List<String> checks(RandomGenerator random) {
    String census = "SELECT * FROM %s WHERE parcels <> %2$d OR ids <> %2$d OR unbilled <> 0";
    String which = "FROM " + any(WAYS_IN, random) + " WHERE " + some(random);
    return List.of(
        census.formatted("census", count),
        census.formatted("last_census", count),
        "SELECT * FROM (SELECT count(*) AS n, sum(handled) AS h %s) indexed, (SELECT count(*) AS n, sum(handled) AS h %s) scanned WHERE indexed.n <> scanned.n OR indexed.h <> scanned.h"
            .formatted(which, which.replace(" = ", " + 0 = ")),
        "SELECT label FROM counter GROUP BY label HAVING count(*) > 1 UNION ALL SELECT id FROM vans_0 WHERE lane <> 0",
        "SELECT count(*) FROM waybills WHERE id = %d HAVING count(*) <> 1".formatted(acknowledged));
  }

  private static void check(Courier courier, String sql) throws SQLException {
    courier.query(sql).stream()
        .findFirst()
        .ifPresent(row -> courier.sawWrong(sql + " found " + Arrays.toString(row)));
  }

  /** Once the clients have stopped, checks everything and lists what they have left. */
  public Event.Inventory audit(Courier courier, RandomGenerator random) throws SQLException {
    for (String sql : checks(random)) {
      check(courier, sql);
    }
    return new Event.Inventory(
        Stream.concat(
                courier.query("SELECT id FROM waybills").stream()
                    .map(row -> waybill(Long.parseLong(row[0]))),
                courier
                    .query(
                        "SELECT relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = current_schema UNION SELECT conname FROM pg_constraint c JOIN pg_namespace n ON n.oid = connamespace WHERE nspname = current_schema")
                    .stream()
                    .map(row -> row[0]))
            .toList());
  }

  private static String waybill(long id) {
    return "waybill " + id;
  }
}
