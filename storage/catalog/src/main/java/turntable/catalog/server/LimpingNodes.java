package turntable.catalog.server;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Member;
import turntable.catalog.protocol.Lag;
import turntable.catalog.protocol.Request.Beat;
import turntable.net.Address;

/**
 * Decides which nodes limp: they answer, but over a slow or lossy link, or between stalls. Moving a
 * table's writer costs its locks, so a node must stand out from the others, and it gets its work
 * back only after a calm spell that doubles with each relapse. Load is no limp: taking a busy
 * node's work away would only overload the next. Not thread-safe.
 */
final class LimpingNodes {
  private static final Logger LOG = LoggerFactory.getLogger(LimpingNodes.class);

  /** 10 s, and at most about five minutes. */
  private static final long FIRST_CALM_TICKS = 200;

  private static final long LONGEST_CALM_TICKS = 32 * FIRST_CALM_TICKS;

  /** 3 s, in which a node whose own link has failed connects to the others again. */
  private static final long DOUBT_TICKS = 60;

  private static final int LOST_BEATS = 3;

  /** A heartbeat, and the name of the relay that carried it, or the empty string. */
  record Report(Beat beat, String via) {}

  /** The judge, and how long it takes to reach a majority of the members. */
  record Leader(Address address, Lag toMajority) {}

  private static final class Case {
    final Member member;
    long calmTicks = FIRST_CALM_TICKS;
    long lastSlowTick;
    boolean limping = true;

    /** Whether this leader has seen it be slow. */
    boolean confirmed;

    Case(Member member) {
      this.member = member;
    }
  }

  private final Map<String, Case> cases = new TreeMap<>();

  /** By name, when each node was last in the fleet, and when its own link last seemed at fault. */
  private final Map<String, Long> present = new HashMap<>();

  private final Map<String, Long> troubled = new HashMap<>();

  private final RecentDelays delays = new RecentDelays();

  private Map<Member, Long> firstHeard = Map.of();

  /** Sorted. */
  List<String> names() {
    return cases.values().stream()
        .filter(each -> each.limping)
        .map(each -> each.member.name())
        .toList();
  }

  /** Takes over an earlier leader's verdict, unless word of it comes after this one has judged. */
  void adopt(Member member) {
    if (cases.values().stream()
        .noneMatch(each -> each.confirmed && each.member.role() == member.role())) {
      cases.putIfAbsent(member.name(), new Case(member));
    }
  }

  /** {@code all} has each live node's last report. True if {@link #names} may have changed. */
  boolean judge(long tick, Leader leader, Collection<Report> all) {
    Collection<Report> reports = ofServingProcesses(tick, all);
    delays.note(tick, reports);
    boolean changed = false;
    for (Report report : reports) {
      Case known = cases.get(report.beat().member().name());
      if (known != null && !known.member.equals(report.beat().member()) && serves(report.beat())) {
        cases.remove(known.member.name());
        changed = true;
      }
    }
    for (Beat beat : standingOut(leader, reports)) {
      troubled.put(beat.member().name(), tick);
      changed |=
          isWorthAvoiding(beat, beat.travel().usualMillis())
              && noteSlow(
                  tick,
                  beat.member(),
                  reports,
                  "its heartbeats travel for "
                      + beat.travel().usualMillis()
                      + " ms and start "
                      + beat.stalls().usualMillis()
                      + " ms late");
    }
    for (Report report : losingPackets(leader, reports)) {
      Beat beat = report.beat();
      troubled.put(beat.member().name(), tick);
      changed |=
          isWorthAvoiding(beat, beat.travel().worstMillis() / 2)
              && noteSlow(
                  tick,
                  beat.member(),
                  reports,
                  beat.travel().slowSteps() + " of its last heartbeats seem to have lost a packet");
    }
    for (Report report : reports) {
      boolean believed = isBelieved(tick, report.beat(), reports);
      for (Member far : report.beat().unreachable()) {
        if (believed && peersOf(far, reports).contains(far)) {
          changed |=
              noteSlow(
                  tick,
                  far,
                  reports,
                  far.equals(report.beat().member())
                      ? "its disk fails or hangs"
                      : report.beat().member().name() + " cannot reach it");
        }
      }
    }
    for (Case known : cases.values()) {
      if (known.limping && tick - known.lastSlowTick > known.calmTicks) {
        LOG.info("{} no longer limps", known.member.name());
        known.limping = false;
        changed = true;
      }
    }
    cases.values().removeIf(known -> tick - known.lastSlowTick > 2 * LONGEST_CALM_TICKS);
    return changed;
  }

  /** Nothing is gained by moving a node's work to peers whose links are as slow as its own. */
  private boolean isWorthAvoiding(Beat beat, int delayMillis) {
    Case known = cases.get(beat.member().name());
    return serves(beat)
        && ((known != null && known.limping)
            || beat.stalls().standsOutFrom(0)
            || delays.hasQuickerPeer(beat.member(), delayMillis));
  }

  private static boolean serves(Beat beat) {
    return beat.share() > 0;
  }

  /**
   * A verdict goes by name, so a process that has been replaced and lingers has no part in it. A
   * new leader cannot tell which is the older, but that one stands aside.
   */
  private Collection<Report> ofServingProcesses(long tick, Collection<Report> reports) {
    Map<Member, Long> since = new HashMap<>();
    Map<String, Report> newest = new LinkedHashMap<>();
    BinaryOperator<Report> newer =
        BinaryOperator.maxBy(
            Comparator.comparing((Report each) -> serves(each.beat()))
                .thenComparingLong(each -> since.getOrDefault(each.beat().member(), tick)));
    for (Report report : reports) {
      Member member = report.beat().member();
      since.put(member, firstHeard.getOrDefault(member, tick));
      newest.merge(member.name(), report, newer);
    }
    firstHeard = since;
    return newest.values();
  }

  /** When the leader or a relay is slow, so are all who call it, and none of them is to blame. */
  private static List<Beat> standingOut(Leader leader, Collection<Report> reports) {
    List<Report> slow =
        reports.stream()
            .filter(each ->
                each.beat().travel().standsOutFrom(0) || each.beat().stalls().standsOutFrom(0))
            .toList();
    if (slow.isEmpty()) {
      return List.of();
    }
    Map<String, Integer> travel = new HashMap<>();
    Map<String, List<Report>> byWay = reports.stream().collect(Collectors.groupingBy(Report::via));
    byWay.forEach(
        (via, callers) -> travel.put(via, median(callers, beat -> beat.travel().worstMillis())));
    // Seen from a zone with bad links, the rest of the fleet is slow.
    travel.computeIfPresent("", (_, usual) -> Math.max(usual, leader.toMajority().worstMillis()));
    for (Report report : reports) {
      Member callee = report.beat().member();
      // One that has turned to a member is alone there, and is compared with the leader's callers.
      if (callee.role() == Member.Role.CATALOG
          && byWay.getOrDefault(callee.name(), List.of()).size() == 1) {
        travel.merge(callee.name(), travel.getOrDefault("", Integer.MAX_VALUE), Math::min);
      }
      travel.computeIfPresent(
          report.beat().member().name(),
          (_, usual) -> Math.max(usual, report.beat().travel().worstMillis()));
    }
    // The callers of a relay that has dropped out have no fair measure.
    travel
        .keySet()
        .removeIf(via ->
            !via.isEmpty()
                && reports.stream().noneMatch(each -> each.beat().member().name().equals(via)));
    int stalls =
        Math.max(
            median(reports, beat -> Math.max(beat.stalls().worstMillis(), queueing(beat))),
            Lag.NOTICEABLE_MILLIS / 2);
    for (Report report : reports) {
      Member callee = report.beat().member();
      travel.computeIfPresent(
          callee.address().equals(leader.address()) ? "" : callee.name(),
          (_, usual) -> Math.max(usual, queueing(report.beat())));
    }
    return slow.stream()
        .filter(each ->
            (travel.containsKey(each.via())
                    && each.beat()
                        .travel()
                        .standsOutFrom(Math.max(travel.get(each.via()), queueing(each.beat()))))
                || each.beat().stalls().standsOutFrom(stalls))
        .map(Report::beat)
        .toList();
  }

  /**
   * A link that loses a few packets in a hundred delays few heartbeats, but a statement's every
   * message runs that risk. Delays that a queue at either end explains, or that others see too, are
   * not counted.
   */
  private static List<Report> losingPackets(Leader leader, Collection<Report> reports) {
    Map<String, Integer> byWay = new HashMap<>();
    Map<Member.Role, Integer> byRole = new HashMap<>();
    ToIntFunction<Report> explained =
        each ->
            each.beat().queueing().slowSteps()
                + leader.toMajority().slowSteps()
                + Math.max(
                    byWay.computeIfAbsent(each.via(), via -> slowForAll(via, leader, reports)),
                    byRole.computeIfAbsent(
                        each.beat().member().role(), role -> slowForAll(role, reports)));
    return reports.stream()
        .filter(each -> {
          Lag travel = each.beat().travel();
          return travel.slowSteps() >= LOST_BEATS
              && travel.worstMillis() >= Lag.NOTICEABLE_MILLIS
              && travel.slowSteps() - explained.applyAsInt(each) >= LOST_BEATS;
        })
        .toList();
  }

  private static int slowForAll(Member.Role role, Collection<Report> reports) {
    return median(
        reports.stream().filter(each -> each.beat().member().role() == role).toList(),
        beat -> beat.travel().slowSteps());
  }

  private static int slowForAll(String via, Leader leader, Collection<Report> reports) {
    List<Report> callers = reports.stream().filter(each -> each.via().equals(via)).toList();
    return reports.stream()
        .map(Report::beat)
        .filter(callee ->
            via.isEmpty()
                ? callee.member().address().equals(leader.address())
                : callee.member().name().equals(via))
        .mapToInt(callee ->
            callee.queueing().slowSteps() + 2 * median(callers, beat -> beat.travel().slowSteps()))
        .findAny()
        .orElse(Integer.MAX_VALUE);
  }

  private static int queueing(Beat beat) {
    return beat.queueing().worstMillis();
  }

  private static int median(Collection<Report> reports, ToIntFunction<Beat> millis) {
    return reports.stream()
        .map(Report::beat)
        .mapToInt(millis)
        .sorted()
        .toArray()[(reports.size() - 1) / 2];
  }

  /**
   * A proxy that cannot reach a live writer would use a stand-in, and the two would keep rejecting
   * each other's commits. But it is itself to blame if lately it was away, slow or missed most of
   * an engine, and may be if it is too busy to read its answers.
   */
  private boolean isBelieved(long tick, Beat caller, Collection<Report> reports) {
    String name = caller.member().name();
    Long last = present.put(name, tick);
    if ((last != null && last < tick - 1)
        || caller.unreachable().stream()
            .anyMatch(far -> missesMost(caller, peersOf(far, reports)))) {
      troubled.put(name, tick);
    }
    Long trouble = troubled.get(name);
    return (trouble == null || tick - trouble > DOUBT_TICKS)
        && caller.queueing().usualMillis() < Lag.NOTICEABLE_MILLIS;
  }

  private static boolean missesMost(Beat caller, List<Member> peers) {
    return 2 * peers.stream().filter(caller.unreachable()::contains).count() > peers.size();
  }

  private static List<Member> peersOf(Member node, Collection<Report> reports) {
    return reports.stream()
        .map(each -> each.beat().member())
        .filter(each -> each.role() == node.role())
        .toList();
  }

  private boolean noteSlow(long tick, Member member, Collection<Report> reports, String why) {
    Case known = cases.get(member.name());
    if (known != null && known.limping) {
      known.lastSlowTick = tick;
      known.confirmed = true;
      return false;
    }
    // An earlier leader may have blamed others for its own zone's links.
    boolean overruled =
        !canSpareAnother(member.role(), reports)
            && cases
                .values()
                .removeIf(each -> !each.confirmed && each.member.role() == member.role());
    if (!canSpareAnother(member.role(), reports)) {
      return overruled;
    }
    Case found = new Case(member);
    found.lastSlowTick = tick;
    found.confirmed = true;
    if (known != null) {
      found.calmTicks = Math.min(2 * known.calmTicks, LONGEST_CALM_TICKS);
    }
    cases.put(member.name(), found);
    LOG.warn("{} limps, and its work goes to others: {}", member.name(), why);
    return true;
  }

  /** At least half of a role's nodes keep their work. */
  private boolean canSpareAnother(Member.Role role, Collection<Report> reports) {
    long limping =
        cases.values().stream().filter(each -> each.limping && each.member.role() == role).count();
    return 2 * (limping + 1)
        <= reports.stream().filter(each -> each.beat().member().role() == role).count();
  }
}
