package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.FreePorts;
import turntable.cli.cluster.LocalSize;
import turntable.system.TextRows;
import turntable.system.ToleratesPauses;

/** The first controller takes its work back as soon as it thaws or starts. */
@ToleratesPauses
class ReturningControllerTest extends SubscriptionFixture {
  @BeforeEach
  @Override
  void start(@TempDir Path directory) {
    LocalSize size = CommandLine.populateCommand(new LocalSize(), "--memory=3000", "--zones=2");
    super.start(
        assertDoesNotThrow(() -> {
          new ClusterDirectory(directory).create(size.describe(FreePorts.block()));
          return directory;
        }));
  }

  @Test
  void itLeavesTheStandbysCutoverAlone() throws Exception {
    cluster.stop("controller-1");
    for (String proxy : List.of("proxy-1", "proxy-2")) {
      try (Connection connection = cluster.connect(proxy)) {
        while (!TextRows.of(connection, "SELECT 1 FROM turntable.nodes WHERE name = 'controller-1'")
            .isEmpty()) {
          Thread.sleep(50);
        }
      }
    }
    follow("ALL TABLES");
    FutureTask<String> cutover =
        new FutureTask<>(() -> ask(cluster, "CALL turntable.cut_over('s', true)"));
    try (Connection _ = begin(source, "SELECT txid_current()")) {
      Thread.startVirtualThread(cutover);
      awaitWaitingSlot();
      cluster.start("controller-1");
      await("SELECT state IN ('following', 'retrying') FROM turntable.subscriptions", "t");
    }
    assertThat(cutover).succeedsWithin(Duration.ofMinutes(1));
  }
}
