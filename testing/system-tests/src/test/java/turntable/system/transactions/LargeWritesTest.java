package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes too large for the ways that short ones take. */
class LargeWritesTest extends TwoClients {
  @ParameterizedTest
  @ValueSource(strings = {"id int PRIMARY KEY", "id int"})
  void aLoadFindsItsOneRepeatedValue(String id) {
    one.must("CREATE TABLE t (" + id + ", digest bytea UNIQUE, a int, b int, UNIQUE (a, b))");
    String load =
        "INSERT INTO t SELECT g, decode(lpad(to_hex(%s), 16, '0'), 'hex'), g %% 9000, %s FROM generate_series(1, 9001) g";
    assertThat(one.run(load.formatted("least(g, 9000)", "NULL"))).isEqualTo("error 23505");
    assertThat(one.run(load.formatted("g", "0"))).isEqualTo("error 23505");
    assertThat(one.run(load.formatted("g", "NULL"))).isEqualTo("9001 rows");
  }

  @Test
  void aLargeRandomSampleIsDrawnOnce() {
    one.must(
        "CREATE TABLE t (id int PRIMARY KEY, picked int, v int)",
        "INSERT INTO t SELECT g, 0, 0 FROM generate_series(1, 20000) g");
    CompletableFuture<String> sample =
        one.start(
            "UPDATE t SET picked = 1 WHERE lpad(id::text, 2000) IN (SELECT lpad(id::text, 2000) FROM t ORDER BY random() LIMIT 10000)");
    int others = 0;
    while (!sample.isDone()) {
      other.must("UPDATE t SET v = v + 1 WHERE id = " + (others++ % 20000 + 1));
    }
    assertThat(sample.join()).isEqualTo("10000 rows");
    assertThat(one.must("SELECT sum(picked), sum(v) FROM t")).isEqualTo("10000|" + others);
  }
}
