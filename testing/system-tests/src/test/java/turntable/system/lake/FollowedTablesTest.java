package turntable.system.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.system.Polling;
import turntable.system.TextRows;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** What readers get while a source changes its columns, stops its table, or loses a file. */
@ToleratesPauses
final class FollowedTablesTest extends ClusterWithLake {
  private void adoptFolder(String name) {
    adopt("file://" + directory.resolve(name), name).checked();
  }

  @Test
  void aStoppedTableIsReadOnlyAtAnEarlierTime() throws Exception {
    lake.run("put('stops/0.parquet', batch(0))");
    adoptFolder("stops");
    run("CREATE TABLE alike AS TABLE stops");
    String before = query("SELECT clock_timestamp()");
    String count = "SELECT count(*) FROM stops";
    try (Connection open = cluster.connect();
        Connection busy = cluster.connect()) {
      open.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; " + count);
      // Frequent statements take shortcuts, which other tables with these columns share.
      for (int i = 0; i < 200; i++) {
        TextRows.of(busy, i % 2 == 0 ? count : "SELECT count(*) FROM alike");
      }
      Path bad = Files.writeString(directory.resolve("stops/1.parquet"), "not a Parquet file");
      Polling.until(() -> fails(busy, count));
      assertThatThrownBy(() -> TextRows.of(busy, count))
          .hasMessageContainingAll("stopped following", bad.toString())
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("55000"));
      assertThat(fails(busy, "INSERT INTO alike TABLE stops")).isTrue();
      assertThat(TextRows.of(open, count)).containsExactly(List.of("10"));
      busy.createStatement().execute("SET turntable.as_of = '" + before + "'");
      assertThat(TextRows.of(busy, count)).containsExactly(List.of("10"));

      lake.run("put('stops/1.parquet', batch(1))");
      adoptFolder("stops");
      assertThat(query(count)).isEqualTo("20");
    }
  }

  /** Looks that run together share a read point, which then has all their tables. */
  @Test
  void tablesThatStopTogetherAllStayRefused() throws Exception {
    List<String> tables = List.of("crowd_a", "crowd_b", "crowd_c", "crowd_d", "crowd_e", "crowd_f");
    for (String table : tables) {
      lake.run("put('%s/0.parquet', batch(0))", table);
      adoptFolder(table);
    }
    for (String table : tables) {
      Files.writeString(directory.resolve(table + "/1.parquet"), "not a Parquet file");
    }
    // Each proxy hears of a stop at its own time, within a second, so one is asked throughout.
    try (Client reader = new Client(cluster.connect())) {
      for (String table : tables) {
        Polling.until(() -> reader.run("TABLE " + table).equals("error 55000"));
      }
      for (int round = 0; round < 10; round++) {
        Thread.sleep(300);
        assertThat(tables).map(table -> reader.run("TABLE " + table)).containsOnly("error 55000");
      }
    }
  }

  private static boolean fails(Connection connection, String sql) {
    try {
      connection.createStatement().execute(sql);
      return false;
    } catch (SQLException _) {
      return true;
    }
  }

  @Test
  void repeatableReadDoesNotMixOldRowsWithNewColumns() throws Exception {
    lake.run("create('mixed.t', batch(0))");
    lake.adopt(cluster, "mixed.t").checked();
    for (String change :
        List.of("add_column('unit', types.StringType())", "delete_column('batch')")) {
      String columns = query("SELECT to_jsonb(t) FROM mixed.t LIMIT 1");
      try (Connection open = cluster.connect()) {
        open.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE mixed.t");
        lake.run("table('mixed.t').update_schema().%s.commit()", change);
        Polling.until(() -> !query("SELECT to_jsonb(t) FROM mixed.t LIMIT 1").equals(columns));
        assertThat(TextRows.of(open, "SELECT sum(n) FROM mixed.t")).containsExactly(List.of("45"));
        assertThatThrownBy(() -> TextRows.of(open, "TABLE mixed.t"))
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
      }
    }
  }

  @Test
  void aStoredNullIsNotReplacedByItsPartition() {
    lake.run("create('nulls.t', pa.table({'region': ['us']}), 'region')");
    lake.run(
        "table('nulls.t').add_files([put('s3://warehouse/nulls/t/data/0.parquet', pa.table({'region': ['eu', None]}))])");
    lake.adopt(cluster, "nulls.t").checked();
    String sql = "SELECT region FROM t ORDER BY 1";
    assertThat(query(sql.replace(" t ", " nulls.t ")))
        .isEqualTo(lake.run("answer('nulls.t', '%s')", sql));
  }

  @Test
  void aColumnThatBeganWithNullsTakesItsFirstValuesType() {
    lake.run("put('refunds/0.parquet', pa.table({'refund': [None]}))");
    adoptFolder("refunds");
    lake.run("put('refunds/1.parquet', pa.table({'refund': [30]}))");
    adoptFolder("refunds");
    assertThat(query("SELECT count(*), sum(refund) FROM refunds")).isEqualTo("2|30");
  }

  @Test
  void anyKeyCanBeListed() {
    lake.run(
        "[put(f's3://tests/odd/k={k}/0.parquet', batch(0)) for k in ['a b', 'a+b', 'a%%2Fb', '\\xe9&']]");
    lake.run("put('s3://tests/odd/_done' + chr(8), batch(0))");
    adopt("s3://tests/odd", "odd", "--s3-endpoint", lake.server().bucket().endpoint()).checked();
    assertThat(query("SELECT k FROM odd WHERE n = 0 ORDER BY 1")).isEqualTo("a b;a+b;a/b;é&");
  }

  @Test
  void anIndexNamesAMissingFileAndAPartitionKeepsItsAlarm() throws Exception {
    lake.run(
        "[put(name + '/0.parquet', pa.table({'id': range(10000)})) for name in ['own_a', 'own_b']]");
    adoptFolder("own_a");
    adoptFolder("own_b");
    takeOver("own_*").checked();
    run(
        "CREATE TABLE whole (id bigint) PARTITION BY RANGE (id)",
        "ALTER TABLE whole ATTACH PARTITION own_b DEFAULT");
    lake.run("put('own_b/1.parquet', pa.table({'id': [1]}))");
    Files.delete(directory.resolve("own_a/0.parquet"));
    String index = query("CREATE UNIQUE INDEX ON own_a (id)");
    assertThat(adopted("state", "public.own_b") + " " + index)
        .startsWith("taken over error 58030")
        .contains("own_a/0.parquet");
    Polling.until(() -> adopted("error", "public.own_b").contains("changed since the take-over"));
  }

  @Test
  @ExpectedToFail(value = "unguarded-lake-files", withExceptions = AssertionError.class)
  void aTableThatIsTakenOverOutlivesItsSourcesFiles() throws Exception {
    lake.run("put('purged/0.parquet', batch(0))");
    adoptFolder("purged");
    takeOver("purged").checked();
    run("INSERT INTO purged VALUES (1, 5)");
    Path file = directory.resolve("purged/0.parquet");
    byte[] copy = Files.readAllBytes(file);
    Files.delete(file);
    Files.write(file, copy);
    assertThat(query("SELECT sum(n) FROM purged")).isEqualTo("50");
  }
}
