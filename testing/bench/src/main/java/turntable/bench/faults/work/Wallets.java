package turntable.bench.faults.work;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;

/**
 * Writes through functions and triggers. A statement counts its own change in a wallet's row, and
 * each kind of trigger counts it again. The trigger of {@code stamps} comes and goes meanwhile.
 */
record Wallets(Session session, Keys keys, RandomGenerator random) {
  static final List<String> TABLES = List.of("wallets", "audits", "requests", "stamps");
  static final List<String> SET_UP =
      List.of(
          "CREATE TABLE wallets (k bigint PRIMARY KEY, n integer, latest bigint, marks integer)",
          "INSERT INTO wallets SELECT k, 0, 0, 0 FROM generate_series(0, "
              + (Keys.WINDOW - 1)
              + ") AS g (k)",
          "CREATE TABLE audits (k bigint, id bigint, made_by text)",
          "CREATE TABLE requests (id bigint PRIMARY KEY, k bigint)",
          "CREATE TABLE stamps (k bigint PRIMARY KEY, marks integer)",
          """
          CREATE FUNCTION pay(id bigint, wallet bigint) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            UPDATE wallets SET n = n + 1, latest = id WHERE k = wallet;
            UPDATE wallets SET n = n + 1, latest = id WHERE k = wallet + 1;
          END $$;
          CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            new.marks := new.marks + 1; RETURN new;
          END $$;
          CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO audits VALUES (new.k, new.latest, tg_name); RETURN NULL;
          END $$;
          CREATE FUNCTION audit_all() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO audits SELECT k, latest, tg_name FROM changed; RETURN NULL;
          END $$;
          CREATE FUNCTION serve() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            BEGIN PERFORM pay(new.id, new.k); RAISE 'undone'; EXCEPTION WHEN raise_exception THEN NULL; END;
            PERFORM pay(new.id, new.k); RETURN new;
          END $$;
          CREATE TRIGGER mark BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION mark();
          CREATE TRIGGER each_row AFTER UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION audit_row();
          CREATE TRIGGER all_rows AFTER UPDATE ON wallets REFERENCING NEW TABLE changed EXECUTE FUNCTION audit_all();
          CREATE CONSTRAINT TRIGGER at_commit AFTER UPDATE ON wallets INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit_row();
          CREATE TRIGGER serve BEFORE INSERT ON requests FOR EACH ROW EXECUTE FUNCTION serve()
          """);

  private static final List<String> AUDITORS = List.of("each_row", "all_rows", "at_commit");

  private enum Kind {
    FUNCTION,
    MERGE,
    UPSERT,
    REQUEST,
    COPY,
    ROLL_BACK,
    COUNT
  }

  List<Event> run() {
    Kind kind = Workload.any(List.of(Kind.values()), random);
    long id = keys.nextId();
    long wallet = random.nextInt(Keys.WINDOW - 1);
    List<Event> events = new ArrayList<>();
    Call call =
        session.attempt("wallets: " + Workload.label(kind), () -> run(kind, id, wallet, events));
    Map<String, Boolean> audits = new HashMap<>();
    if (kind != Kind.COUNT) {
      for (String auditor : AUDITORS) {
        audits.put(auditor + " " + id + " " + wallet, true);
        audits.put(auditor + " " + id + " " + (wallet + 1), true);
      }
    }
    events.add(new Event.Change(call, audits));
    return events;
  }

  private void run(Kind kind, long id, long wallet, List<Event> events) throws SQLException {
    switch (kind) {
      case FUNCTION -> session.execute("SELECT pay(?, ?)", id, wallet);
      case MERGE -> {
        session.begin(random.nextBoolean() ? "REPEATABLE READ" : "READ COMMITTED");
        for (long k = wallet; k <= wallet + 1; k++) {
          session.execute(
              "MERGE INTO wallets w USING (VALUES (?)) s (k) ON w.k = s.k WHEN MATCHED THEN UPDATE SET n = n + 1, latest = ?",
              k,
              id);
        }
        session.commit();
      }
      case UPSERT ->
          session.execute(
              "INSERT INTO wallets VALUES (?), (?) ON CONFLICT (k) DO UPDATE SET n = wallets.n + 1, latest = ?",
              wallet,
              wallet + 1,
              id);
      case REQUEST -> session.execute("INSERT INTO requests VALUES (?, ?)", id, wallet);
      case COPY -> session.copy("COPY requests FROM STDIN", id + "\t" + wallet + "\n");
      case ROLL_BACK -> {
        session.begin("READ COMMITTED");
        session.execute("SELECT pay(?, ?)", id, wallet);
        session.rollBack();
      }
      case COUNT -> events.addAll(count(session));
    }
  }

  Event stamp() {
    long id = keys.nextId();
    return new Event.Write(
        session.attempt("stamp", () -> session.execute("INSERT INTO stamps VALUES (?, 0)", id)),
        id,
        List.of());
  }

  /** Stamp 0 is there just as long as the trigger, and no stamp is older. */
  Event switchTrigger() {
    return Flips.redefine(
        session,
        "switch trigger",
        random.nextBoolean()
            ? List.of(
                "CREATE OR REPLACE TRIGGER mark BEFORE INSERT ON stamps FOR EACH ROW EXECUTE FUNCTION mark()",
                "DELETE FROM stamps",
                "INSERT INTO stamps VALUES (0, 0)")
            : List.of("DROP TRIGGER IF EXISTS mark ON stamps", "DELETE FROM stamps WHERE k = 0"));
  }

  private static List<Event> count(Session session) throws SQLException {
    return session.query(
        """
        SELECT concat(t.name, ' of wallet ', w.k), n, count(id), count(DISTINCT id)
        FROM wallets w CROSS JOIN (VALUES ('each_row'), ('all_rows'), ('at_commit')) t (name)
          LEFT JOIN audits a ON a.k = w.k AND made_by = t.name GROUP BY w.k, n, t.name
        UNION ALL SELECT concat('mark of wallet ', k), n, marks, n FROM wallets
        UNION ALL SELECT 'mark of stamps', count(*), sum(marks), count(*) FROM stamps HAVING min(k) = 0
        """,
        row -> new Event.Firings(row.getString(1), row.getLong(2), row.getLong(3), row.getLong(4)));
  }

  static List<Event> audit(Session session) throws SQLException {
    List<Event> events = new ArrayList<>(count(session));
    events.add(
        new Event.Inventory(
            session.query(
                "SELECT concat_ws(' ', made_by, id, k) FROM audits", row -> row.getString(1))));
    return events;
  }
}
