package turntable.catalog.client;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Loop;
import turntable.net.Method;

/**
 * Gets read points in one round trip, by asking the leader for heads and the other members for
 * their terms at the same time. A commit that a later leader acknowledged before the round began
 * has put a majority into a later term, and any two majorities share a member. So if a majority
 * reports no later term, the leader's heads hold every acknowledged commit.
 */
public final class ReadPoints {
  /** With a second round allowed, a caller seldom waits for the first to end. */
  private static final int MAX_IN_FLIGHT = 2;

  private static final Duration MAX_WAIT = Duration.ofSeconds(10);
  private static final Duration MAX_TERM_WAIT = Duration.ofMillis(500);

  /**
   * How long a member that failed to answer is left out, so that each round does not dial it again.
   */
  private static final Duration REST = Duration.ofMillis(250);

  private static final int SLOW_TICKS = 2;
  private static final Executor AT_ONCE = Runnable::run;

  private final LeaderLink link;
  private final Duration spareWait;
  private final AtomicInteger turn = new AtomicInteger();
  private final Duration slot;

  /** Each loop has rounds of its own, so that a statement stays on one thread. */
  private final Map<Executor, Batcher<long[], ReadPoint>> batchers = new ConcurrentHashMap<>();

  private final Map<Address, Deadline> resting = new ConcurrentHashMap<>();
  private volatile @Nullable Round newest;

  public ReadPoints(LeaderLink link) {
    this(link, Duration.ZERO);
  }

  /**
   * With a {@code slot}, rounds are paced, and ask no more members than they must unless they are
   * slow.
   */
  ReadPoints(LeaderLink link, Duration slot) {
    spareWait = slot.multipliedBy(2);

    this.link = link;
    this.slot = slot;
  }

  private Batcher<long[], ReadPoint> newBatcher() {
    return new Batcher<>(
        link,
        MAX_IN_FLIGHT,
        slot,
        new Batcher.Exchange<>() {
          @Override
          public CompletableFuture<Reply> send(List<long[]> batch) {
            LongArrayList ids = new LongArrayList();
            batch.forEach(each -> ids.addElements(ids.size(), each));
            return confirm(new Request.Heads(ids.toLongArray()), link.scheduler().after(MAX_WAIT));
          }

          @Override
          public ReadPoint result(Reply reply, int index) {
            return ((Reply.Confirmable) reply).point();
          }

          @Override
          public long weight(long[] ids) {
            return (long) Long.BYTES * ids.length;
          }
        });
  }

  public CompletableFuture<ReadPoint> of(long[] tableIds, Deadline deadline) {
    // A relay's rounds are paced, and so are shared by all its loops.
    Loop loop = slot.isZero() ? Loop.current() : null;
    Executor sender = loop == null ? AT_ONCE : loop;
    return batchers.computeIfAbsent(sender, _ -> newBatcher()).add(tableIds, deadline, sender);
  }

  public CompletableFuture<ReadPoint> ofAll(Deadline deadline) {
    return link.retry(() -> confirm(new Request.AllHeads(), deadline), deadline)
        .thenApply(reply -> ((Reply.Confirmable) reply).point());
  }

  /** For each tick. The leader may answer while the witnesses do not, which the link cannot see. */
  public void expire() {
    batchers.values().forEach(Batcher::expire);
    Round round = newest;
    if (round != null && !round.result.isDone() && ++round.ticksOpen > SLOW_TICKS) {
      link.troubled();
    }
  }

  private CompletableFuture<Reply> confirm(Request request, Deadline deadline) {
    LeaderLink.View view = link.view();
    CompletableFuture<Reply> heads = link.attempt(view, request, deadline);
    if (view.relay() != null) {
      // The relay confirms it, in a round that begins after this request arrives.
      return heads;
    }
    List<Address> witnesses = new ArrayList<>();
    for (Address member : view.members()) {
      Deadline rest = resting.get(member);
      if (view.term() > 0
          && !member.equals(view.leader())
          && (rest == null || link.scheduler().passed(rest))) {
        witnesses.add(member);
      }
    }
    Round round = new Round(view, witnesses.size());
    newest = round;
    var _ = heads.thenAccept(round::answered);
    int needed = Protocol.majorityOf(view.members().size()) - 1;
    if (spareWait.isZero() || witnesses.size() <= needed) {
      ask(witnesses, round);
      return round.result;
    }
    Collections.rotate(witnesses, turn.getAndIncrement());
    ask(witnesses.subList(0, needed), round);
    link.scheduler()
        .schedule(
            () -> {
              if (!round.result.isDone()) {
                ask(witnesses.subList(needed, witnesses.size()), round);
              }
            },
            spareWait);
    return round.result;
  }

  private void ask(List<Address> witnesses, Round round) {
    for (Address member : witnesses) {
      var _ =
          link.transport()
              .call(member, Protocol.TERM, Method.NOTHING, link.scheduler().after(MAX_TERM_WAIT))
              .whenComplete((term, failure) -> {
                if (failure != null) {
                  resting.put(member, link.scheduler().after(REST));
                }
                round.witnessed(
                    failure == null && term.trusted() && term.term() <= round.view.term());
              });
    }
  }

  private final class Round {
    final CompletableFuture<Reply> result = new CompletableFuture<>();
    private final LeaderLink.View view;
    private int ticksOpen;
    private int unanswered;
    private int agreeing;
    private @Nullable Reply heads;

    Round(LeaderLink.View view, int witnesses) {
      this.view = view;
      unanswered = witnesses;
      agreeing = view.members().contains(view.leader()) ? 1 : 0;
    }

    void witnessed(boolean agrees) {
      synchronized (this) {
        unanswered--;
        agreeing += agrees ? 1 : 0;
      }
      settle();
    }

    void answered(Reply reply) {
      boolean usable =
          reply instanceof Reply.Confirmable answer
              && answer.term() == view.term()
              && answer.members().equals(view.members());
      if (!usable && reply instanceof Reply.Confirmable answer) {
        link.membersAre(answer.members());
      }
      synchronized (this) {
        heads = usable ? reply : new Reply.Unavailable();
      }
      settle();
    }

    private void settle() {
      Reply verdict = verdict();
      if (verdict != null && result.complete(verdict) && verdict instanceof Reply.Unavailable) {
        resting.clear();
      }
    }

    private synchronized @Nullable Reply verdict() {
      int majority = Protocol.majorityOf(view.members().size());
      if (heads instanceof Reply.Unavailable || agreeing >= majority) {
        return heads;
      }
      return agreeing + unanswered < majority ? new Reply.Unavailable() : null;
    }
  }
}
