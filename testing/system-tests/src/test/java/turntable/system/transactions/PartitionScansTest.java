package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How much of a partitioned table a read of one partition scans. */
class PartitionScansTest extends TwoClients {
  private static final int DAY_ROWS = 10_000;

  @Test
  void laterDaysAreLeftOut() {
    assertThat(scannedForOneDay("")).isBetween(DAY_ROWS, 2 * DAY_ROWS);
  }

  @Test
  @ExpectedToFail("partition-under-random-key")
  void soAreOtherDaysUnderARandomKey() {
    assertThat(scannedForOneDay(", PRIMARY KEY (id, day)")).isBetween(DAY_ROWS, 2 * DAY_ROWS);
  }

  private int scannedForOneDay(String key) {
    String load = "INSERT INTO t SELECT md5(g::text)::uuid, g / 10000 FROM generate_series";
    one.must(
        "CREATE TABLE t (id uuid, day int" + key + ") PARTITION BY RANGE (day)",
        "CREATE TABLE first PARTITION OF t FOR VALUES FROM (0) TO (1)",
        "CREATE TABLE rest PARTITION OF t FOR VALUES FROM (1) TO (9)",
        load + "(0, 59999) g",
        load + "(60000, 71999) g");
    return Pattern.compile("Scan[^(]*\\([^)]*?rows=(\\d+)")
        .matcher(one.must("EXPLAIN (ANALYZE, COSTS OFF) SELECT count(*) FROM t WHERE day = 0"))
        .results()
        .mapToInt(scan -> Integer.parseInt(scan.group(1)))
        .sum();
  }
}
