package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.system.simulation.InVirtualTime;

@InVirtualTime
class RefusedDiscardTest extends TappedCluster {
  @Test
  void itKeepsThePreparedStatements() {
    one.must("PREPARE p AS SELECT 7");
    List.of("catalog-1", "catalog-2", "catalog-3").forEach(cluster::stop);
    assertThat(one.run("DISCARD ALL")).isEqualTo("error 40001");
    assertThat(one.run("DEALLOCATE p")).isEqualTo("0 rows");
  }
}
