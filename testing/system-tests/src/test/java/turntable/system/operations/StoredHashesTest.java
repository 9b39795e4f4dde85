package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** Indexes in which a4f7e0ac stored hashes. To build them again would stall their writers. */
@ToleratesPauses
class StoredHashesTest {
  @Test
  void theyServeAsTheyAre(@TempDir Path root) throws Exception {
    String seventh = "'{\"charge\": 7300000000000000007}'";
    String query = "SELECT id FROM charges WHERE body = " + seventh;
    try (EmbeddedCluster cluster = DamagedCluster.restore("hashes.zip", root);
        Client client = new Client(cluster.connect())) {
      // All the stored rows share one hash, so the index is worth using only for another value.
      assertThat(client.must("EXPLAIN SELECT id FROM charges WHERE body = '[]'"))
          .contains("charges_body_key");
      assertThat(client.run("INSERT INTO charges VALUES (0, " + seventh + ")"))
          .isEqualTo("error 23505");
      assertThat(client.must(query)).isEqualTo("7");
      assertThat(client.must("SELECT id FROM charges WHERE parts = '{36893488147419103232}'"))
          .isEqualTo("2");
    }
  }
}
