package turntable.cli.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Network;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.net.Versions;

class IsolationTest {
  private volatile boolean catalogIsSilent;
  private final LocalCatalog catalog =
      new LocalCatalog() {
        @Override
        public CompletableFuture<ReadPoint> readPoint(long[] tableIds, Deadline deadline) {
          return catalogIsSilent
              ? CompletableFuture.failedFuture(new TimeoutException())
              : super.readPoint(tableIds, deadline);
        }
      };
  private final Network own = Network.listen(new Address("127.0.0.1", 0), new byte[32]);
  private final Network other = Network.listen(new Address("127.0.0.1", 0), new byte[32]);
  private final Member self = joinProxy("east", own);
  private final Isolation isolation = new Isolation(own, catalog, self);

  private Member joinProxy(String zone, Network network) {
    Member proxy = new Member("proxy-" + zone, Member.Role.PROXY, network.address(), zone, 1);
    catalog.join(proxy, () -> Long.MAX_VALUE);
    return proxy;
  }

  @AfterEach
  void close() {
    own.close();
    other.close();
  }

  @Test
  void clientsStayIfNoOtherProxyCouldDoBetter() {
    catalogIsSilent = true;
    assertThat(isolation.isCutOff()).isFalse();
    joinProxy("west", other);
    assertThat(isolation.isCutOff()).isFalse();
  }

  @Test
  void onePauseDoesNotPassForACut() {
    catalogIsSilent = true;
    joinProxy("west", other);
    assertThat(Versions.anyAnswers(own, List.of(other.address()))).isTrue();
    AtomicBoolean paused = new AtomicBoolean();
    InvocationHandler pausing =
        (_, method, arguments) -> {
          Thread.sleep(paused.getAndSet(true) ? Duration.ZERO : TimeLimits.SILENCE.multipliedBy(2));
          return method.invoke(own, arguments);
        };
    Transport slow =
        (Transport)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Transport.class}, pausing);
    assertThat(new Isolation(slow, catalog, self).isCutOff()).isFalse();
  }

  @Test
  @Timeout(60)
  void aProxyIsCutOffOnlyWhileItReachesNoOne() throws InterruptedException {
    joinProxy("west", other);
    other.close();
    assertThat(isolation.isCutOff()).isFalse();
    for (boolean silent : new boolean[] {true, false}) {
      catalogIsSilent = silent;
      while (isolation.wasFound() != silent) {
        Thread.sleep(10);
      }
    }
  }
}
