package turntable.catalog.client;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Horizons;
import turntable.catalog.api.Member;
import turntable.catalog.protocol.FleetUpdate;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.RecentFleets;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.net.Deadline;
import turntable.net.LoopQueues;

/**
 * Tells the leader that this node is alive, and keeps the last fleet that any leader gave. A
 * relay's heartbeat also carries those of the nodes behind it.
 */
public final class Heartbeats {
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);
  private static final Duration RELAY_PERIOD = Duration.ofMillis(100);

  /** Shorter than a node's patience, so that none turns to a relay whose leader has just failed. */
  private static final Duration IN_TOUCH = Probes.PATIENCE.minus(LeaderLink.TICK);

  private record Joined(Member self, Supplier<Horizons> open) {}

  private final LeaderLink link;
  private final Pulse pulse;
  private final Set<Member> unreachable = new CopyOnWriteArraySet<>();
  private volatile @Nullable Joined joined;
  private volatile Fleet fleet = new Fleet(0, List.of());

  /** That of the last fleet which the link was told of. */
  private volatile long linkedVersion;

  private volatile int share = Fleet.SETTLED;
  private volatile boolean relaying;
  private volatile Deadline inTouchUntil;
  private volatile int periodMillis = (int) RELAY_PERIOD.toMillis();

  // Guarded by this.
  private final Map<String, Request.Beat> carried = new TreeMap<>();
  private final RecentFleets handedOut = new RecentFleets();

  public Heartbeats(LeaderLink link) {
    this.link = link;
    pulse = new Pulse(link.scheduler());
    inTouchUntil = link.scheduler().after(Duration.ZERO);
  }

  public Fleet fleet() {
    return fleet;
  }

  public CompletableFuture<Fleet> currentFleet(Deadline deadline) {
    Fleet known = fleet;
    return link.ask(
            new Request.Heartbeat(
                null, List.of(), known.version(), forNewLeader(known, link.view())),
            deadline)
        .thenApply(reply -> {
          Fleet told = updated(known, ((Reply.Alive) reply).update());
          takeIfNewer(told);
          return told;
        });
  }

  private synchronized void takeIfNewer(Fleet told) {
    if (told.version() > fleet.version()) {
      fleet = told;
    }
  }

  /** A heartbeat's answer stands, even an older one, unless another has come since it was sent. */
  private synchronized void take(Fleet known, Fleet told) {
    if (fleet.version() == known.version() || told.version() > fleet.version()) {
      fleet = told;
    }
  }

  private static Fleet updated(Fleet known, @Nullable FleetUpdate update) {
    return update == null ? known : update.appliedTo(known);
  }

  public long roundTripNanos() {
    return pulse.roundTripNanos();
  }

  public boolean keepsStalling() {
    return pulse.stalls().standsOutFrom(0);
  }

  public long leastRoundTripNanos() {
    return pulse.leastRoundTripNanos();
  }

  public synchronized void join(Member self, Supplier<Horizons> open) {
    if (joined != null) {
      throw new IllegalStateException(
          "a client speaks for one node, and this one has joined already");
    }
    link.transport().serve(Protocol.PING, CompletableFuture::completedFuture);
    link.logWays();
    if (self.role() != Member.Role.CATALOG) {
      link.witness().startsCaching();
    }
    joined = new Joined(self, open);
  }

  private Request.Beat beatOf(Joined node) {
    Horizons open = node.open().get();
    return new Request.Beat(
        node.self(),
        open.least(),
        pulse.travel(),
        pulse.stalls(),
        pulse.queueing(),
        List.copyOf(unreachable),
        share,
        link.edition().zoneRulesAt(),
        link.witness().cached(),
        open.held().isEmpty() ? null : open);
  }

  public void report(LoopQueues queues) {
    pulse.time(queues);
  }

  /** To be called every {@link LeaderLink#TICK}. */
  public void tick() {
    pulse.tick();
  }

  public void askForShare(int sixteenths) {
    share = sixteenths;
  }

  public void setUnreachable(Member node, boolean cutOff) {
    if (cutOff) {
      unreachable.add(node);
    } else {
      unreachable.remove(node);
    }
  }

  /** Beats often enough for a relay, however large the fleet. */
  public void keepInTouch() {
    relaying = true;
  }

  boolean isInTouch() {
    return !link.scheduler().passed(inTouchUntil);
  }

  /** Answers another node's heartbeat at once, and passes it on with this node's next. */
  synchronized Reply carry(Request.Heartbeat heartbeat) {
    Stream.concat(Stream.ofNullable(heartbeat.own()), heartbeat.carried().stream())
        .forEach(beat -> carried.put(beat.member().key(), beat));
    Fleet known = fleet;
    if (!isInTouch()) {
      return new Reply.Unavailable();
    }
    // The node may come from a relay that had heard of a newer fleet.
    boolean ahead =
        heartbeat.fleetVersion() > known.version()
            && termOf(heartbeat.fleetVersion()) == termOf(known.version());
    return new Reply.Alive(
        ahead ? null : handedOut.since(heartbeat.fleetVersion(), known),
        periodMillis,
        link.edition().newest(),
        link.witness().current().orElse(null));
  }

  private synchronized List<Request.Beat> takeCarried() {
    List<Request.Beat> beats = List.copyOf(carried.values());
    carried.clear();
    return beats;
  }

  /** Beats now, and from then on. */
  public void beat() {
    if (link.isClosed()) {
      return;
    }
    Joined node = joined;
    Fleet known = fleet;
    LeaderLink.View view = link.view();
    if (node != null) {
      pulse.sending(requireNonNullElse(view.relay(), view.leader()));
    }
    Request heartbeat =
        new Request.Heartbeat(
            node == null ? null : beatOf(node),
            takeCarried(),
            known.version(),
            forNewLeader(known, view));
    var _ =
        link.attempt(view, heartbeat, link.scheduler().after(MAX_WAIT))
            .thenAccept(reply -> {
              if (node != null) {
                pulse.ended(reply instanceof Reply.Alive);
                link.leastRoundTripIs(pulse.leastRoundTripNanos());
              }
              if (reply instanceof Reply.Alive alive) {
                FleetUpdate update = alive.update();
                take(known, updated(known, update));
                periodMillis = alive.nextHeartbeatMillis();
                inTouchUntil = link.scheduler().after(IN_TOUCH);
                if (update != null || known.version() != linkedVersion) {
                  linkedVersion = fleet.version();
                  link.fleetIs(fleet);
                }
                Duration pause =
                    relaying ? RELAY_PERIOD : Duration.ofMillis(alive.nextHeartbeatMillis());
                pulse.nextIn(pause);
                link.scheduler().schedule(this::beat, pause);
              } else {
                inTouchUntil = link.scheduler().after(Duration.ZERO);
                link.afterPause(this::beat);
              }
            });
  }

  private static @Nullable Fleet forNewLeader(Fleet known, LeaderLink.View view) {
    return view.relay() != null || termOf(known.version()) == view.term() ? null : known;
  }

  private static long termOf(long fleetVersion) {
    return fleetVersion >> Integer.SIZE;
  }
}
