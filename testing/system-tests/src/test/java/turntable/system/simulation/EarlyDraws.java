package turntable.system.simulation;

import java.util.function.Function;

/**
 * An insert in a transaction draws its serial value before it has a read point. If that run is
 * thrown away, the sequence must still move just as PostgreSQL's does.
 */
public final class EarlyDraws {
  private static final String INSERT = "INSERT INTO t (k) VALUES ($1) RETURNING id";
  private static final int DRAWN_BEFORE = 10;

  private EarlyDraws() {}

  public static void main(String[] arguments) {
    play(arguments, "a duplicate", 1, "SELECT 1");
    play(arguments, "a flip", 11, "ALTER TABLE t SET ENGINE b");
    play(arguments, "a new column", 11, "ALTER TABLE t ADD extra integer");
    play(arguments, "a new default", 11, "ALTER TABLE t ALTER id SET DEFAULT 0");
    play(arguments, "a lost right", 11, "REVOKE USAGE ON SEQUENCE t_id_seq FROM clerk");
  }

  private static void play(String[] arguments, String name, long key, String meanwhile) {
    Function<Testbed, String> scenario =
        bed -> {
          Client clerk = bed.client(1);
          Client other = bed.client(2);
          other.run("CREATE TABLE t (id bigserial, k bigint PRIMARY KEY); CREATE ROLE clerk");
          other.run("GRANT ALL ON t TO clerk; GRANT USAGE ON SEQUENCE t_id_seq TO clerk");
          clerk.run("SET ROLE clerk");
          bed.pause(2_000);
          for (int i = 1; i <= DRAWN_BEFORE; i++) {
            insert(bed, clerk, i);
          }
          other.run(meanwhile);
          return insert(bed, clerk, key)
              + ", then "
              + other.run("SELECT nextval('t_id_seq')").number();
        };
    Scenarios.play(arguments, name, scenario);
  }

  private static String insert(Testbed bed, Client client, long key) {
    client.run("BEGIN");
    String answer = bed.meanwhile(() -> client.run(INSERT, key).number()).join();
    client.run("COMMIT");
    return answer;
  }
}
