package turntable.lake.source;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.lake.source.Scans.assertFails;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.blob.SharedFolder;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.parquet.Answers;
import turntable.parquet.Budget;
import turntable.sql.SqlState;

/** Folders that PyArrow and DuckDB write. */
final class FolderSourceTest {
  @TempDir Path directory;

  private LakeSnapshot describe(String folder, LakeSnapshot previous) {
    return new FolderSource(
            "file://" + directory.resolve(folder), new SharedFolder(directory), new Budget())
        .describe(previous);
  }

  private Scans scans() {
    return new Scans(new SharedFolder(directory));
  }

  private Path write(String path, String query) throws IOException, SQLException {
    Path file = directory.resolve("t").resolve(path);
    Files.createDirectories(file.getParent());
    try (Connection duck = Answers.duckDb()) {
      duck.createStatement().execute("COPY (" + query + ") TO '" + file + "' (FORMAT parquet)");
    }
    return file;
  }

  @Test
  void partitionsComeFromPathsAndPrune() throws Exception {
    Answers.python("write_folders.py", directory);
    for (String folder : List.of("arrow", "duck", "repeated")) {
      LakeSnapshot snapshot = describe(folder, LakeSnapshot.NONE);
      assertThat(Scans.columnsOf(snapshot))
          .containsExactly(
              "id integer", "tags bigint[]", "day date", "shard bigint", "region text");
      scans().assertAsInDuckDb(snapshot, "read_parquet('" + directory.resolve("answer") + "')");
      assertThat(snapshot.files()).hasSize(36);
      assertThat(Scans.filesWith(snapshot, "day", 0L)).isEqualTo(12);
      assertThat(Scans.filesWith(snapshot, "region", "007")).isEqualTo(6);
      assertThat(Scans.filesWith(snapshot, "id", 599L)).isOne();
    }
  }

  @Test
  void columnsGrowAndKnownFilesKeepTheirIds() throws Exception {
    write("m=01/b", "SELECT 1::smallint AS id, {x: 1} AS s");
    Path replaced = write("m=01/c", "SELECT 2 AS id");
    write("_temporary/0/a", "SELECT 'unfinished' AS id");
    Files.writeString(directory.resolve("t/m=01/.b.crc"), "a checksum");
    Files.createFile(directory.resolve("t/_SUCCESS"));
    LakeSnapshot before = describe("t", LakeSnapshot.NONE);
    assertThat(Scans.columnsOf(before)).containsExactly("id integer", "s jsonb", "m text");

    Files.delete(replaced);
    write("m=01/c", "SELECT 3::bigint AS id, {y: 'z'} AS s, 0.5 AS fee");
    write("m=00/a", "SELECT 4 AS id");
    assertFails(() -> scans().rows(before), SqlState.IO_ERROR, "m=01/c", "changed");
    LakeSnapshot after = describe("t", before);
    assertThat(Scans.columnsOf(after))
        .containsExactly("id bigint", "s jsonb", "m text", "fee numeric(2,1)");
    assertThat(after.files()).extracting(LakeFile::idBase).containsExactly(0L, 2L, 3L);
    assertThat(scans().rows(after).stream().map(Answers::text))
        .containsExactly(
            "[1, {\"x\": 1, \"y\": null}, 01, null]",
            "[4, null, 00, null]",
            "[3, {\"x\": null, \"y\": \"z\"}, 01, 0.5]");
    assertThat(Scans.filesWith(after, "id", 1L)).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          k=2/b                 | SELECT 'x' AS id          | column "id"
          k=2/b                 | SELECT [1] AS id          | column "id"
          k=2/b                 | SELECT 1::variant AS v    | column "v"
          other=2/b             | SELECT 1 AS id            | other=2/b
          k=2/k=3/b             | SELECT 1 AS id            | two values
          _delta_log/0.json     | SELECT 1 AS id            | Delta Lake
          metadata/1.metadata.json | SELECT 1 AS id         | Iceberg
          """)
  void whatWouldBeMisreadIsRefusedByName(String path, String query, String words) throws Exception {
    write("k=1/a", "SELECT 1 AS id");
    write(path, query);
    assertFails(() -> describe("t", LakeSnapshot.NONE), SqlState.FEATURE_NOT_SUPPORTED, words);
  }

  /** The last column is the first partition's value in the file too, if it is there. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          7          | 007                         |
          7          | +7                          |
          7          | %207                        |
          0          | -0                          |
          2026-01-01 | 2026-01-02 06:00:00         |
          2026-01-01 | 03-02-2026                  |
          2026-01-01 | epoch                       |
          a          | %E8                         |
          1.5        | 1.505                       | 1.50::decimal(9,2)
          1.5        | 16777217                    | 1.5::float
          2026-01-01 | 2026-01-02 06:00:00         | date '2026-01-01'
          2026-01-01 | 2026-01-02 06:00:00.0000001 | timestamp '2026-01-01'
          2026-01-01 | 2026-01-02 06:00:00+02      | timestamp '2026-01-01'
          """)
  void aPartitionThatItsColumnCannotHoldIsRefused(String first, String later, String stored)
      throws Exception {
    String query = "SELECT 1 AS id" + (stored == null ? "" : ", " + stored + " AS k");
    write("k=" + first + "/a", query);
    LakeSnapshot before = describe("t", LakeSnapshot.NONE);
    write("k=" + later + "/a", query);
    assertFails(() -> describe("t", before), SqlState.FEATURE_NOT_SUPPORTED, "k=" + later);
  }

  @Test
  void numbersOfOneWidthMayBePadded() throws Exception {
    write("m=12/a", "SELECT 1 AS id");
    LakeSnapshot december = describe("t", LakeSnapshot.NONE);
    Path padded = write("m=01/a", "SELECT 2 AS id");
    LakeSnapshot january = describe("t", december);
    write("m=02/a", "SELECT 3 AS id");
    assertThat(scans().rows(describe("t", january)).stream().map(Answers::text))
        .containsExactly("[1, 12]", "[2, 1]", "[3, 2]");

    write("m=1/a", "SELECT 4 AS id");
    assertFails(() -> describe("t", january), SqlState.FEATURE_NOT_SUPPORTED, "m=01");
    Files.delete(padded);
    assertFails(() -> describe("t", january), SqlState.FEATURE_NOT_SUPPORTED, "m=02");
  }

  @ParameterizedTest
  @ValueSource(strings = {"20260105", "2026-1-5"})
  void aPathMayShortenAFilesDate(String day) throws Exception {
    write("day=" + day + "/a", "SELECT date '2026-01-05' AS day");
    scans()
        .assertAsInDuckDb(
            describe("t", LakeSnapshot.NONE),
            "read_parquet('" + directory + "/t/*/a', hive_partitioning = false)");
  }

  private static void age(Path file, Duration age) throws IOException {
    Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(age)));
  }

  @Test
  void aNewFileWithoutAFooterIsAwaitedWhileNothingElseIsMissing() throws Exception {
    byte[] whole = Files.readAllBytes(write("a", "SELECT 1 AS id"));
    LakeSnapshot before = describe("t", LakeSnapshot.NONE);
    Path slow = Files.write(directory.resolve("t/b.parquet"), Arrays.copyOf(whole, 30));
    assertFails(() -> describe("t", before), SqlState.SERIALIZATION_FAILURE, "b.parquet");

    Path finished = write("c", "SELECT 3 AS id");
    assertFails(() -> describe("t", before), SqlState.DATA_CORRUPTED, "b.parquet");
    Files.delete(finished);
    age(slow, Duration.ofHours(1));
    assertFails(() -> describe("t", before), SqlState.DATA_CORRUPTED, "b.parquet");
    Files.write(slow, whole);
    assertThat(describe("t", before).files()).hasSize(2);
  }

  @Test
  void aJobThatFailedLongAgoHoldsBackOnlyWhatMayBeItsOwn() throws Exception {
    write("a", "SELECT 1 AS id");
    age(write("_temporary/0/task/c", "SELECT 3 AS id"), Duration.ofDays(365));
    LakeSnapshot before = describe("t", LakeSnapshot.NONE);
    Path added = write("b", "SELECT 2 AS id");
    assertThat(describe("t", before).files()).hasSize(2);
    age(added, Duration.ofDays(364));
    assertFails(() -> describe("t", before), SqlState.SERIALIZATION_FAILURE, "t/_temporary");
  }

  @Test
  void aPathMaySpellTheValueOfAFilesColumnInItsOwnWay() throws Exception {
    String query = "SELECT %d::bigint AS m, 1.50 AS fee, timestamp '2026-01-02 06:00:00' AS t";
    write("m=01/fee=1.5/t=2026-01-02 06%3A00%3A00.000000000/a", query.formatted(1));
    LakeSnapshot before = describe("t", LakeSnapshot.NONE);
    write("m=02/fee=1.500/t=2026-01-02T06%3A00/a", query.formatted(2));
    scans()
        .assertAsInDuckDb(
            describe("t", before),
            "read_parquet('" + directory + "/t/*/*/*/a', hive_partitioning = false)");
  }

  @Test
  void aFileThatIsEmptiedIsNamedAndOneThatNeverHadRowsIsNot() throws Exception {
    write("a", "SELECT 1 AS id");
    Path emptied = write("b", "SELECT 2 AS id");
    Files.createFile(directory.resolve("t/c"));
    LakeSnapshot before = describe("t", LakeSnapshot.NONE);
    Files.write(emptied, new byte[0]);
    assertFails(() -> describe("t", before), SqlState.IO_ERROR, "t/b", "empty");
  }

  @Test
  void aJobIsShownOnlyOnceItHasFinished() throws Exception {
    write("a", "SELECT 1 AS id");
    LakeSnapshot before = describe("t", LakeSnapshot.NONE);
    Path last = write("_temporary/0/task/c", "SELECT 3 AS id");
    assertThat(describe("t", before).files()).hasSize(1);
    write("b", "SELECT 2 AS id");
    assertFails(() -> describe("t", before), SqlState.SERIALIZATION_FAILURE, "t/_temporary");
    Files.move(last, directory.resolve("t/c"));
    assertThat(describe("t", before).files()).hasSize(3);
  }

  @Test
  @ExpectedToFail(value = "spark-overwrite", withExceptions = AssertionError.class)
  void aJobThatHasOnlyEmptiedTheFolderIsHeldBack() throws Exception {
    Path old = write("a", "SELECT 1 AS id");
    LakeSnapshot before = describe("t", LakeSnapshot.NONE);
    Files.delete(old);
    Files.createDirectories(directory.resolve("t/_temporary/0"));
    assertFails(() -> describe("t", before), SqlState.SERIALIZATION_FAILURE, "t/_temporary");
  }

  @Test
  void aColumnTakesAnotherTypeOnceNoFileHasTheFirst() throws Exception {
    Path withdrawn = write("a", "SELECT 1 AS id, 'x' AS refund, 1 AS gone");
    LakeSnapshot before = describe("t", LakeSnapshot.NONE);
    write("b", "SELECT 30 AS refund, 2 AS id");
    assertFails(() -> describe("t", before), SqlState.FEATURE_NOT_SUPPORTED, "\"refund\"");
    Files.delete(withdrawn);
    LakeSnapshot after = describe("t", before);
    assertThat(Scans.columnsOf(after))
        .containsExactly("id integer", "refund integer", "gone integer");
    assertThat(scans().rows(after).stream().map(Answers::text)).containsExactly("[2, 30, null]");
  }

  @Test
  void aTimeWithNanosecondsIsRefusedByName() throws Exception {
    write("a", "SELECT '2026-01-01 00:00:00.000001'::timestamp_ns AS t");
    LakeSnapshot before = describe("t", LakeSnapshot.NONE);
    write("b", "SELECT '2026-01-01 00:00:00.000001001'::timestamp_ns AS t");
    assertFails(() -> describe("t", before), SqlState.DATETIME_FIELD_OVERFLOW, "t/b", "nanos");
  }

  @Test
  void aMissingFolderOrAStrayFileIsNamed() throws Exception {
    assertFails(() -> describe("t", LakeSnapshot.NONE), SqlState.IO_ERROR, "/t/", "does not exist");
    write("a", "SELECT 1 AS id");
    Files.writeString(directory.resolve("t/notes.csv"), "id\n1\n2\n3\n4\n5\n6\n");
    assertFails(
        () -> describe("t", LakeSnapshot.NONE),
        SqlState.DATA_CORRUPTED,
        "notes.csv",
        "not a Parquet file");
  }
}
