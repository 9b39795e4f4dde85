package turntable.system.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.blob.ForeignStore;
import turntable.blob.SharedFolder;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batches;
import turntable.lake.LakeCache;
import turntable.lake.LakeReader;
import turntable.lake.LakeScan;
import turntable.lake.LakeSnapshot;
import turntable.lake.source.FolderSource;
import turntable.lake.source.IcebergSource;
import turntable.parquet.Host;
import turntable.s3.Bucket;
import turntable.s3.S3ForeignStore;
import turntable.s3.S3Store;
import turntable.sql.SqlException;
import turntable.system.Installed;
import turntable.system.Shell;
import turntable.system.ToleratesPauses;

/** The lake's reader on a real S3 server, and on a table that real Spark writes. */
@ToleratesPauses
final class ForeignTablesTest {
  private static final Host UNLIMITED =
      new Host() {
        @Override
        public void reserve(long bytes) {}

        @Override
        public void checkCancelled() {}
      };

  @TempDir Path directory;

  private static List<Object[]> rows(
      LakeSnapshot snapshot, ForeignStore store, Restriction... restrictions) {
    try (LakeReader reader = new LakeReader(snapshot.columns(), store, LakeCache.NONE, UNLIMITED)) {
      return Batches.rows(
          reader.scan(new LakeScan(snapshot.columns(), List.of(restrictions)), snapshot));
    }
  }

  private static void assertUnreadable(LakeSnapshot snapshot, ForeignStore store, String words) {
    assertThatThrownBy(() -> rows(snapshot, store))
        .hasMessageContainingAll(snapshot.files().getFirst().location(), words)
        .isInstanceOfSatisfying(SqlException.class, e -> assertThat(e.code()).isEqualTo("58030"));
  }

  @Test
  void tablesAndFoldersAreReadFromS3AndAChangedObjectIsNamed() throws Exception {
    try (SeaweedFs s3 = new SeaweedFs(directory.resolve("weed"));
        ForeignStore store =
            new S3ForeignStore(s3.bucket().endpoint(), "us-east-1", () -> SeaweedFs.KEY);
        ForeignStore stranger =
            new S3ForeignStore(
                s3.bucket().endpoint(), "us-east-1", () -> new S3Store.Key("no", "no"));
        S3Store writer =
            new S3Store(
                new Bucket(s3.bucket().endpoint(), "us-east-1", "tests", null), SeaweedFs.KEY)) {
      String metadata =
          Shell.run(
                  Map.of(),
                  List.of(
                      Installed.program("python"),
                      Tools.script("write_to_s3.py"),
                      s3.bucket().endpoint(),
                      SeaweedFs.KEY.id(),
                      SeaweedFs.KEY.secret(),
                      directory.toString()))
              .checked()
              .strip();
      for (LakeSnapshot snapshot :
          List.of(
              IcebergSource.ofFile(metadata, store, UNLIMITED).describe(LakeSnapshot.NONE),
              new FolderSource("s3a://tests/folder", store, UNLIMITED)
                  .describe(LakeSnapshot.NONE))) {
        List<Object[]> all = rows(snapshot, store);
        assertThat(all.stream().mapToLong(row -> (Long) row[0]).sorted().toArray())
            .isEqualTo(LongStream.range(0, 300_000).toArray());
        assertThat(all).allMatch(row -> row[1].equals("note " + (Long) row[0] * (Long) row[0]));
        assertThat(rows(snapshot, store, new Restriction.OneOf(0, List.of(200_001L))))
            .containsExactly(new Object[] {200_001L, "note 40000400001", "a b+c"});

        assertUnreadable(snapshot, stranger, "403");
        ForeignStore.Entry first = snapshot.files().getFirst().entry();
        String key = first.location().replaceFirst("s3a?://tests/", "");
        writer.put(key, new byte[(int) first.size()]);
        assertUnreadable(snapshot, store, "changed");
        writer.delete(key);
        assertUnreadable(snapshot, store, "NoSuchKey");
      }
    }
  }

  @Test
  void aTableThatSparkMergesIntoIsAsSparkReadsIt() throws IOException {
    // Its catalog of the cluster is never used, but must have settings.
    Map<String, String> unused =
        Stream.of("URI", "OAUTH2_SERVER_URI", "CREDENTIAL")
            .collect(
                Collectors.toMap(
                    name -> "PYICEBERG_CATALOG__TURNTABLE__" + name, _ -> "http://127.0.0.1:1"));
    try (Tools.Reader spark = Tools.spark(unused)) {
      for (String sql :
          List.of(
              "SET spark.sql.catalog.lake = org.apache.iceberg.spark.SparkCatalog",
              "SET spark.sql.catalog.lake.type = hadoop",
              "SET spark.sql.catalog.lake.warehouse = file://" + directory,
              """
              CREATE TABLE lake.t (id int, gross decimal(9,2), net decimal(9,2), at timestamp, fee struct<kind: string, cents: int>, tags array<string>)
              USING iceberg PARTITIONED BY (months(at), bucket(4, id)) TBLPROPERTIES (
                'write.delete.mode' = 'merge-on-read', 'write.merge.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read',
                'write.parquet.page-row-limit' = '100')\
              """,
              """
              INSERT INTO lake.t SELECT id, id / 100, id % 7, timestamp_seconds(id * 2000 - 3000000),
                if(id % 5 = 0, NULL, struct('k' || id % 3, id)), array_repeat('t' || id, int(id % 3)) FROM range(5000)\
              """,
              "DELETE FROM lake.t WHERE id % 11 = 0",
              "ALTER TABLE lake.t RENAME COLUMN gross TO swap",
              "ALTER TABLE lake.t RENAME COLUMN net TO gross",
              "ALTER TABLE lake.t RENAME COLUMN swap TO net",
              "ALTER TABLE lake.t RENAME COLUMN fee.kind TO label",
              "ALTER TABLE lake.t ALTER COLUMN id TYPE bigint",
              "ALTER TABLE lake.t ALTER COLUMN gross TYPE decimal(30,2)",
              "ALTER TABLE lake.t SET TBLPROPERTIES ('write.delete.granularity' = 'partition')",
              """
              MERGE INTO lake.t t USING (SELECT id FROM range(4000, 6000, 3)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET gross = 1e25
              WHEN NOT MATCHED THEN INSERT (id, gross, net, at, fee, tags) VALUES (s.id, 1, NULL, NULL, NULL, NULL)\
              """)) {
        assertThat(spark.ask(sql.replace('\n', ' ')))
            .as(sql)
            .doesNotStartWith("error")
            .doesNotStartWith("ended");
      }
      String answer =
          spark.ask(
              """
              SELECT id, net, gross, unix_micros(at), if(fee IS NULL, NULL, format_string('{"cents": %d, "label": "%s"}', fee.cents, fee.label)), \
              cast(tags AS string) FROM lake.t\
              """);
      Path metadata = directory.resolve("t/metadata");
      String version = Files.readString(metadata.resolve("version-hint.text")).strip();
      ForeignStore store = new SharedFolder(directory);
      LakeSnapshot snapshot =
          IcebergSource.ofFile(metadata + "/v" + version + ".metadata.json", store, UNLIMITED)
              .describe(LakeSnapshot.NONE);
      assertThat(snapshot.files()).anyMatch(file -> !file.deletes().isEmpty());
      List<String> expected = Stream.of(answer.split(";", -1)).sorted().toList();
      assertThat(texts(rows(snapshot, store))).hasSizeGreaterThan(4_500).isEqualTo(expected);
      for (long id : List.of(0L, 1L, 2_501L, 4_003L, 5_998L)) {
        assertThat(texts(rows(snapshot, store, new Restriction.OneOf(0, List.of(id)))))
            .isEqualTo(expected.stream().filter(row -> row.startsWith(id + "|")).toList());
      }
    }
  }

  private static List<String> texts(List<Object[]> rows) {
    return rows.stream()
        .map(row -> Stream.of(row).map(String::valueOf).collect(Collectors.joining("|")))
        .sorted()
        .toList();
  }
}
