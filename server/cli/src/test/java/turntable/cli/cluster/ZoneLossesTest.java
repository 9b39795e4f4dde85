package turntable.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ZoneLossesTest {
  private static List<String> warnings(String options) {
    return ZoneLosses.warnings(
        CommandLine.populateCommand(new LocalSize(), options.split(" ", -1)).describe(6400));
  }

  @Test
  void aLocalClusterInThreeZonesCanLoseAny() {
    assertThat(warnings("--zones 3")).isEmpty();
    assertThat(warnings("--zones 3 --catalogs 5 --blobs 4 --engines-b 0")).isEmpty();
  }

  @Test
  void twoZonesAreTooFewForTheCatalogAndTheFiles() {
    assertThat(warnings("--zones 2 --blobs 4"))
        .containsExactly(
            "losing the zone zone-1 would leave too few nodes of these roles: catalog, blob",
            "losing the zone zone-2 would leave too few nodes of these roles: blob");
  }

  @Test
  void aRoleWithOneNodeDependsOnItsZone() {
    assertThat(warnings("--zones 3 --proxies 1")).singleElement().asString().endsWith(": proxy");
    assertThat(warnings("--proxies 1")).isEmpty();
  }
}
