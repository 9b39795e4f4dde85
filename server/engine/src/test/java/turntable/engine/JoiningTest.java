package turntable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.engineapi.EngineProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.LoopQueues;
import turntable.net.Network;
import turntable.net.Priority;
import turntable.net.Share;

class JoiningTest {
  private final Network network = Network.listen(new Address("127.0.0.1", 0), new byte[32]);
  private final Member peer = new Member("peer", Member.Role.ENGINE_A, network.address(), "z", 1);
  private final BlockingQueue<Integer> shares = new LinkedBlockingQueue<>();
  private final LocalCatalog catalog =
      new LocalCatalog() {
        @Override
        public void askForShare(int sixteenths) {
          shares.add(sixteenths);
        }
      };

  @AfterEach
  void close() {
    network.close();
  }

  private void joinBeside(Supplier<CompletableFuture<Long>> statementsOfPeer) {
    network.serve(EngineProtocol.STATEMENTS, _ -> statementsOfPeer.get());
    catalog.join(peer, () -> Long.MAX_VALUE);
    Member self = new Member("new", Member.Role.ENGINE_A, new Address("127.0.0.1", 1), "z", 1);
    new Joining(network, catalog, self).begin(new LoopQueues(network.loops()));
  }

  @Test
  void aPeerThatDoesNotAnswerCountsAsBusy() throws InterruptedException {
    joinBeside(CompletableFuture::new);

    assertThat(shares.poll()).isZero();
    assertThat(shares.poll(1, TimeUnit.MINUTES)).isEqualTo(1);
  }

  /** The pool is fair among roles, so a task of the node's own would pass their queue. */
  @Test
  void aNodeWhoseClientsQueueForThreadsGivesTablesBack() throws InterruptedException {
    joinBeside(CompletableFuture::new);
    assertThat(shares.poll()).isZero();
    assertThat(shares.poll(1, TimeUnit.MINUTES)).isEqualTo(1);

    AtomicBoolean over = new AtomicBoolean();
    for (int i = 0; i < 200 * Runtime.getRuntime().availableProcessors(); i++) {
      EagerThreads.unstarted("client", () -> work(over), null, false, new Share(Priority.NORMAL, 7))
          .start();
    }
    try {
      Integer share = 1;
      while (Integer.valueOf(1).equals(share)) {
        share = shares.poll(1, TimeUnit.MINUTES);
      }
      assertThat(share).isZero();
    } finally {
      over.set(true);
    }
  }

  private static void work(AtomicBoolean over) {
    while (!over.get()) {
      for (Deadline turn = Deadline.after(Duration.ofMillis(1)); !turn.passed(); ) {
        Thread.onSpinWait();
      }
      EagerThreads.giveWay();
    }
  }

  @Test
  void wavesGoOnWhileThePeerIsOutOfTheFleetForAMoment() throws InterruptedException {
    AtomicLong statements = new AtomicLong();
    joinBeside(() -> CompletableFuture.completedFuture(statements.addAndGet(1_000_000)));
    catalog.leave(peer.name());
    shares.clear();

    for (int look = 0; look < 3; look++) {
      assertThat(shares.poll(1, TimeUnit.MINUTES)).isLessThan(Fleet.WHOLE_SHARE);
    }
  }
}
