package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.LocalCluster;
import turntable.net.Deadline;
import turntable.net.Versions;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** The VALIDATE of fd38b102 tests no row, and that release can come back until the finalize. */
@ToleratesPauses
class UnfinalizedChecksTest {
  @Test
  void rowsMayBreakACheckOnlyOnceTheUpgradeIsFinalized(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster = DamagedCluster.restore("outputs.zip", root);
        Client client = new Client(cluster.connect())) {
      client.must("CREATE TABLE t AS SELECT 0 AS v", "ALTER TABLE t ADD CHECK (v < 9) NOT VALID");
      String broken = "ALTER TABLE t ADD CHECK (v > 0) NOT VALID";
      assertThat(client.run(broken)).contains("0A000");
      assertThat(client.run("ALTER TABLE t ADD CHECK (1 / v > 0) NOT VALID")).contains("0A000");
      new LocalCluster(cluster.directory())
          .withCatalog((_, catalog) ->
              catalog
                  .raiseVersion(Versions.THIS_BUILD.newest(), Deadline.after(Duration.ofMinutes(1)))
                  .join());
      client.must(broken);
    }
  }
}
