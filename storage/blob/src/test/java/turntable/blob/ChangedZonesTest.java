package turntable.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.api.Member;

class ChangedZonesTest {
  @Test
  void filesFollowTheZonesThatNodesAreGivenLater(@TempDir Path root) {
    try (BlobCluster cluster = new BlobCluster(root, 6)) {
      for (int i = 0; i < 40; i++) {
        cluster.store.put("file-" + i, new byte[] {1});
      }
      for (int i = 0; i < 6; i++) {
        cluster.zones.put("b" + i, "new-" + i / 2);
      }
      List<Member> described =
          cluster.catalog.fleet().members().stream()
              .map(old ->
                  new Member(
                      old.name(), old.role(), old.address(), cluster.zones.get(old.name()), 1))
              .toList();
      assertThat(cluster.repair.narrowGroups(described)).isPositive();
      for (String node : cluster.zones.keySet()) {
        cluster.stop(node);
        cluster.start(node);
      }
      cluster.settle();

      Map<Path, Set<String>> zonesOfFiles = new HashMap<>();
      cluster.zones.forEach((node, zone) -> {
        for (Path file : cluster.files(node)) {
          zonesOfFiles.computeIfAbsent(file.getFileName(), _ -> new HashSet<>()).add(zone);
        }
      });
      assertThat(zonesOfFiles.values()).hasSize(40).allMatch(zones -> zones.size() == 3);
      assertThat(cluster.repair.narrowGroups(described)).isZero();
    }
  }
}
