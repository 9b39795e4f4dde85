package turntable.bench.data;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** All the tables. Table i has {@code largestRows / i} rows. */
public record Dataset(String schema, int tableCount, long largestRows, long seed, boolean indexed) {
  private static final long FEWEST_ROWS = 10;

  public Dataset {
    if (!schema.matches("[a-z][a-z0-9_]{0,62}")) {
      throw new IllegalArgumentException("the schema's name must be a plain lower-case identifier");
    }
    if (tableCount < 2 || largestRows < FEWEST_ROWS) {
      throw new IllegalArgumentException(
          "at least 2 tables and " + FEWEST_ROWS + " rows are needed");
    }
  }

  public List<LedgerTable> tables() {
    SplittableRandom random = new SplittableRandom(seed);
    long refs = Math.min(rowsOf(tableCount), 250);
    return IntStream.rangeClosed(1, tableCount)
        .mapToObj(number ->
            new LedgerTable(
                schema, number, rowsOf(number), random.nextLong(1_000_000), refs, indexed))
        .toList();
  }

  private long rowsOf(int number) {
    return Math.max(FEWEST_ROWS, largestRows / number);
  }
}
