package turntable.system.simulation;

import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.work.Courier;
import turntable.bench.faults.work.Parcels;
import turntable.catalog.simulation.World;

/** Runs one operation on the parcels as a simulated client's attempt. */
record AttemptCourier(World world, Journal journal, Attempt attempt) implements Courier {
  void run(Parcels parcels, Parcels.Kind kind) {
    // The login is timed with the next statement.
    if (world.oneIn(20)) {
      attempt.client.logOut();
    }
    attempt.run("SET turntable.engine = '" + world.anyOf(List.of("auto", "a", "b")) + "'");
    try {
      parcels.run(kind, this, attempt.id, world.random);
    } catch (SQLException e) {
      throw new Client.Failure(e);
    }
  }

  Event.Inventory audit(Parcels parcels) {
    try {
      return parcels.audit(this, world.random);
    } catch (SQLException e) {
      throw new Client.Failure(e);
    }
  }

  private static Client.Answer checked(Supplier<Client.Answer> statement) throws SQLException {
    try {
      return statement.get();
    } catch (Client.Failure e) {
      throw (SQLException) e.getCause();
    }
  }

  @Override
  public List<String[]> query(String sql) throws SQLException {
    return checked(() -> attempt.run(sql)).rows();
  }

  @Override
  public long execute(String sql) throws SQLException {
    return checked(() -> attempt.run(sql)).count();
  }

  @Override
  public void begin(boolean repeatable) {
    if (repeatable) {
      attempt.beginRepeatable();
    } else {
      attempt.begin();
    }
  }

  @Override
  public void commit() {
    attempt.commit();
  }

  /** The attempt itself rolls back whatever is left open. */
  @Override
  public void rollBack() {
    attempt.expectNoEffect();
  }

  @Override
  public void linger() {
    Pause.upTo(world, world.oneIn(12) ? 200 : 10);
  }

  @Override
  public void intends(String thing, boolean exists) {
    attempt.things.put(thing, exists);
  }

  @Override
  public void sawWrong(String description) {
    journal.events.add(new Event.Mismatch(attempt + ": " + description));
  }
}
