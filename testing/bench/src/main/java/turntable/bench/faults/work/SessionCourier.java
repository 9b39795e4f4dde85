package turntable.bench.faults.work;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;

/** Runs one operation on the parcels through a real session, and keeps what it saw. */
final class SessionCourier implements Courier {
  private final Session session;
  private final RandomGenerator random;
  private final Map<String, Boolean> intended = new HashMap<>();
  private final List<Event> events = new ArrayList<>();

  SessionCourier(Session session, RandomGenerator random) {
    this.session = session;
    this.random = random;
  }

  List<Event> run(Parcels parcels, Parcels.Kind kind, long id) {
    Call call =
        session.attempt(
            "parcels: " + Workload.label(kind), () -> parcels.run(kind, this, id, random));
    events.add(new Event.Change(call, intended));
    return events;
  }

  List<Event> audit(Parcels parcels) throws SQLException {
    events.add(parcels.audit(this, random));
    return events;
  }

  @Override
  public List<String[]> query(String sql) throws SQLException {
    return session.query(sql, Session::text);
  }

  @Override
  public long execute(String sql) throws SQLException {
    return session.execute(sql);
  }

  @Override
  public void begin(boolean repeatable) throws SQLException {
    session.begin(repeatable ? "REPEATABLE READ" : "READ COMMITTED");
  }

  @Override
  public void commit() throws SQLException {
    session.commit();
  }

  @Override
  public void rollBack() throws SQLException {
    session.rollBack();
  }

  @Override
  public void linger() {
    Workload.pause(Duration.ofMillis(random.nextInt(8)));
  }

  @Override
  public void intends(String thing, boolean exists) {
    intended.put(thing, exists);
  }

  @Override
  public void sawWrong(String description) {
    events.add(new Event.Mismatch(description));
  }
}
