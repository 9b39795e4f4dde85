package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.type.SqlType;
import turntable.table.format.Schema;
import turntable.table.upkeep.TableCleanUp;

/**
 * Scans that reuse their arrays, and share decoded commits, take turns on a table that is being
 * written, flushed and swept. Each must give the rows of its own version.
 */
final class LentScanTest {
  private static final int ROWS = 6000;

  /** A scan under way, and the rows that it still owes. */
  private record Reading(BatchStream stream, Iterator<List<Object>> owed) {
    boolean advance() {
      Batch batch = stream.next();
      for (int row = 0; batch != null && row < batch.size(); row++) {
        assertThat(Arrays.asList(Batches.row(batch, row))).isEqualTo(owed.next());
      }
      assertThat(batch != null || !owed.hasNext()).isTrue();
      return batch != null;
    }
  }

  private final NavigableMap<Long, Object[]> model = new TreeMap<>();
  private Random random;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void eachGivesTheRowsOfItsVersion(long seed) {
    random = new Random(seed);
    try (Fixture fixture =
        new Fixture(
            Fixture.table(
                List.of(1), SqlType.INT8, SqlType.numeric(12, 2), SqlType.INT4, SqlType.TEXT))) {
      StoredTables writer = fixture.node();
      // The small cache keeps no page, so a scan notices at once that its files have gone.
      StoredTables reader =
          seed % 2 == 0
              ? writer
              : fixture.node(new StoredTables.Settings(10_000, 0, 0, Long.MAX_VALUE));
      fixture.commit(
          writer, fixture.write(writer, LongStream.range(0, ROWS).mapToObj(id -> put(2 * id))));
      long start = fixture.now().position();
      List<Reading> readings = new ArrayList<>();
      for (int step = 0; step < 120; step++) {
        fixture.commit(writer, change());
        readings.add(open(fixture.latest(reader)));
        if (step % 40 == 39) {
          // A version can be read from the files of that version only.
          readings.removeIf(each -> !each.equals(readings.getLast()) && finish(each));
          readings.removeIf(each -> !each.advance());
          writer.upkeep(Fixture.TABLE, true);
          new TableCleanUp(fixture.catalog, fixture.blobs).sweep(start);
        }
        readings.removeIf(each -> !each.advance());
      }
      readings.forEach(LentScanTest::finish);
    }
  }

  private static boolean finish(Reading reading) {
    while (reading.advance()) {}
    return true;
  }

  private Object[] put(long id) {
    Object[] row = {
      id,
      id / 100 % 3 == 0 ? null : BigDecimal.valueOf(random.nextInt(), 2),
      random.nextInt(9) == 0 ? null : (long) random.nextInt(300),
      "v" + random.nextInt(5),
      id,
      random.nextLong()
    };
    model.put(id, row);
    return row;
  }

  /** Half of the changes only replace rows, and the others add and delete some too. */
  private Change change() {
    boolean replaces = random.nextBoolean();
    long first = 2L * random.nextInt(ROWS);
    return new Change.Rows(
        LongStream.range(0, random.nextInt(1, 60))
            .mapToObj(i -> {
              long id = first + (replaces ? 2 * i : i);
              boolean delete = !replaces && random.nextInt(4) == 0;
              Row row = Schema.row(put(id), delete);
              if (delete) {
                model.remove(id);
              }
              return row;
            })
            .toList());
  }

  private Reading open(Snapshot snapshot) {
    int[] fields = random.ints(random.nextInt(1, 4), 0, 4).distinct().toArray();
    long low = random.nextInt(ROWS);
    long high = low + random.nextInt(1, 2 * ROWS);
    BatchStream stream =
        snapshot
            .scan(fields, List.of(new Restriction.Range(0, low, true, high, false)), 1)
            .getFirst();
    stream.lend();
    return new Reading(
        stream,
        model.subMap(low, high).values().stream()
            .map(row -> Arrays.stream(fields).mapToObj(field -> row[field]).toList())
            .toList()
            .iterator());
  }
}
