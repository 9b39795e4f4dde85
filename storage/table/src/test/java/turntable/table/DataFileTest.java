package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.kernel.Restriction;
import turntable.sql.type.Interval;
import turntable.sql.type.NonFinite;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.table.format.Checkpoint;
import turntable.table.format.Envelope;
import turntable.table.format.Schema;

class DataFileTest {
  private static final SqlType WIDE = SqlType.numeric(38, 4);

  /** Each type with its awkward values. */
  private static final List<Map.Entry<SqlType, List<Object>>> CASES =
      List.of(
          Map.entry(SqlType.BOOL, List.of(true, false)),
          Map.entry(SqlType.INT4, List.of((long) Integer.MIN_VALUE, (long) Integer.MAX_VALUE, 0L)),
          Map.entry(SqlType.INT8, List.of(Long.MIN_VALUE, Long.MAX_VALUE, -1L, 1L << 57)),
          Map.entry(SqlType.DATE, List.of(Long.MIN_VALUE, Long.MAX_VALUE, -719162L)),
          Map.entry(SqlType.TIMESTAMPTZ, List.of(Long.MAX_VALUE, 1_700_000_000_000_000L)),
          Map.entry(SqlType.FLOAT8, List.of(Double.NaN, -0.0, 1e300)),
          Map.entry(
              SqlType.numeric(10, 2),
              List.of(new BigDecimal("-99999999.99"), new BigDecimal("0.00"))),
          Map.entry(SqlType.numeric(10, 2), List.of(new BigDecimal("1.50"), NonFinite.NAN)),
          Map.entry(
              WIDE,
              List.of(
                  new BigDecimal("-9999999999999999999999999999999999.9999"),
                  new BigDecimal("1.0000"))),
          Map.entry(
              SqlType.NUMERIC,
              List.of(
                  new BigDecimal("1.0"),
                  new BigDecimal("1.00"),
                  new BigDecimal("0.00000000000000000001"),
                  NonFinite.NEGATIVE_INFINITY)),
          Map.entry(SqlType.TEXT, List.of("", "é😀", "x".repeat(5000))),
          Map.entry(SqlType.of(TypeKind.BYTEA), List.of(new byte[0], new byte[] {0, -1})),
          Map.entry(SqlType.of(TypeKind.UUID), List.of(new UUID(-1, 5))),
          Map.entry(SqlType.INTERVAL, List.of(new Interval(-1, 2, 3))),
          Map.entry(SqlType.INT4.asArray(), List.of(List.of(), Arrays.asList(1L, null))));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 100, 129, 1024, 1025, 5000})
  void everyValueComesBackFromTheLogAndFromFiles(int rows) {
    Random random = new Random(rows);

    List<Object[]> expected =
        LongStream.range(0, rows).mapToObj(id -> awkwardRow(id, random)).toList();
    try (Fixture fixture = awkwardTable()) {
      StoredTables node = fixture.node();
      fixture.commit(node, fixture.write(node, expected.stream()));
      for (int pass = 0; pass < 2; pass++) {
        assertThat(
                Fixture.scan(fixture.latest(fixture.node()), 1).stream()
                    .map(List::toArray)
                    .toArray())
            .isEqualTo(expected.toArray());
        node.upkeep(Fixture.TABLE, true);
      }
    }
  }

  private static Fixture awkwardTable() {
    return new Fixture(
        Fixture.table(
            List.of(1),
            Stream.concat(Stream.of(SqlType.INT8), CASES.stream().map(Map.Entry::getKey))
                .toArray(SqlType[]::new)));
  }

  /** The second page of consecutive keys has no NULL, and the third nothing else. */
  private static Object[] awkwardRow(long id, Random random) {
    List<Object> row = new ArrayList<>(List.of(id));
    CASES.forEach(each ->
        row.add(
            id / 1024 == 2 || (id / 1024 != 1 && random.nextInt(4) == 0)
                ? null
                : each.getValue().get(random.nextInt(each.getValue().size()))));
    row.addAll(List.of(id, 7L));
    return row.toArray();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3, Long.MAX_VALUE / 2000})
  void newerRowsOfEveryTypeHideOlderOnes(long gap) {
    Random random = new Random(gap);
    NavigableMap<Long, Object[]> model = new TreeMap<>();
    LongStream.range(-500, 2000).forEach(i -> model.put(i * gap, awkwardRow(i * gap, random)));
    try (Fixture fixture = awkwardTable()) {
      StoredTables node = fixture.node();
      fixture.commit(node, fixture.write(node, model.values().stream()));
      for (int round = 0; round < 30; round++) {
        List<Row> rows = new ArrayList<>();
        for (int left = random.nextInt(100); left > 0; left--) {
          // The first rounds only update and delete.
          long id =
              random.nextInt(-500, 2000) * gap + (round > 10 && random.nextInt(20) == 0 ? 1 : 0);
          model.put(id, awkwardRow(id, random));
          boolean deleted = random.nextInt(9) == 0;
          rows.add(Schema.row(deleted ? model.remove(id) : model.get(id), deleted));
        }
        fixture.commit(node, new Change.Rows(rows));
        long low = random.nextInt(-600, 1000) * gap;
        long high = low + random.nextInt(1000) * gap;
        assertThat(
                Fixture.scan(
                        fixture.latest(node), 1, new Restriction.Range(0, low, false, high, true))
                    .stream()
                    .map(List::toArray)
                    .toArray())
            .isEqualTo(model.subMap(low, false, high, true).values().toArray());
        if (round % 12 == 11) {
          node.upkeep(Fixture.TABLE, true);
        }
      }
    }
  }

  @Test
  void duckDbReadsTheValuesAndFieldIds(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("t.parquet");
    try (Fixture fixture =
        new Fixture(
            Fixture.table(
                List.of(1),
                SqlType.INT8,
                SqlType.INT4,
                SqlType.numeric(10, 2),
                WIDE,
                SqlType.TEXT,
                SqlType.DATE,
                SqlType.TIMESTAMP,
                SqlType.BOOL,
                SqlType.FLOAT8))) {
      fixture.write(
          fixture.node(),
          LongStream.range(0, 5000)
              .mapToObj(i ->
                  new Object[] {
                    i,
                    i % 7 == 0 ? null : i * i - 9000,
                    BigDecimal.valueOf(i, 2),
                    BigDecimal.TEN.pow(30).add(BigDecimal.valueOf(i, 4)),
                    i % 3 == 0 ? null : "é" + i,
                    i,
                    i * 1_000_000,
                    i % 5 == 0 ? null : i % 2 == 0,
                    i / 4.0,
                    i,
                    1L
                  }));
      Files.write(file, fixture.blobs.contents(fixture.files().getFirst()));
    }
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      assertThat(
              one(
                  statement,
                  """
                  SELECT count(*) FROM '%s' WHERE c2 IS NOT DISTINCT FROM (CASE WHEN c1 %% 7 <> 0 THEN c1 * c1 - 9000 END)
                    AND c3 * 100 = c1 AND c4::text = '1' || repeat('0', 30) || '.' || lpad(c1::text, 4, '0')
                    AND c5 IS NOT DISTINCT FROM (CASE WHEN c1 %% 3 <> 0 THEN 'é' || c1 END)
                    AND c6 = DATE '1970-01-01' + c1::int AND epoch(c7) = c1 AND c9 * 4 = c1 AND _row_id = c1
                    AND c8 IS NOT DISTINCT FROM (CASE WHEN c1 %% 5 <> 0 THEN c1 %% 2 = 0 END)
                  """
                      .formatted(file)))
          .isEqualTo("5000");
      assertThat(
              one(
                  statement,
                  "SELECT field_id FROM parquet_schema('%s') WHERE name = 'c5'".formatted(file)))
          .isEqualTo("5");
      assertThat(
              one(
                  statement,
                  "SELECT stats_max_value || ' ' || stats_null_count FROM parquet_metadata('%s') WHERE path_in_schema = 'c5'"
                      .formatted(file)))
          .isEqualTo("é998 1667");
    }
  }

  private static String one(Statement statement, String query) throws SQLException {
    try (ResultSet result = statement.executeQuery(query)) {
      assertThat(result.next()).isTrue();
      return result.getString(1);
    }
  }

  @Test
  void damagedAndNewerMetadataIsRefused() {
    byte[] stored = new Checkpoint(3, 9, List.of(), null).toBytes();
    Envelope<Checkpoint> envelope =
        new Envelope<>(Checkpoint.class, "checkpoint", Envelope.WITH_RUNS);
    stored[0]++;
    assertThatThrownBy(() -> envelope.unwrap(stored)).hasMessageContaining("format version 4");
    stored[stored.length - 1] ^= 1;
    assertThatThrownBy(() -> envelope.unwrap(stored)).hasMessageContaining("checksum");
  }
}
