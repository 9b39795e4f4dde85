package turntable.bench.faults.work;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;

/** Adds and removes parents and children at once, with only foreign keys to keep them together. */
record Families(Session session, Keys keys, RandomGenerator random) {
  static final List<String> TABLES = List.of("owners", "holdings", "pledges");
  static final List<String> SET_UP =
      List.of(
          "CREATE TABLE owners (k bigint PRIMARY KEY, n integer)",
          "CREATE TABLE holdings (k bigint PRIMARY KEY, owner bigint REFERENCES owners ON DELETE CASCADE)",
          "CREATE TABLE pledges (k bigint PRIMARY KEY, owner bigint REFERENCES owners DEFERRABLE INITIALLY DEFERRED)");

  static final String VIOLATION = "23503";

  /** Each owner is busy only briefly, so an orphan mostly stays one. */
  private static final int IDS_PER_OWNER = 60;

  private enum Kind {
    ADD_OWNER,
    HOLD,
    HOLD_SLOWLY,
    PLEDGE,
    REMOVE_OWNER,
    REMOVE_ALL,
    FIND_ORPHANS
  }

  List<Event> run() {
    Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
    long id = keys.nextId();
    List<Event> events = new ArrayList<>();
    Call call =
        session.attempt(
            "family: " + Workload.label(kind),
            () -> {
              try {
                run(kind, id, events);
              } catch (SQLException e) {
                if (!VIOLATION.equals(e.getSQLState())) {
                  throw e;
                }
                session.rollBack();
              }
            });
    events.add(new Event.Write(call, id, List.of()));
    return events;
  }

  private void run(Kind kind, long id, List<Event> events) throws SQLException {
    long owner = id / IDS_PER_OWNER + random.nextInt(2);
    String isolation = random.nextInt(4) == 0 ? "REPEATABLE READ" : "READ COMMITTED";
    switch (kind) {
      case ADD_OWNER ->
          session.execute(
              "INSERT INTO owners VALUES (?, 0) ON CONFLICT (k) DO UPDATE SET n = owners.n + 1",
              owner + 1);
      case HOLD -> session.execute("INSERT INTO holdings VALUES (?, ?)", id, owner);
      case HOLD_SLOWLY, PLEDGE -> {
        session.begin(isolation);
        session.execute(
            "INSERT INTO " + (kind == Kind.PLEDGE ? "pledges" : "holdings") + " VALUES (?, ?)",
            id,
            owner);
        commitSoon();
      }
      case REMOVE_OWNER -> session.execute("DELETE FROM owners WHERE k = ?", id / IDS_PER_OWNER);
      case REMOVE_ALL -> {
        session.begin(isolation);
        session.execute("DELETE FROM pledges WHERE owner = ?", id / IDS_PER_OWNER);
        session.execute("DELETE FROM owners WHERE k = ?", id / IDS_PER_OWNER);
        commitSoon();
      }
      case FIND_ORPHANS -> events.addAll(orphans(session));
    }
  }

  private void commitSoon() throws SQLException {
    Workload.pause(Duration.ofMillis(random.nextInt(8)));
    session.commit();
  }

  static List<Event> orphans(Session session) throws SQLException {
    return session.query(
        "SELECT k, owner FROM (TABLE holdings UNION ALL TABLE pledges) c WHERE NOT EXISTS (SELECT 1 FROM owners WHERE owners.k = c.owner) LIMIT 10",
        row -> new Event.Orphan(row.getLong(1), row.getLong(2)));
  }
}
