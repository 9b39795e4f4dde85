package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.table.Fixture.TABLE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.kernel.Restriction;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.type.SqlType;
import turntable.table.upkeep.TableCleanUp;

/** What scans and look-ups read of a table that has several large layers. */
final class LayeredScanTest {
  private static final int DAY_ROWS = 10_000;
  private static final int ROWS = 14 * DAY_ROWS;

  private final Fixture fixture =
      new Fixture(Fixture.table(List.of(1), SqlType.TEXT, SqlType.INT8, SqlType.INT8));
  private final StoredTables writer = fixture.node();
  private final NavigableMap<String, List<Object>> model = new TreeMap<>();
  private long stamp;

  @AfterEach
  void close() {
    fixture.close();
  }

  @Test
  void anOldDayIsReadWithoutTheDaysAppendedSince() {
    write(LongStream.range(0, ROWS), row -> row / DAY_ROWS);
    write(LongStream.range(ROWS, ROWS + 3 * DAY_ROWS), row -> row / DAY_ROWS);
    assertThat(scanDay(fixture.node(), 3)).hasSizeBetween(DAY_ROWS, DAY_ROWS + 2048);
    assertThat(scanDay(fixture.node(), 15)).hasSizeBetween(DAY_ROWS, DAY_ROWS + 2048);
    assertThat(scanDay(fixture.node(), 99)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aPrunedScanHasEveryMatchAndNoReplacedRow(int seed) {
    Random random = new Random(seed);
    write(LongStream.range(0, ROWS), row -> row / DAY_ROWS);
    for (int layer = 0; layer < 6; layer++) {
      long first = random.nextInt(ROWS);
      long step = 1L << random.nextInt(6);
      long day = random.nextInt(15);
      LongStream rows =
          LongStream.range(0, random.nextInt(4) == 0 ? 50 : 9_000).map(i -> first + step * i);
      if (random.nextInt(4) == 0) {
        delete(rows);
      } else {
        write(rows, row -> day + row / 3_000 % 2);
      }
    }
    StoredTables reader = fixture.node();
    Set<Object> live = new HashSet<>(model.values());
    for (long day = 0; day < 16; day++) {
      Long wanted = day;
      List<List<Object>> scanned = scanDay(reader, day);
      assertThat(scanned).allMatch(live::contains);
      assertThat(scanned.stream().filter(row -> row.getFirst().equals(wanted)).toList())
          .isEqualTo(model.values().stream().filter(row -> row.getFirst().equals(wanted)).toList());
    }
  }

  @Test
  void aScanFetchesKeysOnlyWhereLayersMeet() {
    write(LongStream.range(0, ROWS), _ -> 0);
    write(LongStream.of(120_000), _ -> 1);
    List<Object[]> rows = Batches.rows(scan(fixture.node(), new int[] {1}));
    long withoutKeys = fixture.bytesGot.getAndSet(0);
    assertThat(rows.stream().map(row -> row[0]).toList())
        .isEqualTo(model.values().stream().map(List::getFirst).toList());
    Batches.rows(scan(fixture.node(), new int[] {0, 1}));
    assertThat(withoutKeys).isLessThan(fixture.bytesGot.get() / 2);
  }

  @Test
  void aScanWithoutKeysGoesOnInNewerFiles() {
    write(LongStream.range(0, ROWS), _ -> 0);
    write(LongStream.range(0, ROWS / 3).map(row -> ROWS / 3 + 2 * row), _ -> 1);
    BatchStream scan = scan(fixture.node(), new int[] {1, 2});
    List<Object[]> rows = new ArrayList<>(Batches.rows(Batches.stream(List.of(scan.next()))));
    writer.upkeep(TABLE, true);
    Set<String> kept = Set.copyOf(new TableFiles(fixture.blobs).of(fixture.log()));
    fixture.files().stream().filter(name -> !kept.contains(name)).forEach(fixture.blobs::delete);
    rows.addAll(Batches.rows(scan));
    assertThat(rows.stream().map(Arrays::asList).toList()).isEqualTo(List.copyOf(model.values()));
  }

  @Test
  void keysAtHandAreFoundWithFewRequests() {
    write(LongStream.range(0, ROWS).map(row -> 2 * row), _ -> 0);
    write(LongStream.range(0, 9_000).map(row -> 7 * row), _ -> 1);
    delete(LongStream.range(0, 9_000).map(row -> 11 * row));
    List<List<Object>> keys =
        new Random(1)
            .longs(3_000, -9, 2 * ROWS + 9)
            .mapToObj(row -> List.<Object>of(key(row)))
            .toList();
    Snapshot table = fixture.latest(fixture.node());
    fixture.gets.set(0);
    List<Object> found =
        table.withKeysAtHand(
            keys,
            () ->
                keys.stream()
                    .map(table::find)
                    .<Object>map(
                        row -> row == null ? null : List.of(row.values()[1], row.values()[2]))
                    .toList());
    assertThat(found).isEqualTo(keys.stream().map(key -> model.get(key.getFirst())).toList());
    assertThat(fixture.gets.get()).isLessThan(40);
  }

  @Test
  void aCompactionOutlastsTheRetention() {
    write(LongStream.range(0, ROWS), _ -> 0);
    write(LongStream.range(0, ROWS), _ -> 1);
    fixture.upkeep().flush(fixture.log());
    long start = fixture.now().position();
    TableCleanUp cleanUp = new TableCleanUp(fixture.catalog, fixture.blobs);
    fixture.afterPut =
        () -> {
          fixture.flip();
          fixture.flip();
          cleanUp.sweep(fixture.now().position());
        };
    assertThat(fixture.upkeep().compact(TABLE, start)).isTrue();
    assertThat(cleanUp.sweep(fixture.now().position()).horizon()).isGreaterThan(start);
    assertThat(fixture.checkpoint().runs()).hasSize(1);
    assertThat(scanDay(fixture.node(), 1)).isEqualTo(List.copyOf(model.values()));
  }

  private static String key(long row) {
    return (1_000_000 + row) + Long.toHexString(row * 0x9E3779B97F4A7C15L);
  }

  private void write(LongStream rows, LongUnaryOperator dayOfRow) {
    fixture.commit(
        writer,
        fixture.write(
            writer,
            rows.mapToObj(row -> {
              List<Object> values = List.of(dayOfRow.applyAsLong(row), ++stamp);
              model.put(key(row), values);
              return new Object[] {key(row), values.get(0), stamp, row, stamp};
            })));
  }

  private void delete(LongStream rows) {
    List<Object[]> gone =
        rows.mapToObj(row -> new Object[] {key(row), null, null, row, 0L}).toList();
    gone.forEach(row -> model.remove(row[0]));
    try (ChangeWriter out = writer.writer(TABLE, fixture.now().position(), fixture.definition)) {
      out.add(fixture.batch(gone), true);
      fixture.commit(writer, out.finish());
    }
  }

  private BatchStream scan(StoredTables node, int[] fields, Restriction... restrictions) {
    return fixture.latest(node).scan(fields, List.of(restrictions), 1).getFirst();
  }

  private List<List<Object>> scanDay(StoredTables node, long day) {
    return Batches.rows(scan(node, new int[] {1, 2}, new Restriction.OneOf(1, List.of(day))))
        .stream()
        .map(Arrays::asList)
        .toList();
  }
}
