package turntable.cli.restart;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.NodeDescription;

class OverlapTest {
  /** There is only one, so otherwise jobs wait while Spark and its executors start. */
  @Test
  @ExpectedToFail(value = "restart-holds-jobs", withExceptions = AssertionError.class)
  void theBatchNodeServesUntilItsSuccessorDoes() {
    NodeDescription node =
        new NodeDescription("batch-1", "batch", "127.0.0.1", 7000, null, null, 0, null, 1024, null);
    assertThat(LocalCluster.canOverlap(node)).isTrue();
  }
}
