package turntable.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import turntable.catalog.api.Member;
import turntable.net.Address;

class ClusterDescriptionTest {
  private static ClusterDescription withRelays(int relays) {
    LocalSize size = new LocalSize();
    size.proxies = 200;
    size.relays = relays;
    return size.describe(7000);
  }

  @Test
  void proxiesAreDealtOutEvenlyAndFallBackOnDifferentRelays() {
    ClusterDescription cluster = withRelays(10);
    Map<Address, List<Address>> fallBacks =
        cluster.withRole(Member.Role.PROXY).stream()
            .map(cluster::relaysOf)
            .collect(
                Collectors.groupingBy(
                    List::getFirst,
                    Collectors.mapping(relays -> relays.get(1), Collectors.toList())));
    assertThat(fallBacks)
        .hasSize(10)
        .allSatisfy((own, others) -> {
          assertThat(others).hasSize(20).doesNotContain(own);
          assertThat(Set.copyOf(others)).hasSizeGreaterThan(4);
        });
  }

  @Test
  void membersRelaysAndClustersWithoutRelaysGoDirectly() {
    ClusterDescription large = withRelays(2);
    assertThat(large.relaysOf(large.node("catalog-1"))).isEmpty();
    assertThat(large.relaysOf(large.node("relay-1"))).isEmpty();
    NodeDescription moved = large.node("engine-a-1");
    assertThat(SparePorts.of(moved, large))
        .hasSizeGreaterThan(1)
        .map(large::relaysOf)
        .containsOnly(large.relaysOf(moved));
    ClusterDescription small = withRelays(0);
    assertThat(small.relaysOf(small.node("proxy-1"))).isEmpty();
  }

  @Test
  void nodesShareTheRelaysOfTheirOwnZoneEvenly() {
    ClusterDescription cluster =
        CommandLine.populateCommand(
                new LocalSize(), "--zones", "3", "--relays", "9", "--proxies", "36")
            .describe(6400);
    Map<Address, List<NodeDescription>> users =
        cluster.withRole(Member.Role.PROXY).stream()
            .collect(Collectors.groupingBy(proxy -> cluster.relaysOf(proxy).getFirst()));

    assertThat(cluster.withRole(Member.Role.RELAY))
        .allSatisfy(relay ->
            assertThat(users.get(relay.address()))
                .hasSize(4)
                .extracting(NodeDescription::zone)
                .containsOnly(relay.zone()));
  }
}
