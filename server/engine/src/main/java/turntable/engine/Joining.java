package turntable.engine;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.engineapi.EngineProtocol;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.LoopQueues;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/** Has a node that is about to join take its tables in {@link Waves}, if its peers are busy. */
public final class Joining {
  private static final Logger LOG = LoggerFactory.getLogger(Joining.class);

  /** Even a cold node can run this many statements a second. */
  private static final int IDLE_RATE = 20;

  /** So long it has no tables, and only repeats statements that the proxies send it to warm up. */
  private static final Duration COACHED = Duration.ofSeconds(3);

  private static final int PEERS_ASKED = 3;
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /** A busy peer may drop out of the fleet for a moment, and should then get its tables back. */
  private static final Duration PEER_AWAITED = Duration.ofSeconds(10);

  private final Transport transport;
  private final Catalog catalog;
  private final Member self;
  private final List<Member> asked;
  private final long since = System.nanoTime();
  private final CompletableFuture<Long> before;

  /** Guarded by this. */
  private boolean stopped;

  /** Starts to watch the peers. */
  public Joining(Transport transport, Catalog catalog, Member self) {
    this.transport = transport;
    this.catalog = catalog;
    this.self = self;
    asked = peers().stream().limit(PEERS_ASKED).toList();
    before = statements();
  }

  /** Call it some time after the constructor, and before the node joins the fleet. */
  public void begin(LoopQueues loops) {
    if (peersAreBusy()) {
      Waves waves = new Waves();
      catalog.askForShare(0);
      Thread.ofPlatform().name("joining").daemon().start(() -> follow(waves, loops));
    }
  }

  private boolean peersAreBusy() {
    try {
      long run = Transport.await(statements()) - Transport.await(before);
      return Math.abs(run) * 1e9 > (double) IDLE_RATE * (System.nanoTime() - since);
    } catch (RpcException _) {
      // It may be too busy to answer.
      return true;
    }
  }

  private List<Member> peers() {
    return catalog.fleet().withRole(self.role()).stream()
        .filter(other -> !other.address().equals(self.address()))
        .toList();
  }

  private CompletableFuture<Long> statements() {
    Deadline deadline = Deadline.after(TimeLimits.SILENCE);
    return asked.stream()
        .map(peer ->
            transport.call(peer.address(), EngineProtocol.STATEMENTS, Method.NOTHING, deadline))
        .reduce(
            CompletableFuture.completedFuture(0L), (sum, next) -> sum.thenCombine(next, Long::sum));
  }

  private void follow(Waves waves, LoopQueues loops) {
    for (Deadline end = Deadline.after(COACHED); !end.passed(); ) {
      LockSupport.parkNanos(end.remainingNanos());
    }
    askFor(waves.share());
    Deadline alone = Deadline.after(PEER_AWAITED);
    while (!waves.areOver() && !alone.passed()) {
      long start = System.nanoTime();
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
      long sent = System.nanoTime();
      CompletableFuture.allOf(loops.passed(), EagerThreads.poolPassed()).join();
      long now = System.nanoTime();
      alone = peers().isEmpty() ? alone : Deadline.after(PEER_AWAITED);
      int had = waves.share();
      waves.note(now - start, now - sent);
      if (!askFor(waves.share())) {
        return;
      }
      if (waves.share() < had) {
        LOG.info("This node falls behind, and keeps {} sixteenths of its tables", waves.share());
      }
    }
    if (askFor(Fleet.SETTLED)) {
      LOG.info("This node has taken all its tables");
    }
  }

  private synchronized boolean askFor(int share) {
    if (!stopped) {
      catalog.askForShare(share);
    }
    return !stopped;
  }

  /** For a node that is about to leave. It asks for no more tables. */
  public synchronized void stop() {
    stopped = true;
  }
}
