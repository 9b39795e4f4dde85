package turntable.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import turntable.blob.MemoryStore;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Member;
import turntable.catalog.api.Tails;
import turntable.control.backup.BackupDuty;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Network;

class StandbyControllerTest {
  private static Member controller(int number) {
    return new Member(
        "controller-" + number,
        Member.Role.CONTROLLER,
        new Address("127.0.0.1", number),
        "zone",
        1);
  }

  @Test
  void worksOnlyOnceTheFirstHasGone() throws Exception {
    CountDownLatch worked = new CountDownLatch(1);
    LocalCatalog catalog =
        new LocalCatalog() {
          @Override
          public CompletableFuture<Tails> largestTails(int limit, Deadline deadline) {
            worked.countDown();
            return super.largestTails(limit, deadline);
          }
        };
    catalog.join(controller(1), () -> Long.MAX_VALUE);
    try (Network network = Network.client(new byte[32]);
        ControllerNode _ =
            new ControllerNode(
                network,
                catalog,
                new MemoryStore(),
                controller(2),
                "first",
                (_, _) -> {
                  throw new AssertionError("it has no subscription");
                },
                BackupDuty.NONE)) {
      assertThat(worked.await(300, TimeUnit.MILLISECONDS)).isFalse();
      catalog.leave("controller-1");
      assertThat(worked.await(30, TimeUnit.SECONDS)).isTrue();
    }
  }
}
