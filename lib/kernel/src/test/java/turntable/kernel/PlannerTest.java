package turntable.kernel;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;

/**
 * How much a query reads and holds. Its answers are checked against PostgreSQL in the system tests.
 */
class PlannerTest {
  private final Map<String, Numbers> tables =
      Map.of(
          "huge",
          new Numbers(1_000_000_000),
          "large",
          new Numbers(300_000),
          "facts",
          new Numbers(1_000_000),
          "tiny",
          new Numbers(5));
  private final Numbers huge = tables.get("huge");
  private final Numbers large = tables.get("large");
  private final AtomicInteger checksUntilCancelled = new AtomicInteger(Integer.MAX_VALUE);
  private Resources resources = Resources.serial();
  @TempDir private Path spill;

  @AfterEach
  void nothingIsLeftHeld() {
    assertThat(resources.reservedBytes()).isZero();
    assertThat(tables.values()).allSatisfy(table -> assertThat(table.openStreams).hasValue(0));
    resources.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT digit FROM huge WHERE id = 41 + 1                                             | 2        | 1
          SELECT sum(digit) FROM huge WHERE id = 7 OR id IN (18, 29)                           | 24       | 3
          SELECT count(*) FROM (SELECT id::int8 AS k FROM huge) t WHERE k BETWEEN 5 AND 104    | 100      | 100
          SELECT id FROM huge WHERE id >= 70 ORDER BY id LIMIT 1                               | 70       | 1000
          SELECT id FROM huge WHERE id < 500000 ORDER BY id DESC LIMIT 1                       | 499999   | 2000
          SELECT max(id) FROM huge WHERE id <= 500000                                          | 500000   | 2000
          SELECT sum(h.id) FROM tiny t JOIN huge h ON h.id = t.id * 1000                       | 10000    | 5
          SELECT sum(h.id) FROM huge h RIGHT JOIN tiny t ON h.id = t.id * 1000                 | 10000    | 5
          SELECT b.id FROM huge a JOIN huge b ON a.id = b.id WHERE a.id = 9                    | 9        | 2
          SELECT b.id FROM huge a JOIN huge b ON b.id = a.id * 1000 + 3 ORDER BY a.id LIMIT 1  | 3        | 2000
          SELECT count(*) FROM huge WHERE id IN (SELECT id * 1000 FROM tiny)                   | 5        | 5
          SELECT count(*) FROM tiny t WHERE NOT EXISTS (SELECT FROM huge WHERE id = t.id)      | 0        | 5
          SELECT sum((SELECT count(*) FROM huge WHERE id = t.id)) FROM tiny t                  | 5        | 5
          SELECT sum((SELECT digit FROM huge WHERE id > t.id ORDER BY id LIMIT 1)) FROM tiny t | 15       | 5000
          SELECT sum(id) OVER (ORDER BY id) FROM huge OFFSET 2500 LIMIT 1                      | 3126250  | 3000
          SELECT count(*) FROM huge WHERE 1 = 2                                                | 0        | 0
          SELECT g FROM generate_series(1, 1000000000000) g LIMIT 1                            | 1        | 0
          """)
  void readsOnlyWhatItNeeds(String sql, String answer, long mostRows) {
    assertThat(value(sql)).hasToString(answer);
    assertThat(huge.rowsRead.get()).isLessThanOrEqualTo(mostRows);
  }

  @Test
  void parametersBecomeRestrictions() {
    Batches.drain(
        open(
            "SELECT * FROM huge WHERE id > $1 AND id <= $1 + 10 AND digit = ANY (ARRAY[3, 1, NULL]::int8[])",
            20L));
    assertThat(huge.requests)
        .containsExactly(
            List.of(
                new Restriction.Range(0, 20L, false, 30L, true),
                new Restriction.OneOf(1, List.of(1L, 3L))));
  }

  @Test
  void aCorrelatedSubqueryDoesNotScanForEachRow() {
    assertThat(value("SELECT sum((SELECT min(id / 1) FROM large WHERE digit = t.id)) FROM tiny t"))
        .hasToString("10");
    assertThat(large.requests).hasSize(2);
  }

  @Test
  void deeplyNestedProjectionsDoNotMultiply() {
    String sql = "SELECT id AS x FROM tiny";
    for (int level = 0; level < 50; level++) {
      sql = "SELECT x + x AS x FROM (" + sql + ") t";
    }
    assertThat(value("SELECT count(*) FROM (" + sql + ") t WHERE x > 0")).isEqualTo(4L);
  }

  @Test
  void callsWithEffectsAreMadeOnlyForRowsThatAreReturned() {
    assertThat(
            Batches.rows(
                open(
                    "SELECT pg_sleep(CASE WHEN digit = 0 THEN 0 ELSE 1000 END) FROM large ORDER BY digit LIMIT 3")))
        .hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT id FROM large ORDER BY digit DESC, id OFFSET 299999                       | 299990
          SELECT count(*) FROM (SELECT id * 7 FROM large GROUP BY 1) t                     | 300000
          SELECT count(DISTINCT id::text) FROM large                                       | 300000
          SELECT count(*) FROM large a FULL JOIN large b ON a.id * 2 = b.id + 0            | 450000
          WITH w AS (SELECT id FROM large) SELECT count(*) FROM (TABLE w EXCEPT TABLE w) t | 0
          SELECT sum(length(s)) FROM (SELECT concat(repeat('x', 20000), id) AS s FROM large WHERE id < 1000 OFFSET 0) t WHERE s <> '' | 20002890
          """)
  void largeWorkFitsInLittleMemory(String sql, String answer) {
    resources = new Resources(1 << 20, spill, 3);
    assertThat(value(sql)).hasToString(answer);
    assertThat(spill).isEmptyDirectory();
  }

  /** The maximums grow late, so that groups go to disk with what they have added up. */
  @ParameterizedTest
  @CsvSource({"0, 8", "3, 24"})
  void groupsThatWentToDiskHaveTheSameResults(int threads, long megabytes) {
    String sql =
        """
        SELECT md5(string_agg(md5(t::text), '' ORDER BY k)) FROM (
          SELECT id % 20011 k, count(*), count(*) FILTER (WHERE id > 290000), avg(id), sum(id * 30000000000000),
            sum(CASE id % 997 WHEN 0 THEN 'NaN' WHEN 1 THEN 'Infinity' ELSE digit::numeric END),
            sum(round(digit, (id / 30000)::int)), max(round(1, (id / 30000)::int)),
            max(repeat('x', (id / 200000 * 400)::int) || digit)
          FROM large GROUP BY 1) t
        """;
    Object inMemory = value(sql);
    resources = new Resources(megabytes << 20, spill, threads);
    assertThat(value(sql)).isEqualTo(inMemory);
  }

  @Test
  void stateThatCannotSpillFailsOnlyItsQuery() {
    resources = new Resources(1 << 20, spill, 0);
    assertFails("SELECT array_agg(id) FROM huge", SqlState.OUT_OF_MEMORY);
    assertFails(
        "WITH RECURSIVE r(n) AS (SELECT id FROM huge UNION SELECT n FROM r) SELECT count(*) FROM r",
        SqlState.OUT_OF_MEMORY);
  }

  @Test
  void cancellingStopsTheHelpersToo() {
    resources = new Resources(1 << 20, spill, 3);
    checksUntilCancelled.set(2000);
    assertFails("SELECT id, count(*) FROM huge GROUP BY digit, id", SqlState.QUERY_CANCELED);
    assertThat(huge.readers).hasSizeBetween(2, 4);
  }

  @Test
  void twoDimensionsAreNotJoinedByAFewValuesFirst() {
    checksUntilCancelled.set(20_000);
    String sql =
        """
        SELECT count(*) FROM facts f
        JOIN large a ON a.id = f.id % 300000 JOIN large b ON b.id = (f.id + 10) % 300000
        WHERE a.digit = b.digit AND b.digit = 1
        """;
    assertThat(value(sql)).isEqualTo(100_000L);
  }

  @Test
  void closingEarlyFreesEverything() {
    resources = new Resources(1 << 26, spill, 0);
    try (BatchStream stream = open("SELECT * FROM large ORDER BY digit")) {
      assertThat(stream.next()).isNotNull();
      assertThat(resources.reservedBytes()).isPositive();
    }
  }

  @Test
  void idleCursorsOverSpilledSortsLeaveRoomForOthers() {
    resources = new Resources(48 << 20, spill, 0);
    String sql = "SELECT id, repeat('x', 100) || id FROM large ORDER BY digit, id DESC";
    Map<WorkMemory, BatchStream> cursors = new HashMap<>();
    for (int i = 0; i < 6; i++) {
      WorkMemory memory = new WorkMemory(resources.memory(), () -> {});
      BatchStream cursor = memory.computing(() -> open(sql));
      cursors.put(memory, cursor);
      Batch first = requireNonNull(memory.computing(cursor::next));
      assertThat(Batches.row(first, 0)[0]).isEqualTo(299_990L);
      memory.rest();
    }
    assertThat(resources.reservedBytes()).isLessThan(resources.memory().capacity() / 4 * 3);
    cursors.forEach((memory, cursor) -> {
      cursor.close();
      memory.finish();
    });
  }

  @ParameterizedTest
  @CsvSource({"1300, 100000", "50000, 1500000"})
  void aFewWideRowsDoNotMakeAnIdleCursorLarge(int oneIn, int length) {
    resources = new Resources(48 << 20, spill, 0);
    String sql =
        "SELECT repeat('x', CASE WHEN id %% %d = 0 THEN %d ELSE 50 END) FROM large ORDER BY digit"
            .formatted(oneIn, length);
    WorkMemory memory = new WorkMemory(resources.memory(), () -> {});
    try (BatchStream cursor = memory.computing(() -> open(sql))) {
      assertThat(memory.computing(cursor::next)).isNotNull();
      memory.restBetweenFetches();
      assertThat(resources.reservedBytes()).isLessThan(resources.memory().capacity() / 2);
    }
    memory.finish();
  }

  @Test
  void aBatchOfCallsCanBeCancelledPartWay() {
    checksUntilCancelled.set(15);
    assertFails(
        "SELECT max(power(id + 0.5, 2.5)) FROM huge WHERE id <= 900", SqlState.QUERY_CANCELED);
  }

  private void assertFails(String sql, SqlState state) {
    assertThatThrownBy(() -> value(sql))
        .isInstanceOfSatisfying(SqlException.class, e -> assertThat(e.state()).isEqualTo(state));
  }

  private Object value(String sql) {
    return Batches.rows(open(sql)).getFirst()[0];
  }

  private BatchStream open(String sql, Object... parameters) {
    return NumberQueries.open(sql, List.of(parameters), tables, resources, checksUntilCancelled);
  }
}
