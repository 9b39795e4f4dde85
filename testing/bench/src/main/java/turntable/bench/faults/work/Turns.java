package turntable.bench.faults.work;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;

/**
 * SERIALIZABLE transactions that read two counters and raise one. Under a weaker level, two of them
 * soon each miss the other's write.
 */
record Turns(Session session, Keys keys, RandomGenerator random) {
  static final List<String> TABLES = List.of("dials", "notches", "turns");

  /** An even counter is a row of dials. An odd one is its number of notches, which are phantoms. */
  static final List<String> SET_UP =
      List.of(
          "CREATE TABLE dials (k bigint PRIMARY KEY, n bigint, noise bigint)",
          "INSERT INTO dials VALUES (0, 0), (2, 0)",
          "CREATE TABLE notches (k bigint, n bigint, PRIMARY KEY (k, n))",
          "CREATE TABLE turns (id bigint PRIMARY KEY)",
          "CREATE FUNCTION dial(x bigint) RETURNS bigint LANGUAGE plpgsql"
              + " AS 'BEGIN RETURN (SELECT n FROM dials WHERE k = x); END'");

  private static final int COUNTERS = 4;
  private static final List<String> DIAL_READS =
      List.of(
          "SELECT n FROM dials WHERE k = ?",
          "SELECT n FROM dials WHERE k + 0 = ?",
          "SELECT dial(?)");
  private static final List<String> NOTCH_READS =
      List.of(
          "SELECT count(*) FROM notches WHERE k = ?",
          "SELECT count(n) FROM (SELECT ? AS k) wanted LEFT JOIN notches USING (k)");

  Event run() {
    long id = keys.nextId();
    return switch (random.nextInt(8)) {
      case 0 -> makeNoise(id);
      case 1 -> announce(id, random.nextBoolean());
      case 2 -> take(id, false);
      default -> take(id, true);
    };
  }

  /** Changes rows that the others read, in a column that they do not. */
  private Event makeNoise(long id) {
    Call call =
        session.attempt(
            "turn: noise", () -> session.execute("UPDATE dials SET noise = ? WHERE k = 0", id));
    return new Event.Write(call, id, List.of());
  }

  /** A turn that touches no counter. */
  Event.Turn announce(long id, boolean commits) {
    Call call =
        session.attempt(
            "turn: notify",
            () -> {
              session.begin("READ COMMITTED");
              record(id, true);
              if (commits) {
                session.commit();
              } else {
                session.rollBack();
              }
            });
    return new Event.Turn(call, id, Map.of(), Event.Turn.NONE, true);
  }

  private Event take(long id, boolean raises) {
    int own = random.nextInt(COUNTERS);
    int other = (own + random.nextInt(1, COUNTERS)) % COUNTERS;
    boolean notifies = raises && random.nextBoolean();
    Map<Integer, Long> seen = new HashMap<>();
    Call call =
        session.attempt(
            raises ? "turn: serializable write" : "turn: serializable read",
            () -> {
              session.begin("SERIALIZABLE");
              seen.put(other, read(other));
              long value = read(own);
              seen.put(own, value);
              if (raises) {
                session.execute(
                    own % 2 == 0
                        ? "UPDATE dials SET n = ? WHERE k = ?"
                        : "INSERT INTO notches (n, k) VALUES (?, ?)",
                    value + 1,
                    own);
                record(id, notifies);
              }
              session.commit();
            });
    return new Event.Turn(call, id, seen, raises ? own : Event.Turn.NONE, notifies);
  }

  private long read(int counter) throws SQLException {
    String query = Workload.any(counter % 2 == 0 ? DIAL_READS : NOTCH_READS, random);
    return session.query(query, row -> row.getLong(1), counter).getFirst();
  }

  private void record(long id, boolean notifies) throws SQLException {
    session.execute(
        "INSERT INTO turns VALUES (?)"
            + (notifies ? " RETURNING pg_notify(current_schema, id::text)" : ""),
        id);
  }

  static Event taken(Session session) throws SQLException {
    return new Event.TurnsTaken(session.query("TABLE turns", row -> row.getLong(1)));
  }
}
