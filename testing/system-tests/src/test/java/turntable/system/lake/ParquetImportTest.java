package turntable.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.EmbeddedCluster;
import turntable.system.Installed;
import turntable.system.ToleratesPauses;
import turntable.system.protocol.Psql;

/** Other programs' files, through psql. */
@ToleratesPauses
final class ParquetImportTest {
  private static final String COLUMNS =
      "(id int PRIMARY KEY, big bigint, amount numeric(12,2), wide numeric(38,4), ratio float8, flag boolean, note text, day date, at timestamptz, raw bytea, key uuid)";

  /** The rows that each program writes. */
  private static final String EXPECTED =
      """
      SELECT i, big, amount, wide, ratio, flag, note, day, at, raw, key FROM generate_series(1, 5000) i LEFT JOIN (
        SELECT i, (1 - i % 2 * 2) * i::bigint * i * i * i * i AS big, (i - 2000) / 100.0 AS amount, -i::numeric * i * i * i * i * i * i AS wide, i / 8::float8 AS ratio, i % 3 = 0 AS flag,
          U&'\\017Elu\\0165 ' || i / 10 AS note, date '1960-01-01' + i AS day, timestamptz '1960-01-01 00:00Z' + i * interval '24:00:00.000001' AS at,
          decode(lpad(to_hex(i), 8, '0'), 'hex') AS raw, lpad(to_hex(i), 32, '0')::uuid AS key
        FROM generate_series(1, 5000) i WHERE i % 7 > 0) AS filled USING (i)\
      """;

  @TempDir Path directory;

  private final EmbeddedCluster cluster = EmbeddedCluster.shared();

  private String copy(String into, Path file) {
    return cluster
        .client(
            "psql",
            "-v",
            "VERBOSITY=verbose",
            "-c",
            "\\copy " + into + " FROM '" + file + "' (FORMAT parquet)")
        .output();
  }

  private void loadEach(String table, int count) throws IOException {
    Psql.run(cluster, "-c", "CREATE TABLE " + table + COLUMNS);
    try (Stream<Path> all = Files.walk(directory)) {
      List<Path> files = all.filter(file -> file.toString().endsWith(".parquet")).toList();
      assertThat(files).hasSize(count);
      for (Path file : files) {
        assertThat(copy(table, file)).as("%s", file).isEqualTo("COPY 5000\n");
        assertThat(
                Psql.query(
                    cluster,
                    "SELECT count(*) FROM ("
                        + EXPECTED
                        + " EXCEPT SELECT * FROM "
                        + table
                        + ") AS lacking"))
            .as("%s", file)
            .isEqualTo("0");
        Psql.run(cluster, "-c", "TRUNCATE " + table);
      }
    }
  }

  @Test
  void filesOfPyArrowAndDuckDbLoadWhollyOrNotAtAll() throws IOException {
    cluster
        .client(Installed.program("python"), Tools.script("write_parquet.py"), directory.toString())
        .checked();
    loadEach("from_arrow", 11);
    assertThat(copy("from_arrow", directory.resolve("empty"))).isEqualTo("COPY 0\n");

    Path file = directory.resolve("arrow-second.parquet");
    Psql.run(
        cluster,
        "-c",
        "CREATE TABLE narrow (note varchar(20), big int, id bigint, extra int DEFAULT 5)");
    assertThat(copy("narrow", file)).contains("22P04", "no column \"extra\"");
    assertThat(copy("narrow (id, big)", file)).contains("22003", "record 74, column big");
    assertThat(copy("narrow (id, note)", file)).isEqualTo("COPY 5000\n");
    assertThat(Psql.query(cluster, "SELECT count(*), sum(extra), count(note) FROM narrow"))
        .isEqualTo("5000|25000|4286");

    assertThat(copy("from_arrow (id, note)", directory.resolve("large")))
        .contains("23505", "record 200001");
    byte[] bytes = Files.readAllBytes(file);
    assertThat(copy("from_arrow", Files.write(file, Arrays.copyOf(bytes, bytes.length - 1))))
        .contains("22P04", "cut short");
    bytes[bytes.length * 3 / 4] ^= 1;
    assertThat(copy("from_arrow", Files.write(file, bytes))).contains("22P04", "damaged");
    assertThat(Psql.query(cluster, "SELECT count(*) FROM from_arrow")).isEqualTo("0");
    assertThat(cluster.client("psql", "-c", "COPY from_arrow TO STDOUT (FORMAT parquet)").output())
        .contains("Iceberg");
    listsLoadAsArraysAndTheRestAsJson();
  }

  private void listsLoadAsArraysAndTheRestAsJson() {
    Path file = directory.resolve("nested");
    Psql.run(
        cluster,
        "-c",
        "CREATE TABLE nested (id int, amounts numeric(9,3)[], days jsonb, whole jsonb, several jsonb[], by_id jsonb)",
        "-c",
        "CREATE TABLE misfit (amounts int[], whole text, days date)");
    assertThat(copy("nested", file)).isEqualTo("COPY 50\n");
    assertThat(copy("from_arrow", directory.resolve("arrow-none.parquet")))
        .isEqualTo("COPY 5000\n");
    assertThat(
            Psql.query(
                cluster,
                """
                SET TimeZone = 'UTC';
                SELECT count(*) FROM (SELECT * FROM nested INTERSECT
                  SELECT n, array_agg(amount ORDER BY id), jsonb_agg(day ORDER BY id), (SELECT to_jsonb(w) FROM from_arrow w WHERE w.id = n + 1),
                    array_agg(to_jsonb(a) ORDER BY id), jsonb_object_agg(id, note)
                  FROM generate_series(0, 49) n JOIN from_arrow a ON (id - 1) / 2 = n GROUP BY n) AS same\
                """))
        .endsWith("50");
    assertThat(copy("misfit (amounts)", file)).contains("22003", "record 1, column amounts");
    assertThat(copy("misfit (whole)", file)).contains("42804", "the file's is struct");
    assertThat(copy("misfit (days)", file)).contains("42804", "the file's is list of date");
  }

  /** Hive and early Spark leave a level out of a list whose elements are never NULL. */
  @Test
  void listsOfTheOldLayoutLoad() throws IOException {
    try (Tools.Reader spark = Tools.spark(cluster.environment())) {
      spark.ask("SET spark.sql.parquet.writeLegacyFormat = true");
      assertThat(
              spark.ask(
                  """
                  INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT id, array_repeat(id, int(id)) AS flat, array(nullif(id, 1)) AS gaps, \
                  array(array(id, 7), array(8L)) AS grid, array(struct(id)) AS one, map(id, array(id)) AS m FROM range(0, 3, 1, 1)\
                  """
                      .formatted(directory)))
          .isEmpty();
    }
    Psql.run(
        cluster,
        "-c",
        "CREATE TABLE old_lists (id int, flat int[], gaps int[], grid jsonb, one jsonb, m jsonb)");
    try (Stream<Path> files = Files.list(directory)) {
      Path file =
          files.filter(each -> each.toString().endsWith(".parquet")).findAny().orElseThrow();
      assertThat(copy("old_lists", file)).isEqualTo("COPY 3\n");
    }
    assertThat(Psql.query(cluster, "SELECT * FROM old_lists ORDER BY id"))
        .isEqualTo(
            """
            0|{}|{0}|[[0, 7], [8]]|[{"id": 0}]|{"0": [0]}
            1|{1}|{NULL}|[[1, 7], [8]]|[{"id": 1}]|{"1": [1]}
            2|{2,2}|{2}|[[2, 7], [8]]|[{"id": 2}]|{"2": [2]}\
            """);
  }

  @Test
  void filesOfSparkLoad() throws IOException {
    try (Tools.Reader spark = Tools.spark(cluster.environment())) {
      String values =
          Stream.of(
                  "big:(1 - id % 2 * 2) * id * id * id * id * id",
                  "amount:cast((id - 2000) / 100.0 AS decimal(12,2))",
                  "wide:cast(-cast(id * id * id * id AS decimal(15,0)) * cast(id * id * id AS decimal(12,0)) AS decimal(38,4))",
                  "ratio:id / 8",
                  "flag:id % 3 = 0",
                  "note:'žluť ' || id div 10",
                  "day:date '1960-01-01' + int(id)",
                  "at:timestamp_micros(unix_micros(timestamp '1960-01-01') + id * 86400000001)",
                  "raw:unhex(lpad(hex(id), 8, '0'))",
                  "key:lpad(hex(id), 32, '0')")
              .map(column -> column.split(":", 2))
              .map(column -> "if(id % 7 = 0, NULL, " + column[1] + ") AS `" + column[0] + "`")
              .collect(Collectors.joining(", "));
      for (String codec : List.of("snappy", "gzip", "zstd", "lz4", "lz4_raw")) {
        for (String version : List.of("v1", "v2")) {
          assertThat(
                  spark.ask(
                      "INSERT OVERWRITE DIRECTORY '%s' USING parquet OPTIONS (compression '%s', `parquet.writer.version` '%s') SELECT id, %s FROM range(1, 5001, 1, 1)"
                          .formatted(directory.resolve(codec + version), codec, version, values)))
              .isEmpty();
        }
      }
    }
    loadEach("from_spark", 10);
  }
}
