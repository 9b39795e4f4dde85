package turntable.system.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import turntable.system.Polling;
import turntable.system.Shell;
import turntable.system.TextRows;
import turntable.system.ToleratesPauses;
import turntable.system.drift.ConsoleTest;

/** The command {@code adopt} and its tables, with DuckDB over PyIceberg's rows as the oracle. */
@ToleratesPauses
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class AdoptedTablesTest extends ClusterWithLake {
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(id), sum(gross), count(gross), max(ratio), min(key) FROM t",
          "SELECT region, flag, count(*) FROM t WHERE day = DATE '2026-01-03' GROUP BY 1, 2 ORDER BY 3, 1, 2",
          "SELECT id, day, gross, region FROM t WHERE id IN (0, 1999, 2001, 39999) ORDER BY id",
          "SELECT count(*) FROM t WHERE gross > 46 AND region LIKE '100%' AND day < DATE '2026-01-09'",
          "SELECT count(*), sum(tags[1]), sum(tags[3]) FROM t WHERE gross IS NULL");

  private void awaitHead(String table) {
    String head = lake.run("head('%s')", table);
    Polling.until(() -> adopted("snapshot_id, state", table).equals(head + "|followed"));
  }

  private void assertAsInDuckDb(String table, List<String> queries) throws SQLException {
    for (String engine : List.of("b", "a")) {
      run("ALTER TABLE " + table + " SET ENGINE " + engine);
      for (String sql : queries) {
        assertThat(query(sql.replace("FROM t", "FROM " + table)))
            .as(sql)
            .isEqualTo(lake.run("answer('%s', \"%s\")", table, sql));
      }
    }
  }

  @Test
  void aCatalogIsAdoptedAndRefusesEveryChange() throws Exception {
    lake.run("create('sales.payments', payments(0, 40000), 'day')");
    lake.run("create('sales.none', batch(0).slice(0, 0))");
    lake.run("create('sales.unfit', pa.table({'xmin': [1]}))");
    assertThat(lake.adopt(cluster, "sales.*", "--dry-run").output())
        .contains("Would adopt 2 tables");
    assertThat(query("SELECT count(*) FROM sales.payments")).startsWith("error 42P01");
    Shell.Result first = lake.adopt(cluster, "sales.*");
    assertThat(first.status()).isOne();
    assertThat(first.output())
        .contains("Refused sales.unfit", "xmin", "Adopted 2 tables, with 40,000 rows in 40 files");
    assertThat(lake.adopt(cluster, "sales.payments,sales.none").checked())
        .contains("Done before: 2");
    assertThat(adopted("state, snapshot_id, error", "sales.payments"))
        .isEqualTo("followed|" + lake.run("head('sales.payments')") + "|NULL");
    assertThat(query("SELECT count(*) FROM sales.none")).isEqualTo("0");
    assertAsInDuckDb("sales.payments", QUERIES);
    assertThat(query("SELECT tags, fee FROM sales.payments WHERE id = 107"))
        .isEqualTo("{107,NULL,3}|{\"cents\": 7}");

    run(
        "CREATE TABLE keys (id int PRIMARY KEY)",
        "CREATE TABLE parts (batch bigint, n bigint) PARTITION BY LIST (n)",
        "CREATE VIEW shown AS SELECT * FROM sales.none",
        "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'");
    for (String sql :
        List.of(
            "INSERT INTO # VALUES (1, 1)",
            "UPDATE # SET n = 1",
            "DELETE FROM #",
            "DELETE FROM shown",
            "MERGE INTO # USING keys ON n = id WHEN MATCHED THEN DELETE",
            "WITH gone AS (DELETE FROM # RETURNING n) SELECT * FROM gone",
            "DO 'BEGIN INSERT INTO # VALUES (1, 1); END'",
            "SELECT * FROM # FOR UPDATE",
            "COPY # FROM STDIN",
            "TRUNCATE #",
            "CREATE INDEX ON # (n)",
            "ALTER TABLE # ADD COLUMN c int",
            "ALTER TABLE # RENAME n TO m",
            "ALTER TABLE sales.payments ALTER id TYPE int USING 0",
            "ALTER TABLE # ADD PRIMARY KEY (n)",
            "ALTER TABLE # ADD CHECK (n > 0)",
            "ALTER TABLE # ADD FOREIGN KEY (n) REFERENCES keys",
            "ALTER TABLE parts ATTACH PARTITION # DEFAULT",
            "CREATE TRIGGER t BEFORE INSERT ON # FOR EACH ROW EXECUTE FUNCTION fire()")) {
      assertThat(query(sql.replace("#", "sales.none"))).as(sql).startsWith("error 55000");
    }

    run(
        "CREATE ROLE analyst",
        "GRANT USAGE ON SCHEMA sales TO analyst",
        "GRANT SELECT ON sales.none TO analyst",
        "COMMENT ON COLUMN sales.none.n IS 'kept'",
        "ALTER TABLE sales.none RENAME TO renamed",
        "VACUUM FULL sales.payments",
        "ANALYZE sales.payments",
        "CREATE TABLE copied (LIKE sales.payments INCLUDING ALL)",
        "INSERT INTO copied SELECT * FROM sales.payments WHERE id < 5");
    for (String hidden : List.of("sales.payments", "turntable.adopted")) {
      assertThatThrownBy(() -> run("SET ROLE analyst", "TABLE sales.renamed", "TABLE " + hidden))
          .hasMessageContainingAll("permission denied", hidden.substring(hidden.indexOf('.') + 1));
    }
    assertThat(lake.adopt(cluster, "sales.none").checked()).contains("Done before: 1");
    assertThat(cluster.client("pg_dump", "--schema-only", "--schema=sales").checked())
        .doesNotContain("adopted", "followed");
    try (Tools.Reader reader = Tools.pyIceberg(cluster.environment())) {
      assertThat(reader.ask("rows('sales.payments', 'id = 1')")).startsWith("error");
      assertThat(reader.ask("rows('sales.renamed')")).startsWith("error").contains("adopted table");
    }
    run("DROP TABLE sales.payments");
    assertThat(lake.run("answer('sales.payments', 'SELECT count(*) FROM t')")).isEqualTo("40000");
  }

  @Test
  void eachSnapshotIsOneVersionAndColumnsFollow() throws Exception {
    String name = "live.payments";
    lake.run("create('%s', payments(0, 3000), 'day')", name);
    lake.adopt(cluster, name).checked();
    String before = query("SELECT clock_timestamp()");
    try (Connection open = cluster.connect()) {
      String count = "SELECT count(key) FROM live.payments";
      open.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; " + count);
      for (int first = 3000; first < 3250; first += 50) {
        lake.run("table('%s').append(payments(%d, %d))", name, first, first + 50);
        awaitHead(name);
      }
      lake.run("table('%s').delete('id < 1000')", name);
      awaitHead(name);
      assertThat(TextRows.of(open, count + " WHERE id >= 0")).containsExactly(List.of("3000"));
    }
    assertThat(
            query(
                "SELECT count(*) FROM turntable.commits WHERE table_schema = 'live' AND operation = 'adopt'"))
        .isEqualTo(lake.run("len(table('%s').snapshots())", name));
    assertAsInDuckDb(name, QUERIES);

    run("CREATE VIEW live.ratios AS SELECT key, ratio FROM live.payments");
    lake.run(
        "table('%s').update_schema().rename_column('region', 'area').update_column('id', types.LongType())"
            + ".delete_column('flag').add_column('note', types.StringType()).commit()",
        name);
    Polling.until(() -> !query("SELECT note FROM live.payments").startsWith("error"));
    assertThat(query("SELECT pg_typeof(id) FROM live.payments LIMIT 1")).isEqualTo("bigint");
    assertAsInDuckDb(
        name, List.of("SELECT area, count(note), sum(id) FROM t GROUP BY 1 ORDER BY 3"));
    try (Connection past = cluster.connect()) {
      past.createStatement().execute("SET turntable.as_of = '" + before + "'");
      assertThat(
              TextRows.of(past, "SELECT count(*), count(region), count(flag) FROM live.payments"))
          .containsExactly(List.of("3000", "2250", "3000"));
    }

    String whole = query("SELECT clock_timestamp()");
    lake.run("table('%s').update_schema().delete_column('ratio').commit()", name);
    Polling.until(() -> adopted("state", name).equals("stopped"));
    assertThat(adopted("error", name)).contains("\"ratio\"", "view ratios");
    assertIsAnsweredOnlyAsOf(whole, "SELECT count(ratio) FROM live.ratios", "2250", "view ratios");
    run("DROP VIEW live.ratios");
    awaitHead(name);
    assertThat(query("SELECT ratio FROM live.payments")).startsWith("error 42703");

    lake.run(
        "(t := table('%s')).manage_snapshots().rollback_to_snapshot(t.snapshots()[0].snapshot_id).commit()",
        name);
    awaitHead(name);
    assertThat(query("SELECT count(*) FROM live.payments")).isEqualTo("3000");
  }

  private void assertIsAnsweredOnlyAsOf(String time, String sql, String answer, String reason)
      throws SQLException {
    // Each proxy learns of a stop by itself, within a second.
    try (Connection session = cluster.connect()) {
      Polling.until(() -> query(session, sql).startsWith("error 55000"));
      for (int again = 0; again < 5; again++) {
        assertThat(query(session, sql)).startsWith("error 55000");
      }
      assertThat(query(session, sql)).contains(reason);
      session.createStatement().execute("SET turntable.as_of = '" + time + "'");
      assertThat(query(session, sql)).isEqualTo(answer);
    }
  }

  @Test
  void aCommitOfSeveralSnapshotsIsOneVersion() throws SQLException {
    String name = "whole.payments";
    lake.run("create('%s', payments(0, 100))", name);
    lake.adopt(cluster, name).checked();
    lake.run("table('%s').overwrite(payments(1900, 2000))", name);
    awaitHead(name);
    lake.run(
        "(t := table('%s').transaction(), [t.append(payments(i, i + 50)) for i in (2000, 2050)], t.commit_transaction())",
        name);
    awaitHead(name);
    assertThat(lake.run("len(table('%s').snapshots())", name)).isEqualTo("5");
    assertThat(
            query(
                "SELECT count(*) FROM turntable.commits WHERE table_schema = 'whole' AND operation = 'adopt'"))
        .isEqualTo("3");
    assertAsInDuckDb(name, QUERIES);
  }

  @Test
  void aBurstOfCommitsIsFollowedToItsEnd() throws SQLException {
    String name = "burst.payments";
    lake.run("create('%s', payments(0, 3000), 'day')", name);
    lake.adopt(cluster, name).checked();
    lake.run("[table('%s').append(payments(i, i + 50)) for i in range(3000, 3250, 50)]", name);
    lake.run("table('%s').delete('id < 1000')", name);
    awaitHead(name);
    assertAsInDuckDb(name, QUERIES);
  }

  @Test
  void aTableThatIsTakenOverIsLikeAnyOther() throws Exception {
    String name = "own.payments";
    lake.run("create('%s', payments(0, 40000), 'day')", name);
    lake.adopt(cluster, name).checked();
    assertThat(takeOver(name).checked()).contains("Took over 1 table");
    String head = lake.run("head('%s')", name);
    assertThat(adopted("state, snapshot_id, error", name))
        .isEqualTo("taken over|" + head + "|NULL");
    assertThat(lake.run("table('%s').refs()['turntable-%s'].snapshot_id", name, head))
        .isEqualTo(head);

    run("CREATE TABLE own.twin AS TABLE own.payments");
    for (String sql :
        List.of(
            "UPDATE # SET gross = gross + 1, region = 'new', flag = NULL, tags = '{1}' WHERE id % 9 = 0",
            "ALTER TABLE # SET ENGINE b",
            "DELETE FROM # WHERE id BETWEEN 500 AND 2500 OR id = 39999",
            "INSERT INTO # (id, day) SELECT g, '2026-01-03' FROM generate_series(50000, 50300) g",
            "CREATE UNIQUE INDEX ON # (id)",
            "CREATE INDEX ON # (gross) INCLUDE (region)",
            "INSERT INTO # (id) VALUES (7), (600) ON CONFLICT (id) DO UPDATE SET ratio = -1",
            "VACUUM #",
            "ALTER TABLE # ADD COLUMN extra int DEFAULT 5, DROP COLUMN fee",
            "ALTER TABLE # SET ENGINE a",
            "UPDATE # SET extra = 6, day = '2026-01-03' WHERE id IN (3, 20000, 30001)",
            "ALTER TABLE # ADD PRIMARY KEY (id)")) {
      run(sql.replace("#", name), sql.replace("#", "own.twin"));
      for (String read :
          Stream.concat(
                  QUERIES.stream(),
                  Stream.of(
                      "SELECT md5(string_agg(x::text, '' ORDER BY id)) FROM t x",
                      "SELECT count(*), min(region) FROM t WHERE gross = 1.06"))
              .toList()) {
        assertThat(query(read.replace("FROM t", "FROM " + name)))
            .as("%s, after %s", read, sql)
            .doesNotStartWith("error")
            .isEqualTo(query(read.replace("FROM t", "FROM own.twin")));
      }
      if (sql.startsWith("VACUUM")) {
        assertThat(query("INSERT INTO own.payments (id) VALUES (30000)")).startsWith("error 23505");
        cluster.turntable("check").checked();
      }
    }

    assertThat(lake.run("answer('%s', 'SELECT count(*) FROM t')", name)).isEqualTo("40000");
    lake.run("table('%s').append(payments(0, 1))", name);
    Polling.until(() -> adopted("error", name).contains("changed since the take-over"));
    assertThat(adopted("state", name)).isEqualTo("taken over");
  }

  @Test
  @Order(Order.DEFAULT + 1) // The catalog deletes the table's files, which fails any later check.
  void aTableThatIsTakenOverGetsKeysAfterItsCatalogForgetsIt() {
    lake.run("create('forgotten.t', batch(0))");
    lake.adopt(cluster, "forgotten.t").checked();
    takeOver("forgotten.t").checked();
    lake.run("catalog.drop_table('forgotten.t')");
    assertThat(lake.adopt(cluster, "forgotten.t").checked()).contains("Done before: 1");
  }

  @Test
  void aFolderIsPrunedAndABadFileIsNamed() throws Exception {
    Path folder = directory.resolve("folder");
    lake.run(
        "pq.write_to_dataset(payments(0, 4000), '%s', ['day'], basename_template='{i}.parquet')",
        folder);
    cluster
        .turntable("adopt", "--location", "file://" + folder, "--as", "files.payments")
        .checked();
    lake.run("pq.write_to_dataset(payments(4000, 5000), '%s', ['day'])", folder);
    String count = "SELECT count(key) FROM files.payments WHERE day = '2026-01-0%d'";
    Polling.until(() -> query(count.formatted(5)).equals("1000"));
    assertThat(adopted("state, snapshot_id", "files.payments")).isEqualTo("followed|NULL");
    assertThat(takeOver("files.*").checked()).contains("no tag protects its files");

    Path missing = folder.resolve("day=2026-01-01/0.parquet");
    Path changed = folder.resolve("day=2026-01-02/0.parquet");
    Path damaged = folder.resolve("day=2026-01-03/0.parquet");
    Path aside = Files.move(missing, directory.resolve("aside"));
    FileTime changedAt = Files.getLastModifiedTime(changed);
    Files.setLastModifiedTime(changed, FileTime.fromMillis(0));
    FileTime damagedAt = Files.getLastModifiedTime(damaged);
    Files.write(damaged, new byte[(int) Files.size(damaged)]);
    Files.setLastModifiedTime(damaged, damagedAt);
    assertThat(query(count.formatted(1))).startsWith("error 58030").contains(missing.toString());
    assertThat(query(count.formatted(2))).startsWith("error 58030").contains(changed.toString());
    assertThat(query(count.formatted(3))).startsWith("error XX001").contains(damaged.toString());
    assertThat(query(count.formatted(4))).isEqualTo("1000");
    assertThat(query("SELECT count(key) FROM files.payments WHERE id >= 3500")).isEqualTo("1500");
    assertThat(cluster.turntable("check").output())
        .contains(missing.toString(), changed.toString(), "The check failed");
    Polling.until(() -> !adopted("error", "files.payments").equals("NULL"));
    Files.move(aside, missing);
    Files.setLastModifiedTime(changed, changedAt);
    assertThat(query(count.formatted(1))).isEqualTo("1000");
  }

  @Test
  void aMetadataFileMovesOnlyWhenTheNextIsAdopted() throws SQLException {
    String first = lake.run("create('disk.t', batch(0), within=local)");
    cluster.turntable("adopt", "--location", first, "--as", "from_file").checked();
    String before = query("SELECT clock_timestamp()");
    String second =
        lake.run("((t := table('disk.t', local)).append(batch(1)), t.metadata_location)[1]");
    Polling.until(() -> adopted("state", "public.from_file").equals("stopped"));
    assertThat(takeOver("from_file").output()).contains("Refused", second);
    assertIsAnsweredOnlyAsOf(before, "SELECT count(*) FROM from_file", "10", second);

    cluster.turntable("adopt", "--location", second, "--as", "from_file").checked();
    assertThat(cluster.turntable("adopt", "--location", first, "--as", "from_file").output())
        .contains("Refused", "older");
    String other = lake.run("create('disk.other', batch(0), within=local)");
    assertThat(cluster.turntable("adopt", "--location", other, "--as", "from_file").output())
        .contains("Refused", "another table");
    assertThat(query("SELECT count(*) FROM from_file")).isEqualTo("20");
    takeOver("from_file").checked();
  }

  @Test
  void theConsoleShowsHowEachSourceIsDoing() throws SQLException {
    run("CREATE DATABASE watched");
    lake.run("[create('watched.' + name, batch(0)) for name in ['followed', 'taken']]");
    lake.adopt(cluster, "watched.*", "--database", "watched").checked();
    takeOver("watched.watched.taken").checked();
    String first = lake.run("create('disk.passed', batch(0), within=local)");
    cluster.turntable("adopt", "--location", first, "--as", "passed").checked();
    Polling.until(() -> adopted("lag_seconds < 5", "public.passed").equals("t"));
    lake.run("table('disk.passed', local).append(batch(1))");
    ConsoleTest.browse(cluster, "adopted", SeaweedFs.KEY.secret());
  }

  @Test
  void noFileOfTheClusterOrItsBackupHasTheLakesKey() throws IOException {
    lake.run("create('keyed.t', batch(0))");
    lake.adopt(cluster, "keyed.t").checked();
    assertThat(query("SELECT count(*) FROM keyed.t WHERE n > 4")).isEqualTo("5");
    Path backup = directory.resolve("backup");
    assertThat(cluster.turntable("backup", backup.toString()).checked())
        .contains("only refers to", "s3://warehouse/keyed/t");
    assertThat(
            Shell.run(
                Map.of(),
                List.of(
                    "grep",
                    "-rlF",
                    SeaweedFs.KEY.secret(),
                    backup.toString(),
                    directory.resolve("cluster").toString())))
        .extracting(Shell.Result::output)
        .isEqualTo("");
  }
}
