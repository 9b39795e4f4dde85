package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.EmbeddedCluster;

/** Transactions whose versions of one definition together are more than a commit may hold. */
class ManyChangesTest {
  private static final int PARTITIONS = 120;

  /** Makes each partition add 8 kB to its table's definition. */
  private static final String PADDING = "x".repeat(8_000);

  @Test
  void oneTransactionMakesManyPartitions(@TempDir Path directory) throws SQLException {
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory);
        Client client = new Client(cluster.connect())) {
      client.must("CREATE TABLE t (k text) PARTITION BY LIST (k)", "BEGIN");
      for (int i = 0; i < PARTITIONS; i++) {
        client.must(partition(i));
        if (i == 60) {
          client.must("SAVEPOINT half");
          for (int undone = 500; undone < 510; undone++) {
            client.must(partition(undone));
          }
          client.must("ROLLBACK TO half", "INSERT INTO t VALUES ('60" + PADDING + "')");
        }
      }
      client.must("COMMIT", "INSERT INTO t VALUES ('119" + PADDING + "')");
      assertThat(client.run("SELECT count(*) FROM pg_inherits")).isEqualTo("" + PARTITIONS);
      assertThat(client.run("SELECT count(*) FROM p60, p119")).isEqualTo("1");
      assertThat(client.run("INSERT INTO t VALUES ('500" + PADDING + "')"))
          .isEqualTo("error 23514");
    }
  }

  private static String partition(int number) {
    return "CREATE TABLE p%d PARTITION OF t FOR VALUES IN ('%1$d%s')".formatted(number, PADDING);
  }
}
