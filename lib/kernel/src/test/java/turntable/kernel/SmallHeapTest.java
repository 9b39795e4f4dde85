package turntable.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.kernel.vector.Batches;
import turntable.net.SmallHeap;
import turntable.sql.SqlException;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;

/**
 * Only a real heap shows memory that the account has missed. So each query runs in a small process
 * with helper threads, of whose heap a third is taken, as by a node's caches.
 */
class SmallHeapTest {
  private static final int HEAP_MB = 64;

  @TempDir private Path spill;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          merged groups      ; 1500000    ; SELECT count(*) FROM (SELECT id / 2 * 4 FROM large GROUP BY 1 HAVING count(*) = 2 AND sum(digit % 2) = 1) t
          one far member     ; 0          ; SELECT count(*) FROM small WHERE id NOT IN (SELECT CASE WHEN id = 600000 THEN -1e15::int8 ELSE id END FROM large WHERE id < 700000)
          joined partitions  ; 1000000    ; SELECT count(*) FROM large a JOIN large b ON a.id * 1001 = b.id * 1001 WHERE a.id < 1000000 AND b.id < 1000000
          wide maximums      ; 80040000   ; SELECT sum(length(m)) FROM (SELECT max(repeat('x', 1995) || 100000 + id) m FROM small GROUP BY id) t
          growing maximums   ; 60020000   ; SELECT sum(length(m)) FROM (SELECT max(repeat('x', g / 20000 * 3000) || g % 10) m FROM generate_series(0, 39999) g GROUP BY g % 20000) t
          uneven arrays      ; 900        ; SELECT count(*) FROM (SELECT DISTINCT array_fill('x'::text, ARRAY[37]) || repeat((100000 + id)::text, 20000) a FROM small WHERE id < 900) t
          beside a deviation ; 60020000   ; SELECT sum(length(m)) FROM (SELECT max(repeat('x', g / 20000 % 2 * 3000) || g % 10) m, stddev(g::float8) d FROM generate_series(0, 59999) g GROUP BY g % 20000) t WHERE d = 20000
          long sums          ; 40000      ; SELECT count(*) FROM (SELECT sum(1e4000 + id) s FROM small GROUP BY id) t WHERE s > 0
          window arguments   ; 50017499   ; SELECT sum(length(x)) FROM (SELECT lag(repeat('x', 2495) || 100000 + id) OVER (ORDER BY digit) x FROM small WHERE id < 20000) t
          window results     ; 72060000   ; SELECT sum(length(x)) FROM (SELECT string_agg(repeat('x', 100), '') OVER (ORDER BY id) x, lead(id) OVER (ORDER BY id) y FROM small WHERE id < 1200) t WHERE y > 0 OR y IS NULL
          subquery results   ; 50020000   ; SELECT sum(length((SELECT repeat('x', 2500) || digit FROM small b WHERE b.id = a.id LIMIT 1))) FROM small a WHERE id < 20000
          """)
  void aLargeQueryStaysWithinTheHeap(String name, String answer, String sql) throws IOException {
    assertThat(SmallHeap.outputOf(HEAP_MB, Child.class, spill.toString(), sql)).isEqualTo(answer);
  }

  /** Prints the first value of a query, or its SQLSTATE. */
  static final class Child {
    private Child() {}

    static void main(String[] arguments) {
      byte[][] caches = new byte[HEAP_MB * 1024 / 3][1024];
      Map<String, Numbers> tables =
          Map.of("large", new Numbers(3_000_000), "small", new Numbers(40_000));
      try (Resources resources =
          new Resources(MemoryAccount.ofHeap().capacity(), Path.of(arguments[0]), 2)) {
        new WorkMemory(resources.memory(), () -> {})
            .during(() ->
                System.out.println(
                    Batches.rows(
                            NumberQueries.open(
                                arguments[1],
                                List.of(),
                                tables,
                                resources,
                                new AtomicInteger(Integer.MAX_VALUE)))
                        .getFirst()[0]));
      } catch (SqlException e) {
        System.out.println(e.state().code());
      } finally {
        Reference.reachabilityFence(caches);
      }
    }
  }
}
