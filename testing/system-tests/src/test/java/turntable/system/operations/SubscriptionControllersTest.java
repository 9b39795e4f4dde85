package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static turntable.system.operations.SubscriptionFixture.ask;
import static turntable.system.operations.SubscriptionFixture.begin;
import static turntable.system.operations.SubscriptionFixture.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.net.Deadline;
import turntable.system.Postgres;
import turntable.system.ProcessCluster;
import turntable.system.Server;

/** A cutover whose controller freezes, or is restarted. */
class SubscriptionControllersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path directory;
  private final Postgres source = new Postgres("-c wal_level=logical -c wal_sender_timeout=5s");
  private ProcessCluster cluster;

  @AfterEach
  void stop() {
    source.close();
    cluster.close();
  }

  @Test
  void theNextControllerEndsTheSessionsOfAFrozenCutover() throws Exception {
    follow("--zones", "3");
    try {
      try (Connection job = begin(source, "UPDATE t SET v = 1");
          Connection _ = begin(cluster, "SELECT FROM t FOR UPDATE")) {
        Future<String> first = cutOver();
        awaitWaiter(source);
        job.commit();
        awaitWaiter(cluster);
        cluster.signal("STOP", "controller-1");
        assertThatThrownBy(first::get).cause().hasFieldOrPropertyWithValue("SQLState", "08007");
      }
      assertThat(cutOver()).succeedsWithin(PATIENCE);
      assertThat(ask(cluster, "SELECT v FROM t")).isEqualTo("1");
      awaitRow(
          source,
          "(SELECT FROM pg_replication_slots WHERE temporary HAVING count(*) = 0) none_left");
    } finally {
      cluster.signal("CONT", "controller-1");
    }
  }

  @Test
  void aRestartWaitsForACutover() throws Exception {
    follow("--proxies", "1", "--blobs", "1", "--catalogs", "1");
    try (Connection job = begin(source, "UPDATE t SET v = 1")) {
      Future<String> cutover = cutOver();
      awaitWaiter(source);
      Future<?> restart = start(() -> cluster.turntable("restart", "controller-1").checked());
      // Long enough for a restart that does not wait to stop the controller.
      Thread.sleep(Duration.ofSeconds(10));
      job.commit();
      assertThat(restart).succeedsWithin(PATIENCE);
      assertThat(cutover).succeedsWithin(PATIENCE);
    }
  }

  private void follow(String... size) throws Exception {
    cluster = new ProcessCluster(directory, size);
    String table = "CREATE TABLE t (id int PRIMARY KEY, v int)";
    run(source, table, "INSERT INTO t VALUES (1, 0)", "CREATE PUBLICATION p FOR ALL TABLES");
    run(
        cluster,
        table,
        "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p"
            .formatted(SubscriptionFixture.connectionTo(source)));
    awaitRow(cluster, "turntable.subscriptions WHERE state = 'following'");
  }

  private Future<String> cutOver() {
    return start(() -> ask(cluster, "CALL turntable.cut_over('s', true)"));
  }

  private static <T> Future<T> start(Callable<T> work) {
    FutureTask<T> outcome = new FutureTask<>(work);
    Thread.startVirtualThread(outcome);
    return outcome;
  }

  private static void awaitWaiter(Server server) throws Exception {
    awaitRow(server, "pg_stat_activity WHERE wait_event_type = 'Lock'");
  }

  private static void awaitRow(Server server, String rows) throws Exception {
    for (Deadline end = Deadline.after(PATIENCE);
        ask(server, "SELECT count(*) FROM " + rows).equals("0");
        Thread.sleep(50)) {
      assertThat(end.passed()).as(rows).isFalse();
    }
  }
}
