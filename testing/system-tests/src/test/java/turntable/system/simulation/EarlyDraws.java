package turntable.system.simulation;

import static java.util.stream.Collectors.joining;

import java.util.function.Function;

/**
 * An insert in a transaction draws its serial value before it has a read point. If that run is
 * thrown away, the sequence must still move just as PostgreSQL's does.
 */
public final class EarlyDraws {
  private static final String INSERT = "INSERT INTO t (k) VALUES ($1) RETURNING id";
  private static final String THREE =
      "INSERT INTO t (k) VALUES ($1), ($1 + 100), ($1 + 200) RETURNING id";
  private static final int DRAWN_BEFORE = 10;

  private EarlyDraws() {}

  public static void main(String[] arguments) {
    playAll(arguments, "", INSERT);
    playAll(arguments, "three rows, ", THREE);
  }

  private static void playAll(String[] arguments, String rows, String sql) {
    play(arguments, rows + "a duplicate", sql, 1, "SELECT 1");
    play(arguments, rows + "a flip", sql, 11, "ALTER TABLE t SET ENGINE b");
    play(arguments, rows + "a new column", sql, 11, "ALTER TABLE t ADD extra integer");
    play(arguments, rows + "a new default", sql, 11, "ALTER TABLE t ALTER id SET DEFAULT 0");
    play(arguments, rows + "a lost right", sql, 11, "REVOKE USAGE ON SEQUENCE t_id_seq FROM clerk");
    play(arguments, rows + "a late duplicate", sql, 11, "INSERT INTO t VALUES (0, 111)");
  }

  private static void play(
      String[] arguments, String name, String sql, long key, String meanwhile) {
    Function<Testbed, String> scenario =
        bed -> {
          Client clerk = bed.client(1);
          Client other = bed.client(2);
          other.run("CREATE TABLE t (id bigserial, k bigint PRIMARY KEY); CREATE ROLE clerk");
          other.run("GRANT ALL ON t TO clerk; GRANT USAGE ON SEQUENCE t_id_seq TO clerk");
          clerk.run("SET ROLE clerk");
          bed.pause(2_000);
          for (int i = 1; i <= DRAWN_BEFORE; i++) {
            insert(bed, clerk, sql, i);
          }
          other.run(meanwhile);
          return insert(bed, clerk, sql, key)
              + ", then "
              + other.run("SELECT nextval('t_id_seq')").number();
        };
    Scenarios.play(arguments, name, scenario);
  }

  private static String insert(Testbed bed, Client client, String sql, long key) {
    client.run("BEGIN");
    String answer =
        bed.meanwhile(
                () -> client.run(sql, key).rows().stream().map(row -> row[0]).collect(joining(" ")))
            .join();
    client.run("COMMIT");
    return answer;
  }
}
