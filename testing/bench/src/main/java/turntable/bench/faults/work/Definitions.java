package turntable.bench.faults.work;

import static turntable.bench.faults.work.Workload.any;

import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import turntable.client.Endpoint;

/**
 * Makes and drops indexes, constraints, views and partitions over the {@link Parcels}. Each has a
 * name of its own, so the catalog shows in the end which statements took effect.
 */
final class Definitions {
  /** Both statements take the name. */
  private record Form(String create, String drop) {}

  private record Made(String name, Form form) {}

  private static final int KEPT = 3;
  private static final String DROP_INDEX = "DROP INDEX %s";
  private static final List<Form> FORMS =
      List.of(
          new Form("CREATE INDEX %s ON yard (label)", DROP_INDEX),
          new Form("CREATE INDEX %s ON vans (label, shelf)", DROP_INDEX),
          new Form("CREATE UNIQUE INDEX %s ON yard ((id * 2)) WHERE lane = 0", DROP_INDEX),
          new Form("CREATE UNIQUE INDEX CONCURRENTLY %s ON yard (id)", DROP_INDEX),
          new Form("CREATE INDEX CONCURRENTLY %s ON depot (lane)", "DROP INDEX CONCURRENTLY %s"),
          new Form(
              "ALTER TABLE depot ADD CONSTRAINT %s UNIQUE (shelf, id)",
              "ALTER TABLE depot DROP CONSTRAINT %s"),
          new Form(
              "ALTER TABLE yard ADD CONSTRAINT %s FOREIGN KEY (shelf) REFERENCES shelves",
              "ALTER TABLE yard DROP CONSTRAINT %s"),
          new Form("CREATE VIEW %s AS TABLE parcels", "DROP VIEW %s"),
          new Form("CREATE MATERIALIZED VIEW %s AS TABLE parcels", "DROP MATERIALIZED VIEW %s"),
          new Form("CREATE TABLE %s PARTITION OF vans FOR VALUES IN (%d + 2)", "DROP TABLE %s"));

  /** Transactions that leave everything as it was. */
  private static final List<List<String>> ROUND_TRIPS =
      List.of(
          List.of(
              "ALTER TABLE vans DETACH PARTITION vans_1",
              "ALTER TABLE vans ATTACH PARTITION vans_1 FOR VALUES IN (1)"),
          List.of("DROP INDEX yard_shelf", "CREATE INDEX yard_shelf ON yard (shelf)"),
          List.of("DROP VIEW counter", Parcels.COUNTER),
          List.of("REFRESH MATERIALIZED VIEW last_census"));

  private final Queue<Made> made = new ConcurrentLinkedQueue<>();

  void change(Courier courier, long id, RandomGenerator random) throws SQLException {
    if (random.nextInt(4) == 0) {
      courier.begin(false);
      for (String statement : any(ROUND_TRIPS, random)) {
        courier.execute(statement);
        courier.linger();
      }
      courier.commit();
      return;
    }
    Made old = made.size() > random.nextInt(KEPT) ? made.poll() : null;
    if (old == null) {
      Made next = new Made("made_" + id, any(FORMS, random));
      courier.intends(next.name(), true);
      courier.execute(next.form().create().formatted(next.name(), id));
      made.add(next);
    } else {
      drop(courier, old);
    }
  }

  private void drop(Courier courier, Made old) throws SQLException {
    courier.intends(old.name(), false);
    try {
      courier.execute(old.form().drop().formatted(old.name()));
    } catch (SQLException e) {
      if (Endpoint.isRefusal(e)) {
        made.add(old);
      }
      throw e;
    }
  }
}
