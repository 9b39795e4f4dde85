package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.operations.SubscriptionFixture.ask;
import static turntable.system.operations.SubscriptionFixture.begin;
import static turntable.system.operations.SubscriptionFixture.rows;
import static turntable.system.operations.SubscriptionFixture.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.net.Deadline;
import turntable.system.Postgres;
import turntable.system.ProcessCluster;
import turntable.system.Server;

class SubscriptionFrozenControllerTest {
  /** Without a key in u, a change that is applied twice would show there. */
  private static final String ROWS =
      "SELECT (SELECT array_agg(id ORDER BY id) FROM t), (SELECT array_agg(id ORDER BY id) FROM u)";

  private static final String WAITER = " FROM pg_stat_activity WHERE wait_event_type = 'Lock'";

  @Test
  void theStandbyTakesOverAnOpenTransactionAndNothingIsAppliedTwice(@TempDir Path directory)
      throws Exception {
    try (Postgres source = new Postgres("-c wal_level=logical -c wal_sender_timeout=10s");
        ProcessCluster cluster =
            new ProcessCluster(
                directory,
                "--zones=2",
                "--catalogs=1",
                "--blobs=1",
                "--engines-a=1",
                "--engines-b=0",
                "--proxies=1")) {
      String tables = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int)";
      run(source, tables, insert(0), "CREATE PUBLICATION p FOR ALL TABLES");
      cluster.turntable("node", "stop", "controller-2").checked();
      run(
          cluster,
          tables,
          "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p"
              .formatted(SubscriptionFixture.connectionTo(source)));
      await(cluster, "SELECT state FROM turntable.subscriptions", "following");
      cluster.turntable("node", "start", "controller-2").checked();

      try (Connection holder = begin(cluster, "LOCK u IN SHARE MODE")) {
        run(source, insert(1));
        await(cluster, "SELECT count(*)" + WAITER, "1");
        String session = ask(cluster, "SELECT pid" + WAITER);
        cluster.signal("STOP", "controller-1");
        holder.rollback();
        run(source, insert(2));
        await(cluster, ROWS, "{0,1,2}|{0,1,2}");
        await(cluster, "SELECT count(*) FROM pg_stat_activity WHERE pid = " + session, "0");
      } finally {
        cluster.signal("CONT", "controller-1");
      }

      cluster.turntable("node", "stop", "controller-2").checked();
      run(source, insert(3));
      await(cluster, ROWS, "{0,1,2,3}|{0,1,2,3}");
    }
  }

  private static String insert(int id) {
    return "INSERT INTO t VALUES (%1$d); INSERT INTO u VALUES (%1$d)".formatted(id);
  }

  private static void await(Server cluster, String query, String expected) throws Exception {
    Deadline end = Deadline.after(Duration.ofSeconds(60));
    while (!ask(cluster, query).equals(expected)) {
      assertThat(end.passed()).as(query + rows(cluster, "TABLE turntable.subscriptions")).isFalse();
      Thread.sleep(100);
    }
  }
}
