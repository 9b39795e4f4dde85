package turntable.catalog.server;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Edition;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Horizons;
import turntable.catalog.api.Member;
import turntable.catalog.api.Sighting;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Lag;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.RecentFleets;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/**
 * The leader's view of who is alive. It counts its own ticks, not time, so its own pause evicts
 * nobody. Its lock guards every field.
 */
final class FleetTracker {
  static final Duration TICK = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(FleetTracker.class);

  /** Longer than a cut-off leader takes to step down, so that it evicts nobody first. */
  private static final int SILENCE_TICKS = 26;

  /**
   * A node behind a relay must also have time to notice that the relay has failed, and find
   * another.
   */
  private static final int RELAYED_SILENCE_TICKS = 50;

  /** Where pauses are tolerated, they also make no node a limping one. */
  private static final long PAUSE_TICKS = TimeLimits.PAUSE.dividedBy(TICK);

  /** How long a relay may hold a heartbeat, and some slack. */
  private static final int RELAY_TICKS = 4;

  /** How long a node takes to find a new leader. */
  private static final int FINDING_TICKS = 2;

  private static final int LEAST_IN_A_ZONE = 3;

  /** A late node is asked this often whether it is still listening. */
  private static final int RELAYED_PING_TICKS = 4;

  /** When most nodes are late the fault is elsewhere, and dialling them all would add to it. */
  private static final int MAX_RELAYED_PINGS = 64;

  /**
   * A closed port refuses at once. A slower failure to reach a node behind a relay proves nothing.
   */
  private static final Duration REFUSAL_WAIT = Duration.ofMillis(500);

  /** Heartbeats slow down by a tick for each this many nodes, to bound the leader's work. */
  private static final int NODES_PER_TICK = 250;

  private static final int MIN_HEARTBEAT_TICKS = 2;
  private static final int MAX_HEARTBEAT_TICKS = 8;

  /** How long a lost node still holds clean-up back, since it may be paused or cut off: 30 s. */
  private static final int READER_TICKS = 600;

  /** However many nodes are joining, their shares change the fleet only this often. */
  private static final int SHARE_TICKS = 2;

  /** {@code report} is null for a node that only an earlier leader has heard from. */
  private record Heard(
      Member member,
      long tick,
      Horizons open,
      boolean relayed,
      LimpingNodes.@Nullable Report report) {}

  private final Transport transport;
  private final Scheduler scheduler;
  private final Address self;
  private final Map<String, Heard> alive = new TreeMap<>();
  private final Map<String, Heard> silent = new HashMap<>();
  private final Map<String, Integer> shares = new HashMap<>();
  private final RecentFleets handedOut = new RecentFleets();
  private LimpingNodes limping = new LimpingNodes();
  private Homes homes = new Homes();
  private boolean sharesChanged;
  private int term;
  private int pings;
  private long ticks;
  private long changes;
  private @Nullable Fleet published;

  FleetTracker(Transport transport, Scheduler scheduler, Address self) {
    this.self = self;
    this.transport = transport;
    this.scheduler = scheduler;
  }

  synchronized Reply heard(
      int leaderTerm, Request.Heartbeat heartbeat, Edition edition, @Nullable Sighting sighting) {
    enter(leaderTerm);
    Request.Beat own = heartbeat.own();
    Predicate<Request.Beat> unfit =
        beat ->
            edition.replacesZoneRules(beat.zoneRulesAt())
                || isOfAnotherHistory(beat.cached(), leaderTerm, sighting);
    if (own != null && unfit.test(own)) {
      // It gets no work, and stops when it reads this.
      return new Reply.Alive(null, (int) TICK.toMillis(), edition, sighting);
    }
    // A new leader starts from the fleet that its clients know, before it tells them of any other.
    Fleet known = heartbeat.known();
    if (known != null
        && ticks < SILENCE_TICKS
        && !Sighting.isLeap((int) (known.version() >> Integer.SIZE), leaderTerm)) {
      homes.adopt(known.homes());
      boolean relayed =
          known.members().stream().anyMatch(member -> member.role() == Member.Role.RELAY);
      for (Member member : known.members()) {
        Horizons open = Horizons.allAt(member.role() == Member.Role.PROXY ? 0 : Long.MAX_VALUE);
        if (!silent.containsKey(member.key())
            && alive.putIfAbsent(member.key(), new Heard(member, ticks, open, relayed, null))
                == null) {
          published = null;
          noteShare(member, known.shareOf(member));
        }
        if (known.limps(member) && !known.standsAside(member)) {
          limping.adopt(member);
          published = null;
        }
      }
    }
    if (own != null) {
      note(own, "");
    }
    String relay = own == null ? "a relay" : own.member().name();
    heartbeat.carried().stream().filter(unfit.negate()).forEach(beat -> note(beat, relay));
    if (published == null || homes.haveChanged()) {
      published =
          new Fleet(
              (long) term << Integer.SIZE | ++changes,
              alive.values().stream().map(Heard::member).toList(),
              limping.names(),
              new TreeMap<>(shares),
              homes.all());
      sharesChanged = false;
    }
    return new Reply.Alive(
        handedOut.since(heartbeat.fleetVersion(), published),
        (int) TICK.multipliedBy(heartbeatTicks()).toMillis(),
        edition,
        sighting);
  }

  /** Caches go by the numbers of versions, which another history uses for other rows. */
  private static boolean isOfAnotherHistory(
      @Nullable Sighting cached, int term, @Nullable Sighting now) {
    return cached != null
        && (cached.isGivenUpIn(term)
            || (now != null && cached.fateIn(now) == Sighting.Fate.FOREIGN));
  }

  private void note(Request.Beat beat, String via) {
    Member member = beat.member();
    if (beat.share() == Fleet.GONE) {
      shares.remove(member.key());
      if (alive.remove(member.key()) != null) {
        published = null;
      }
      return;
    }
    Heard before =
        alive.put(
            member.key(),
            new Heard(
                member,
                ticks,
                Objects.requireNonNullElse(beat.open(), Horizons.allAt(beat.oldestOpenPosition())),
                !via.isEmpty(),
                new LimpingNodes.Report(beat, via)));
    silent.remove(member.key());
    noteShare(member, beat.share());
    if (before == null || !before.member().equals(member)) {
      published = null;
    }
  }

  private void noteShare(Member member, int share) {
    Integer before =
        share < Fleet.SETTLED ? shares.put(member.key(), share) : shares.remove(member.key());
    sharesChanged |= share != Objects.requireNonNullElse(before, Fleet.SETTLED);
  }

  synchronized void join(int leaderTerm, long[] tableIds) {
    enter(leaderTerm);
    homes.join(tableIds, ticks);
  }

  /** Zero until a new leader has had time to hear from everyone. */
  synchronized Horizons oldestOpenPositions(int leaderTerm) {
    enter(leaderTerm);
    return Stream.concat(alive.values().stream(), silent.values().stream())
        .map(Heard::open)
        .reduce(Horizons.allAt(ticks < SILENCE_TICKS ? 0 : Long.MAX_VALUE), Horizons::atMost);
  }

  synchronized void tick(int leaderTerm, Lag toMajority) {
    enter(leaderTerm);
    ticks++;
    homes.tick(ticks);
    silent.values().removeIf(heard -> ticks - heard.tick() > READER_TICKS);
    for (Heard heard : List.copyOf(alive.values())) {
      long quiet = ticks - heard.tick();
      if (quiet - PAUSE_TICKS >= (heard.relayed() ? RELAYED_SILENCE_TICKS : SILENCE_TICKS)) {
        evict(heard, "is silent");
      } else if (isPingDue(heard, quiet - heartbeatTicks())) {
        ping(heard);
      }
    }
    evictLostZones();
    if (sharesChanged && ticks % SHARE_TICKS == 0) {
      published = null;
    }
    if (PAUSE_TICKS == 0
        && limping.judge(
            ticks,
            new LimpingNodes.Leader(self, toMajority),
            alive.values().stream().map(Heard::report).filter(Objects::nonNull).toList())) {
      published = null;
    }
  }

  /** A zone's silence need not be waited out again after an election, nor for its relays. */
  private void evictLostZones() {
    Stream.concat(
            wholeZones(heard -> ticks - heard.tick() - PAUSE_TICKS >= SILENCE_TICKS),
            wholeZones(this::missedTheElection)
                .filter(zone ->
                    zone.stream().anyMatch(heard -> heard.member().role() == Member.Role.CATALOG)))
        .flatMap(List::stream)
        .forEach(heard -> evict(heard, "is silent with all of its zone"));
  }

  /**
   * The zones in which all are quiet, while most of the fleet is not. One node may be pausing, or
   * looking for another relay, but several seldom do so at once.
   */
  private Stream<List<Heard>> wholeZones(Predicate<Heard> quiet) {
    long quietNodes = alive.values().stream().filter(quiet).count();
    return quietNodes < LEAST_IN_A_ZONE || 2 * quietNodes >= alive.size()
        ? Stream.of()
        : alive.values().stream()
            .collect(Collectors.groupingBy(heard -> heard.member().zone()))
            .values()
            .stream()
            .filter(zone -> zone.size() >= LEAST_IN_A_ZONE && zone.stream().allMatch(quiet));
  }

  private boolean missedTheElection(Heard heard) {
    return heard.report() == null
        && ticks - heard.tick() - PAUSE_TICKS
            >= heartbeatTicks() + FINDING_TICKS + (heard.relayed() ? RELAY_TICKS : 0);
  }

  /** Whether the node there limps, and stalls even now. A verdict alone may be from an old cut. */
  synchronized boolean stallsAt(Address address) {
    return published != null
        && published.limpsAt(address)
        && alive.values().stream()
            .map(Heard::report)
            .filter(Objects::nonNull)
            .map(LimpingNodes.Report::beat)
            .anyMatch(
                beat -> beat.member().address().equals(address) && beat.stalls().standsOutFrom(0));
  }

  private synchronized void ping(Heard heard) {
    if (heard.relayed() && pings >= MAX_RELAYED_PINGS) {
      return;
    }
    pings++;
    Deadline refusedBy = scheduler.after(REFUSAL_WAIT);
    var _ =
        transport
            .call(
                heard.member().address(),
                Protocol.PING,
                Method.NOTHING,
                scheduler.after(TICK.multipliedBy(SILENCE_TICKS)))
            .whenComplete((_, failure) -> {
              synchronized (this) {
                pings--;
              }
              if (failure != null
                  && Protocol.isGone(failure)
                  && !(heard.relayed() && scheduler.passed(refusedBy))) {
                evict(heard, "is not listening");
              }
            });
  }

  private static boolean isPingDue(Heard heard, long lateTicks) {
    return heard.relayed()
        ? lateTicks >= RELAY_TICKS && lateTicks % RELAYED_PING_TICKS == 0
        : lateTicks >= 2;
  }

  /** Does nothing if the node has been heard from since. */
  private synchronized void evict(Heard last, String why) {
    if (alive.remove(last.member().key(), last)) {
      LOG.info("{} {}, and leaves the fleet", last.member().name(), why);
      silent.put(last.member().key(), last);
      shares.remove(last.member().key());
      published = null;
    }
  }

  private int heartbeatTicks() {
    return Math.min(MIN_HEARTBEAT_TICKS + alive.size() / NODES_PER_TICK, MAX_HEARTBEAT_TICKS);
  }

  private void enter(int leaderTerm) {
    if (leaderTerm > term) {
      term = leaderTerm;
      ticks = 0;
      changes = 0;
      alive.clear();
      silent.clear();
      shares.clear();
      homes = new Homes();
      limping = new LimpingNodes();
      published = null;
    }
  }
}
