package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.net.Deadline;
import turntable.system.ProcessCluster;
import turntable.system.protocol.Psql;

/** Nothing that is stored ends a node, on a cluster with the least heaps. */
final class DurableBoundsTest {
  @TempDir static Path root;
  private static ProcessCluster cluster;

  @BeforeAll
  static void start() {
    cluster =
        new ProcessCluster(
            root.resolve("cluster"),
            "--catalogs",
            "1",
            "--proxies",
            "1",
            "--engines-a",
            "1",
            "--engines-b",
            "1");
  }

  @AfterAll
  static void noNodeHasDied() {
    try (ProcessCluster stopped = cluster) {
      assertThat(stopped.status().get("nodes")).allMatch(node -> node.get("up").asBoolean());
    }
  }

  @Test
  void aFullCatalogRefusesGrowthAndLetsDropsThrough() throws Exception {
    Path description = root.resolve("cluster/cluster.json");
    String roomy = Files.readString(description);
    String comment = " is '" + "x".repeat(4 << 20) + "'";
    try (Connection session = cluster.connect();
        Statement sql = session.createStatement()) {
      sql.execute(
          "create schema wordy; create table wordy.kept as select 7 as n; create view seen as select 1 as n");
      sql.execute("create role leaver login");
      assertNoRoom(sql, "comment on table wordy.kept is '" + "x".repeat(9 << 20) + "'");
      for (int i = 0; i < 18; i++) {
        sql.execute("create table wordy.t" + i + " (); comment on table wordy.t" + i + comment);
      }
    }
    // The room follows the smallest heap, so the catalog is now past it.
    Files.writeString(
        description,
        roomy.replaceFirst("(?s)(\"controller-1\".*?\"memory_mb\" ?: ?)\\d+", "$1256"));
    cluster.turntable("node", "stop", "controller-1").checked();
    cluster.turntable("node", "start", "controller-1").checked();
    try (Connection session = cluster.connect();
        Statement sql = session.createStatement()) {
      assertNoRoom(sql, "create table one_more ()");
      sql.execute("insert into wordy.kept values (8); truncate wordy.t0");
      assertThat(Psql.query(cluster, "select sum(n) from wordy.kept")).isEqualTo("15");
      String revoke = "revoke temporary on database " + session.getCatalog() + " from public";
      assertNoRoom(sql, revoke + "; create table one_more ()");
      assertNoRoom(sql, "grant select on wordy.kept to leaver; " + revoke);
      sql.execute(revoke + "; alter role leaver nologin password 'changed' connection limit 1000");
      sql.execute("alter table wordy.kept owner to leaver");
      assertThat(
              Psql.query(
                  cluster,
                  "select has_database_privilege('leaver', current_database(), 'temporary')"))
          .isEqualTo("f");
      sql.execute("drop view seen");
      sql.execute("drop schema wordy cascade");
      sql.execute("create table one_more ()");
    }
  }

  private static void assertNoRoom(Statement sql, String text) {
    assertThatThrownBy(() -> sql.execute(text))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("54000"));
  }

  @Test
  void anIndexOnLongComputedValuesIsBuilt() throws SQLException {
    try (Connection session = cluster.connect();
        Statement sql = session.createStatement()) {
      sql.execute(
          "create table words as select g as k, md5(g::text) as s from generate_series(1, 2100) g");
      sql.execute("create index on words (repeat(s, 90000))");
      assertThat(sql.getWarnings() == null).isTrue();
    }
    assertThat(
            Psql.query(
                cluster, "select k from words where repeat(s, 90000) = repeat(md5('77'), 90000)"))
        .isEqualTo("77");
  }

  @Test
  void aWriteMayComputeMoreForItsIndexesThanTheHeapHolds() throws SQLException {
    String rows = " select g, md5(g::text) from generate_series(1, 1100) g";
    try (Connection session = cluster.connect();
        Statement sql = session.createStatement()) {
      sql.execute(
          "create table padded (k int, s text); create index on padded (lpad(s, 210000, 'x')); create index on padded ((repeat(s, 3000) || repeat(s, 3001)))");
      assertThat(sql.executeUpdate("insert into padded" + rows)).isEqualTo(1100);
      sql.execute(
          "create table distinct_words (k int primary key, s text); create unique index on distinct_words (repeat(s, 7000)); insert into distinct_words values (0, md5('7'))");
      assertThat(sql.executeUpdate("insert into distinct_words" + rows + " on conflict do nothing"))
          .isEqualTo(1099);
      assertNoRoom(sql, "insert into distinct_words values (-1, repeat(md5(''), 20))");
    }
  }

  @Test
  void aBlobNodeWithANewDiskIsUpOnlyOnceItHasHeardFromTheOthers() throws Exception {
    Psql.query(cluster, "create table filed as select generate_series(1, 5000) as n");
    cluster.turntable("node", "stop", "blob-1").checked();
    cluster.turntable("node", "stop", "blob-2").checked();
    Files.move(root.resolve("cluster/data/blob-1"), root.resolve("old-disk"));
    assertThat(cluster.turntable("node", "start", "blob-1").checked()).doesNotContain("is up");
    assertThat(cluster.node("blob-1").get("up").asBoolean()).isFalse();
    assertThat(cluster.turntable("node", "start", "blob-2").checked()).contains("blob-2 is up.");
    Deadline patience = Deadline.after(Duration.ofMinutes(1));
    while (!cluster.node("blob-1").get("up").asBoolean()) {
      assertThat(patience.passed()).isFalse();
    }
  }
}
