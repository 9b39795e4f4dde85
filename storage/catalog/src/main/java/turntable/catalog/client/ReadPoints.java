package turntable.catalog.client;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.net.Deadline;
import turntable.net.Loop;

/**
 * Gets read points in one round trip, by asking the leader for heads and the other members for
 * their terms at the same time. A commit that a later leader acknowledged before the round began
 * has put a majority into a later term, and any two majorities share a member. So if a majority
 * reports no later term, the leader's heads hold every acknowledged commit.
 */
public final class ReadPoints {
  /** With a second round allowed, a caller seldom waits long for the first to end. */
  private static final int MAX_IN_FLIGHT = 2;

  /** All loops share paced rounds, and it is the pace that should space them. */
  private static final int MAX_SHARED_IN_FLIGHT = 6;

  /** A shorter wait passes while the engine works, and lets more statements share a round. */
  private static final long GAP_NANOS = 1_000_000;

  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private static final Executor AT_ONCE = Runnable::run;

  private record Lane(Batcher<long[], ReadPoint> batcher, Rounds rounds) {}

  private final LeaderLink link;
  private final Rounds ofAllTables;

  /** Each loop has rounds of its own, so that a statement stays on one thread. */
  private final Map<Executor, Lane> lanes = new ConcurrentHashMap<>();

  public ReadPoints(LeaderLink link) {
    this.link = link;
    ofAllTables = new Rounds(link);
  }

  private Lane newLane(int maxInFlight) {
    Rounds rounds = new Rounds(link);
    return new Lane(newBatcher(rounds, maxInFlight), rounds);
  }

  private Batcher<long[], ReadPoint> newBatcher(Rounds rounds, int maxInFlight) {
    return new Batcher<>(
        link,
        maxInFlight,
        new Batcher.Exchange<>() {
          @Override
          public CompletableFuture<Reply> send(List<long[]> batch, boolean last) {
            LongArrayList ids = new LongArrayList();
            batch.forEach(each -> ids.addElements(ids.size(), each));
            return confirm(
                rounds, new Request.Heads(ids.toLongArray()), link.scheduler().after(MAX_WAIT));
          }

          @Override
          public ReadPoint result(Reply reply, int index) {
            return ((Reply.Confirmable) reply).point();
          }

          @Override
          public long weight(long[] ids) {
            return (long) Long.BYTES * ids.length;
          }

          @Override
          public long gapNanos() {
            return link.slotNanos() == 0 ? GAP_NANOS : 0;
          }
        });
  }

  public CompletableFuture<ReadPoint> of(long[] tableIds, Deadline deadline) {
    // Paced rounds are shared by all loops.
    Loop loop = link.slotNanos() == 0 ? Loop.current() : null;
    Executor sender = loop == null ? AT_ONCE : loop;
    return lanes
        .computeIfAbsent(
            sender, each -> newLane(each instanceof Loop ? MAX_IN_FLIGHT : MAX_SHARED_IN_FLIGHT))
        .batcher()
        .add(tableIds, deadline, sender);
  }

  public CompletableFuture<ReadPoint> ofAll(Deadline deadline) {
    return link.retry(() -> confirm(ofAllTables, new Request.AllHeads(), deadline), deadline)
        .thenApply(reply -> ((Reply.Confirmable) reply).point());
  }

  /** For each tick. The leader may answer while the witnesses do not, which the link cannot see. */
  public void expire() {
    for (Lane lane : lanes.values()) {
      lane.batcher().expire();
      lane.rounds().tick();
    }
    ofAllTables.tick();
  }

  private CompletableFuture<Reply> confirm(Rounds rounds, Request request, Deadline deadline) {
    LeaderLink.View view = link.view();
    CompletableFuture<Reply> heads = link.attempt(view, request, deadline);
    // A relay confirms it, in a round that begins after this request arrives.
    return view.relay() != null ? heads : rounds.confirm(view, heads);
  }
}
