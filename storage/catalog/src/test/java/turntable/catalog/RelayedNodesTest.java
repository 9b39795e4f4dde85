package turntable.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Network;

class RelayedNodesTest {
  @Test
  void aNodeOutlivesItsRelayAndTheMembersThatItKnew(@TempDir Path root) throws IOException {
    try (TestGroup group = new TestGroup(root, 1)) {
      Address founder = group.members.getFirst();
      Network relay = group.network();
      CatalogClient direct = group.client(relay);
      direct.serveAsRelay();
      Network own = group.network();
      try (CatalogClient relayed =
          CatalogClient.connect(own, List.of(founder), List.of(relay.address()))) {
        relayed.join(new Member("blob", Member.Role.BLOB, own.address(), "z", 1), () -> 5);
        for (int i = 0; i < 2; i++) {
          Address added = group.freeAddress();
          group.members.add(added);
          group.start(added);
          Member member = new Member("catalog-" + i, Member.Role.CATALOG, added, "z", 1);
          group.client(group.network()).join(member, () -> Long.MAX_VALUE);
          until(() ->
              direct
                  .administration()
                  .addMember(added, TestGroup.soon())
                  .thenApply(_ -> true)
                  .exceptionally(_ -> false)
                  .join());
          group.awaitReady(added);
          until(() ->
              relayed.fleet().withRole(Member.Role.CATALOG).size() == group.members.size() - 1);
        }
        group.stop(founder);
        relay.close();
        direct.close();
        assertThat(relayed.readPoint(new long[0], TestGroup.soon()))
            .succeedsWithin(Duration.ofMinutes(1));
      }
    }
  }

  private static void until(BooleanSupplier done) {
    Deadline patience = TestGroup.soon();
    while (!done.getAsBoolean()) {
      assertThat(patience.passed()).isFalse();
      LockSupport.parkNanos(5_000_000);
    }
  }
}
