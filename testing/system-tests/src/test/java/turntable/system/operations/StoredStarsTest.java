package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** What an earlier release stored for stars.sql. */
@ToleratesPauses
class StoredStarsTest {
  @Test
  void aStarLeavesOutWhatItsSystemViewHasGained(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster = DamagedCluster.restore("stars.zip", root);
        Client client = new Client(cluster.connect())) {
      for (String view :
          List.of(
              "moves",
              "migrations",
              "blockers",
              "evidence",
              "progress",
              "needs_engine_a",
              "needs_summary")) {
        assertThat(client.run("SELECT count(*) FROM all_" + view + " WHERE last <> 7"))
            .as(view)
            .isEqualTo("0");
      }
    }
  }
}
