package turntable.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.FileMetaData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Files that DuckDB writes, whole and damaged. */
final class ParquetRowsTest {
  private static final String VARIED =
      "SELECT i::int AS a, CASE WHEN i % 3 > 0 THEN i * i * 1000003 END AS b, 'x' || i % 5 AS c, md5(i::text) AS d, i / 4 AS e, i % 2 = 0 AS f, (i / 8)::decimal(30,3) AS g FROM range(%d) AS t(i)";
  private static final List<SqlType> VARIED_TYPES =
      List.of(
          SqlType.INT4,
          SqlType.INT8,
          SqlType.TEXT,
          SqlType.TEXT,
          SqlType.FLOAT8,
          SqlType.BOOL,
          SqlType.numeric(30, 3));

  @TempDir Path directory;

  private Path write(String query, String options) throws SQLException {
    Path file = directory.resolve("file.parquet");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
      duck.createStatement()
          .execute("COPY (" + query + ") TO '" + file + "' (FORMAT parquet" + options + ")");
    }
    return file;
  }

  private static List<List<Object>> read(Path file, List<SqlType> types) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ParquetRows rows =
          new ParquetRows(
              new ChannelFile(channel, channel.size()),
              IntStream.range(0, types.size())
                  .mapToObj(i ->
                      new Definition.TableColumn(
                          i + 1,
                          Character.toString('a' + i),
                          types.get(i),
                          false,
                          null,
                          Definition.Identity.NONE,
                          null))
                  .toList(),
              false,
              new Budget(),
              (_, text) -> text);
      return Stream.generate(rows::next).takeWhile(Objects::nonNull).map(Arrays::asList).toList();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"uncompressed", "snappy", "gzip", "zstd", "brotli", "lz4_raw"})
  void everyCodecInBothVersions(String codec) throws Exception {
    for (String version : List.of("v1", "v2")) {
      List<List<Object>> rows =
          read(
              write(
                  VARIED.replace("%d", "10000"),
                  ", ROW_GROUP_SIZE 4096, COMPRESSION " + codec + ", PARQUET_VERSION " + version),
              VARIED_TYPES);
      assertThat(rows).hasSize(10_000);
      for (long i = 0; i < rows.size(); i++) {
        String md5 =
            HexFormat.of()
                .formatHex(
                    MessageDigest.getInstance("MD5").digest(String.valueOf(i).getBytes(UTF_8)));
        assertThat(rows.get((int) i))
            .isEqualTo(
                Arrays.asList(
                    i,
                    i % 3 > 0 ? i * i * 1_000_003 : null,
                    "x" + i % 5,
                    md5,
                    i / 4.0,
                    i % 2 == 0,
                    BigDecimal.valueOf(i * 125, 3)));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          32767                                | int2        |      | 32767
          32768                                | int2        |      | 22003
          4294967295::uinteger                 | int8        |      | 4294967295
          18446744073709551615::ubigint        | int8        |      | 22003
          18446744073709551615::ubigint        | numeric     |      | 18446744073709551615
          1.50::decimal(4,2)                   | numeric     | 5,1  | 1.5
          1.55::decimal(4,2)                   | numeric     | 5,1  | 22003
          100                                  | numeric     | 4,2  | 22003
          -7.00::decimal(38,2)                 | int4        |      | -7
          0.1::double                          | numeric     | 5,2  | 0.10
          0.1::double                          | float4      |      | 22003
          0.5::float                           | float8      |      | 0.5
          2.5::double                          | int4        |      | 22003
          'nan'::double                        | int4        |      | 22003
          'nan'::double                        | numeric     | 5,2  | NAN
          'inf'::double                        | numeric     | 5,2  | 22003
          9007199254740993                     | float8      |      | 22003
          date '1970-01-03'                    | date        |      | 2
          date 'infinity'                      | date        |      | 9223372036854775807
          date '5800000-01-01 (BC)'            | date        |      | 22008
          time '00:00:01'                      | time        |      | 1000000
          timestamp_ms '1970-01-01 00:00:01'   | timestamp   |      | 1000000
          timestamp_ns '1970-01-01 00:00:00.000000001' | timestamp | | 22008
          timestamp '1970-01-01 00:00:00.5'    | timestamp   | 0    | 22008
          timestamp '-infinity'                | timestamp   |      | -9223372036854775808
          timestamp '2020-01-01'               | timestamptz |      | 42804
          interval '1 month 2 days 3 seconds'  | interval    |      | Interval[months=1, days=2, micros=3000000]
          '00000000-0000-0001-0000-000000000002'::uuid | uuid |     | 00000000-0000-0001-0000-000000000002
          'read as text'                       | bytea       |      | read as text
          1                                    | text        |      | 42804
          true                                 | int4        |      | 42804
          [1]                                  | int4        |      | 42804
          1 AS a, 2                            | int4        |      | 22P04
          """)
  void valuesAreExactOrRefused(String value, String type, String modifiers, String expected)
      throws Exception {
    Path file = write("SELECT " + value + (value.contains(" AS ") ? " AS other" : " AS \"A\""), "");
    SqlType target =
        Types.named(
            type,
            modifiers == null
                ? List.of()
                : Arrays.stream(modifiers.split(",", -1)).map(Integer::valueOf).toList());
    String got;
    try {
      got = read(file, List.of(target)).getFirst().getFirst().toString();
    } catch (SqlException e) {
      got = e.state().code();
    }
    assertThat(got).isEqualTo(expected);
  }

  /** PyArrow writes such a file after an unchecked cast, and reads it. */
  @Test
  void onlyTheTableLimitsADecimalsDigits() throws Exception {
    Path file = write("SELECT 12345.67::decimal(9,2) AS a", "");
    FileMetaData footer = Footers.of(file);
    footer.getSchema().getLast().setPrecision(5).getLogicalType().getDECIMAL().setPrecision(5);
    Footers.replace(file, footer);
    assertThat(read(file, List.of(SqlType.numeric(7, 2))))
        .containsExactly(List.of(new BigDecimal("12345.67")));
  }

  /** Any other exception, or running out of memory, fails the test. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "uncompressed, PARQUET_VERSION v1",
        "uncompressed, PARQUET_VERSION v2",
        "snappy",
        "zstd",
        "lz4_raw",
        "brotli"
      })
  void aDamagedFileGivesAnErrorOrAllItsRows(String options) throws Exception {
    Path file = write(VARIED.replace("%d", "60"), ", COMPRESSION " + options);
    byte[] sound = Files.readAllBytes(file);
    Random random = new Random(1);
    int refused = 0;
    for (int round = 0; round < Integer.getInteger("parquet.rounds", 1_000); round++) {
      byte[] damaged =
          Arrays.copyOf(sound, round % 50 == 0 ? 1 + random.nextInt(sound.length) : sound.length);
      int at = random.nextInt(damaged.length);
      Arrays.fill(
          damaged,
          at,
          Math.min(damaged.length, at + 1 + random.nextInt(4)),
          (byte) (random.nextBoolean() ? -1 : random.nextInt()));
      try {
        assertThat(read(Files.write(file, damaged), VARIED_TYPES)).hasSize(60);
      } catch (SqlException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }
}
