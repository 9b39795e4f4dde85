package turntable.cli.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.LocalSize;

class DemandTest {
  @ParameterizedTest
  @CsvSource({
    "proxy-1, none, false",
    "catalog-1, none, false",
    "proxy-1, (?!proxy-1).*, false",
    "proxy-1, (?!proxy).*, true",
    "proxy-1, catalog.*, false",
    "engine-a-1, (?!engine-a-1).*, false",
    "engine-a-1, (?!engine-a).*, true",
    "engine-a-1, (?!engine-a-2).*, false",
    "engine-a-1, catalog-1|proxy.*, false",
    "catalog-1, (?!catalog-1).*, true",
    "catalog-1, (?!catalog).*, true",
    "catalog-1, .*, false"
  })
  void aNodeIsNeededWhenTheRestCouldServeWithIt(String starting, String running, boolean needed) {
    ClusterDescription cluster = new LocalSize().describe(6400);

    assertThat(
            Demand.isUrgent(cluster, cluster.node(starting), node -> node.name().matches(running)))
        .isEqualTo(needed);
  }
}
