package turntable.bench.faults.work;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event.Flip;
import turntable.bench.faults.history.Event.Route;
import turntable.bench.faults.history.Ledger;

/** Changes to tables that leave their trails alone. */
final class Flips {
  private static final int FORCE_ONE_IN = 20;

  /** PostgreSQL's "object not in prerequisite state". */
  private static final String MIGRATION_UNDER_WAY = "55000";

  /** So that flips and faults land inside a transaction. */
  private static final Duration BETWEEN_STATEMENTS = Duration.ofMillis(10);

  private Flips() {}

  static Route route(ResultSet row) throws SQLException {
    return new Route(
        row.getString("table_name"),
        row.getLong("version"),
        row.getString("engine"),
        row.getLong("epoch"));
  }

  static Flip flip(Session session, String schema, String table, RandomGenerator random) {
    boolean force = random.nextInt(FORCE_ONE_IN) == 0;
    List<Route> routes = new ArrayList<>();
    Call call =
        session.attempt(
            force ? "flip by force" : "flip",
            () -> {
              routes.addAll(
                  session.query(
                      "SELECT table_name, version, engine, epoch FROM turntable.routes WHERE table_schema = '"
                          + schema
                          + "' AND table_name = '"
                          + table
                          + "'",
                      Flips::route));
              session.execute(
                  "ALTER TABLE "
                      + table
                      + " SET ENGINE "
                      + (routes.stream().anyMatch(route -> route.engine().equals("a")) ? "b" : "a")
                      + (force ? " FORCE" : ""));
            });
    // A table that is replaced takes its history with it.
    return new Flip(call, table.equals(Ledger.REBUILT.table()) ? List.of() : routes);
  }

  static Flip redefine(Session session, String kind, List<String> statements) {
    return new Flip(
        session.attempt(
            kind,
            () -> {
              session.begin("READ COMMITTED");
              for (String statement : statements) {
                session.execute(statement);
                Workload.pause(BETWEEN_STATEMENTS);
              }
              session.commit();
            }),
        List.of());
  }

  static Flip alter(Session session, Ledger ledger, RandomGenerator random) {
    String change =
        random.nextBoolean()
            ? " ADD COLUMN IF NOT EXISTS spare integer DEFAULT 1"
            : " DROP COLUMN IF EXISTS spare";
    return new Flip(
        session.attempt("alter", () -> session.execute("ALTER TABLE " + ledger.table() + change)),
        List.of());
  }

  static Flip migrate(Session session, String schema, RandomGenerator random) {
    return new Flip(
        session.attempt(
            "migrate",
            () -> {
              try {
                session.execute(
                    "CALL turntable.migrate('"
                        + (random.nextBoolean() ? "a" : "b")
                        + "', '"
                        + schema
                        + ".*')");
              } catch (SQLException e) {
                if (!MIGRATION_UNDER_WAY.equals(e.getSQLState())) {
                  throw e;
                }
              }
            }),
        List.of());
  }
}
