package turntable.catalog.client;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.catalog.protocol.Standing;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;

/**
 * Follows the leader. A slow request is never given up for being slow: the members are asked who
 * leads, and it is sent again only if that has changed, or the way to the leader has.
 */
public final class LeaderLink {
  public static final Duration TICK = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(LeaderLink.class);

  /** A planned change of leader takes a few milliseconds. Pauses grow as the trouble lasts. */
  private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(2).toNanos();

  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(20).toNanos();

  /** A relay retries by itself, so its nodes need not. */
  private static final Duration RELAYED_RETRY_PAUSE = Duration.ofMillis(100);

  private static final Duration SLOW = Duration.ofMillis(100);

  /** How long after a slow or failed request the way to the leader is kept under watch. */
  private static final Duration WATCH = Duration.ofMillis(700);

  /**
   * Long enough for the largest reply on a busy machine, and short enough to try twice within a
   * statement's deadline.
   */
  private static final Duration MAX_ATTEMPT_WAIT = Duration.ofSeconds(4);

  private static final Reply UNAVAILABLE = new Reply.Unavailable();

  /**
   * The term is 0 until a leader has been found. With a relay, requests go there and the rest is
   * unused.
   */
  record View(int term, Address leader, List<Address> members, @Nullable Address relay) {}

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
  private final Probes probes;
  private final RelayChoice relays;
  private final EditionWatch edition = new EditionWatch();
  private final Witness witness = new Witness(edition::stop);

  // Guarded by this.
  private final Set<Attempt> attempts = new LinkedHashSet<>();

  private boolean doubted = true;
  private volatile View view;

  /** A node that takes no read point from a member hears of new ones only in this way. */
  private volatile List<Address> membersInFleet = List.of();

  private volatile Deadline watchedUntil;
  private volatile long troubledSince;
  private volatile long slotForFleet;
  private volatile long slotForDistance;
  private volatile boolean closed;
  private volatile boolean logsWays;
  private volatile boolean sessions;

  /** {@code relays} are in order of preference. With none, requests go to the leader itself. */
  public LeaderLink(
      Transport transport, Scheduler scheduler, List<Address> seeds, List<Address> relays) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.seeds = List.copyOf(seeds);
    probes = new Probes(transport, scheduler, Duration.ZERO);
    watchedUntil = scheduler.after(Duration.ZERO);
    this.relays =
        new RelayChoice(transport, scheduler, relays, new DirectWay(), this::takeChosenWay);
    view = new View(0, seeds.getFirst(), this.seeds, this.relays.chosen());
  }

  /** For a node. A command's output has no place for this. */
  void logWays() {
    logsWays = true;
  }

  /**
   * For a proxy. A session waits for each outcome, so its commands need keep no order, and it holds
   * its locks meanwhile.
   */
  public void serveSessions() {
    sessions = true;
  }

  boolean servesSessions() {
    return sessions;
  }

  View view() {
    return view;
  }

  public EditionWatch edition() {
    return edition;
  }

  public Witness witness() {
    return witness;
  }

  public Transport transport() {
    return transport;
  }

  Scheduler scheduler() {
    return scheduler;
  }

  public List<Address> knownAddresses() {
    return Stream.of(view.members(), membersInFleet, seeds)
        .flatMap(List::stream)
        .distinct()
        .toList();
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
        edition
            .outdated()
            .getNow(
                closed
                    ? "the catalog client is closed"
                    : "no majority of the catalog at " + view.members() + " answered in time"));
  }

  /** One try. It never fails; it gives Unavailable instead. */
  CompletableFuture<Reply> attempt(View seen, Request request, Deadline deadline) {
    Address relay = seen.relay();
    if ((relay == null && seen.term() == 0) || closed) {
      return CompletableFuture.completedFuture(UNAVAILABLE);
    }
    CompletableFuture<Reply> call = call(seen, request, deadline);
    Attempt attempt = new Attempt(scheduler.after(SLOW));
    synchronized (this) {
      if (!Objects.equals(relay, view.relay()) || (relay == null && seen.term() != view.term())) {
        // The way changed meanwhile, and nothing else would abandon this attempt.
        return CompletableFuture.completedFuture(UNAVAILABLE);
      }
      attempts.add(attempt);
    }
    var _ =
        call.whenComplete((reply, _) -> {
          Request question = witness.questionOn(reply);
          if (question == null) {
            end(attempt, reply);
            return;
          }
          var _ =
              call(seen, question, deadline)
                  .whenComplete((answer, _) -> {
                    if (answer instanceof Reply.Accounted accounted) {
                      witness.take(accounted);
                    }
                    end(attempt, reply);
                  });
        });
    return attempt.reply;
  }

  private CompletableFuture<Reply> call(View way, Request request, Deadline deadline) {
    return transport.call(
        Objects.requireNonNullElse(way.relay(), way.leader()),
        Protocol.methodFor(request, way.relay() != null, !sessions),
        request,
        atMost(deadline, MAX_ATTEMPT_WAIT));
  }

  private void end(Attempt attempt, @Nullable Reply reply) {
    Reply given = Objects.requireNonNullElse(reply, UNAVAILABLE);
    boolean answered =
        !(given instanceof Reply.Unavailable) && witness.admits(given) && edition.admits(given);
    synchronized (this) {
      if (attempts.remove(attempt)) {
        doubted = !answered;
      }
    }
    attempt.reply.complete(answered ? given : UNAVAILABLE);
  }

  long remainingNanos(Deadline deadline) {
    return deadline.nanoTime() - scheduler.nanoTime();
  }

  Deadline atMost(Deadline deadline, Duration wait) {
    Deadline limit = scheduler.after(wait);
    return deadline.nanoTime() - limit.nanoTime() < 0 ? deadline : limit;
  }

  /** Looks for the leader, and runs the task a moment later. */
  void afterPause(Runnable task) {
    troubled();
    long pause =
        Math.clamp(
            (scheduler.nanoTime() - troubledSince) / 4, FIRST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
    scheduler.schedule(task, view.relay() == null ? Duration.ofNanos(pause) : RELAYED_RETRY_PAUSE);
  }

  public void tick() {
    boolean slow;
    synchronized (this) {
      slow = !attempts.isEmpty() && scheduler.passed(attempts.iterator().next().slowAt);
      doubted |= slow;
    }
    if (slow || (view.relay() == null && view.term() == 0)) {
      troubled();
    }
    if (!closed) {
      relays.tick(!scheduler.passed(watchedUntil));
    }
  }

  void troubled() {
    if (scheduler.passed(watchedUntil)) {
      troubledSince = scheduler.nanoTime();
    }
    watchedUntil = scheduler.after(WATCH);
    if (view.relay() == null) {
      probe();
    }
  }

  private final class DirectWay implements RelayChoice.Direct {
    @Override
    public List<Address> members() {
      // A node that has only ever used relays has heard of new members from the fleet alone.
      return view.term() == 0 ? knownAddresses() : view.members();
    }

    @Override
    public boolean isBlocked() {
      return probes.isSilent(view.leader()) || lacksMajority();
    }

    @Override
    public boolean lacksMajority() {
      List<Address> members = view.members();
      return members.stream().filter(member -> !probes.isSilent(member)).count()
          < Protocol.majorityOf(members.size());
    }

    @Override
    public void probe() {
      LeaderLink.this.probe();
    }
  }

  private void takeChosenWay() {
    Address relay;
    synchronized (this) {
      relay = relays.chosen();
      view = new View(view.term(), view.leader(), view.members(), relay);
    }
    if (logsWays) {
      LOG.info("reaching the catalog {}", relay == null ? "directly" : "through " + relay);
    }
    abandonAttempts();
  }

  void fleetIs(Fleet fleet) {
    relays.fleetIs(fleet);
    membersInFleet = fleet.withRole(Member.Role.CATALOG).stream().map(Member::address).toList();
    slotForFleet = Pace.slotNanos(fleet);
  }

  void leastRoundTripIs(long nanos) {
    slotForDistance = Pace.slotNanos(nanos);
  }

  /** What {@link Pace} allows. A relay paces for the nodes behind it. */
  public long slotNanos() {
    return view.relay() == null ? Math.max(slotForFleet, slotForDistance) : 0;
  }

  synchronized void membersAre(List<Address> members) {
    view = new View(view.term(), view.leader(), members, view.relay());
  }

  private void probe() {
    if (closed) {
      return;
    }
    for (Address member : knownAddresses()) {
      probes.ask(
          member,
          Protocol.STANDING,
          (standing, _) -> {
            if (standing == null) {
              return;
            }
            probes.heard(member);
            if (follow(standing)) {
              abandonAttempts();
            }
            if (standing.leads() && standing.term() == view.term()) {
              relays.leaderHeard();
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
    view = new View(standing.term(), leader, standing.members(), view.relay());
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
