package turntable.catalog.client;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.catalog.protocol.Standing;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;

/**
 * Follows the leader. A slow request is never given up for being slow: the members are asked who
 * leads, and it is sent again only if that has changed.
 */
public final class LeaderLink {
  public static final Duration TICK = Duration.ofMillis(50);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);
  private static final Duration SLOW = Duration.ofMillis(100);
  private static final Duration MAX_PROBE_WAIT = Duration.ofSeconds(1);

  /**
   * Long enough for the largest reply on a busy machine, and short enough to try twice within a
   * statement's deadline.
   */
  private static final Duration MAX_ATTEMPT_WAIT = Duration.ofSeconds(4);

  private static final Reply UNAVAILABLE = new Reply.Unavailable();

  /** The term is 0 until a leader has been found. */
  record View(int term, Address leader, List<Address> members) {}

  private static final class Attempt {
    final CompletableFuture<Reply> reply = new CompletableFuture<>();
    final Deadline slowAt;

    Attempt(Deadline slowAt) {
      this.slowAt = slowAt;
    }
  }

  private final Transport transport;
  private final Scheduler scheduler;
  private final List<Address> seeds;

  // Guarded by this.
  private final Set<Attempt> attempts = new LinkedHashSet<>();
  private final Set<Address> probed = new HashSet<>();
  private boolean doubted = true;
  private volatile View view;
  private volatile boolean closed;

  public LeaderLink(Transport transport, Scheduler scheduler, List<Address> seeds) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.seeds = List.copyOf(seeds);
    view = new View(0, seeds.getFirst(), this.seeds);
  }

  View view() {
    return view;
  }

  Transport transport() {
    return transport;
  }

  Scheduler scheduler() {
    return scheduler;
  }

  public List<Address> knownAddresses() {
    return Stream.concat(view.members().stream(), seeds.stream()).distinct().toList();
  }

  public boolean isClosed() {
    return closed;
  }

  public void close() {
    closed = true;
    abandonAttempts();
  }

  /** Asks the leader until it answers or the deadline passes. */
  public CompletableFuture<Reply> ask(Request request, Deadline deadline) {
    return retry(() -> attempt(view, request, deadline), deadline);
  }

  /** Repeats a step for as long as it gives Unavailable. */
  public CompletableFuture<Reply> retry(
      Supplier<CompletableFuture<Reply>> step, Deadline deadline) {
    CompletableFuture<Reply> result = new CompletableFuture<>();
    retry(step, deadline, result);
    return result;
  }

  private void retry(
      Supplier<CompletableFuture<Reply>> step, Deadline deadline, CompletableFuture<Reply> result) {
    var _ =
        step.get()
            .thenAccept(reply -> {
              if (!(reply instanceof Reply.Unavailable)) {
                result.complete(reply);
              } else if (closed || scheduler.passed(deadline)) {
                result.completeExceptionally(unanswered());
              } else {
                afterPause(() -> retry(step, deadline, result));
              }
            });
  }

  RpcException unanswered() {
    return new RpcException(
        RpcException.Reason.TIMED_OUT,
        closed
            ? "the catalog client is closed"
            : "no majority of the catalog at " + view.members() + " answered in time");
  }

  /** One try. It never fails; it gives Unavailable instead. */
  CompletableFuture<Reply> attempt(View seen, Request request, Deadline deadline) {
    if (seen.term() == 0 || closed) {
      return CompletableFuture.completedFuture(UNAVAILABLE);
    }
    CompletableFuture<Reply> call =
        transport.call(seen.leader(), Protocol.ASK, request, atMost(deadline, MAX_ATTEMPT_WAIT));
    Attempt attempt = new Attempt(scheduler.after(SLOW));
    synchronized (this) {
      attempts.add(attempt);
    }
    var _ =
        call.whenComplete((reply, failure) -> {
          boolean answered = failure == null && !(reply instanceof Reply.Unavailable);
          synchronized (this) {
            if (attempts.remove(attempt)) {
              doubted = !answered;
            }
          }
          attempt.reply.complete(answered ? reply : UNAVAILABLE);
        });
    return attempt.reply;
  }

  Deadline atMost(Deadline deadline, Duration wait) {
    Deadline limit = scheduler.after(wait);
    return deadline.nanoTime() - limit.nanoTime() < 0 ? deadline : limit;
  }

  /** Looks for the leader, and runs the task a moment later. */
  void afterPause(Runnable task) {
    probe();
    scheduler.schedule(task, RETRY_PAUSE);
  }

  public void tick() {
    boolean slow;
    synchronized (this) {
      slow = !attempts.isEmpty() && scheduler.passed(attempts.iterator().next().slowAt);
      doubted |= slow;
    }
    if (slow || view.term() == 0) {
      probe();
    }
  }

  synchronized void membersAre(List<Address> members) {
    view = new View(view.term(), view.leader(), members);
  }

  private void probe() {
    for (Address member : knownAddresses()) {
      synchronized (this) {
        if (closed || !probed.add(member)) {
          continue;
        }
      }
      var _ =
          transport
              .call(member, Protocol.STANDING, Method.NOTHING, scheduler.after(MAX_PROBE_WAIT))
              .whenComplete((standing, failure) -> {
                synchronized (this) {
                  probed.remove(member);
                }
                if (failure == null && follow(standing)) {
                  abandonAttempts();
                }
              });
    }
  }

  /** A lower term is believed only from its own leader: terms can fall in a forced recovery. */
  private synchronized boolean follow(Standing standing) {
    Address leader = standing.leader();
    if (leader == null
        || !(standing.term() > view.term()
            || (doubted && standing.leads() && standing.term() < view.term()))) {
      return false;
    }
    view = new View(standing.term(), leader, standing.members());
    doubted = false;
    return true;
  }

  private void abandonAttempts() {
    List<Attempt> abandoned;
    synchronized (this) {
      abandoned = List.copyOf(attempts);
      attempts.clear();
    }
    abandoned.forEach(attempt -> attempt.reply.complete(UNAVAILABLE));
  }
}
