package turntable.proxy.dispatch.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.Member.Role;
import turntable.net.Address;
import turntable.net.Network;

class ReadZoneTest {
  @AutoClose private final Network network = Network.client(new byte[32]);
  private final LocalCatalog catalog = new LocalCatalog();
  private final Nodes nodes = new Nodes(network, catalog, new Address("PROXY", 1));

  /** One node for each letter, which is its zone. */
  private void join(Role role, String zones) {
    for (int i = 1; i <= zones.length(); i++) {
      Address address = new Address(role.name(), i);
      catalog.join(
          new Member(address.toString(), role, address, zones.substring(i - 1, i), 1),
          () -> Long.MAX_VALUE);
    }
  }

  private List<String> zonesOfAHotTablesReads() {
    return Stream.generate(() -> nodes.reader(Engine.A, 7, List.of()).zone())
        .limit(2_000)
        .toList()
        .subList(1_000, 2_000);
  }

  @Test
  void aHotTableIsReadInTheProxysZoneAndOthersAtTheirWriters() {
    join(Role.PROXY, "xyz");
    join(Role.ENGINE_A, "xyz".repeat(4));

    assertThat(zonesOfAHotTablesReads()).containsOnly("x");
    for (long table = 10; table < 50; table++) {
      assertThat(nodes.reader(Engine.A, table, List.of())).isEqualTo(nodes.writer(Engine.A, table));
    }
  }

  @Test
  void aZoneWithFewEngineNodesDoesNotTakeAllItsProxiesReads() {
    join(Role.PROXY, "xxy");
    join(Role.ENGINE_A, "xyz".repeat(4));

    assertThat(zonesOfAHotTablesReads()).containsAnyOf("y", "z");
  }
}
