package turntable.system.simulation;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import turntable.catalog.api.Member.Role;
import turntable.catalog.simulation.World;

/**
 * One lasting fault at a time on an otherwise healthy cluster. It prints the longest stall of each,
 * and the longest once the cluster has had time to adapt. Both are milliseconds of simulated time:
 * the protocol's share, without the machine's.
 */
public final class Drills {
  enum Fault {
    KILL,
    FREEZE,
    ISOLATE,
    CUT_FROM_LEADER,
    CUT_FROM_FOLLOWERS,
    CUT_FROM_ENGINE,
    SLOW_DISK,
    SLOW_LINKS,
    LOSSY_LINKS,
    STUTTER,
    QUICK_STUTTER;

    /** A node that still answers takes longer to notice. */
    Duration adaptation() {
      return Duration.ofMillis(compareTo(SLOW_LINKS) < 0 ? 2_500 : 8_000);
    }
  }

  enum Victim {
    LEADER,
    FOLLOWER,
    ENGINE_A,
    ENGINE_B,
    PROXY,
    RELAY,
    /** The leader's whole zone, which later comes back at once. Its proxy does not limp. */
    ZONE,
    /** The same, and its proxy limps too. */
    ZONE_AND_PROXY;

    boolean isZone() {
      return compareTo(ZONE) >= 0;
    }
  }

  private static final Duration SETTLING = Duration.ofMillis(1_600);
  private static final Duration ADAPTED = Duration.ofMillis(500);
  private static final Duration RETURN = Duration.ofSeconds(2);

  private Drills() {}

  public static void main(String[] arguments) {
    long first = Long.parseLong(arguments[0]);
    for (Fault fault : Fault.values()) {
      for (Victim victim : Victim.values()) {
        if (applies(fault, victim)
            && (fault + " " + victim).matches(System.getProperty("simulation.only", ".*"))) {
          long stall = 0;
          long late = 0;
          for (long seed = first; seed < first + Long.parseLong(arguments[1]); seed++) {
            Run run = Run.fair(seed, victim == Victim.RELAY);
            Run.Report report =
                run.run((world, cluster) -> {
                  run.holdSnapshot();
                  drill(world, cluster, fault, victim);
                });
            System.out.print(report.broken());
            stall = Math.max(stall, run.longestStallMicros(0));
            late =
                Math.max(
                    late,
                    run.longestStallMicros(SETTLING.plus(fault.adaptation()).toNanos() / 1_000));
          }
          System.out.println(fault + " " + victim + " " + stall / 1_000 + " " + late / 1_000);
        }
      }
    }
  }

  private static boolean applies(Fault fault, Victim victim) {
    if (victim == Victim.ZONE_AND_PROXY) {
      return fault.compareTo(Fault.SLOW_LINKS) >= 0;
    }
    return switch (fault) {
      case KILL, FREEZE, ISOLATE -> true;
      case CUT_FROM_LEADER, CUT_FROM_FOLLOWERS -> victim != Victim.LEADER;
      case CUT_FROM_ENGINE -> victim == Victim.PROXY;
      case SLOW_LINKS, LOSSY_LINKS, STUTTER, QUICK_STUTTER -> victim != Victim.PROXY;
      case SLOW_DISK -> victim == Victim.LEADER || victim == Victim.FOLLOWER;
    };
  }

  private static void drill(World world, Cluster cluster, Fault fault, Victim which) {
    world.runFor(SETTLING.plusMillis(world.random.nextInt(100)));
    if (which == Victim.ZONE_AND_PROXY) {
      cluster.proxies.forEach(
          proxy -> proxy.process.start(() -> proxy.standBehindBalancerWith(cluster.proxies)));
    }
    Predicate<Box> leads = box -> box.role == Role.CATALOG && cluster.members.get(box).leads();
    Predicate<Box> follows = box -> box.role == Role.CATALOG && !leads.test(box);
    Box victim =
        world.anyOf(
            cluster.boxes.stream()
                .filter(
                    switch (which) {
                      case LEADER, ZONE, ZONE_AND_PROXY -> leads;
                      case FOLLOWER -> follows;
                      case ENGINE_A, ENGINE_B, PROXY, RELAY ->
                          box -> box.role == Role.valueOf(which.name());
                    })
                .toList());
    List<Box> victims =
        which.isZone()
            ? cluster.boxes.stream()
                .filter(box ->
                    box.zone.equals(victim.zone)
                        && (box.role != Role.PROXY
                            || which == Victim.ZONE_AND_PROXY
                            || applies(fault, Victim.PROXY)))
                .toList()
            : List.of(victim);
    List<Box> others = cluster.boxes.stream().filter(box -> !victims.contains(box)).toList();
    for (Box each : victims) {
      Consumer<Predicate<Box>> cutFrom =
          far ->
              others.stream()
                  .filter(far)
                  .forEach(other -> {
                    cluster.wires.cut(each.address, other.address);
                    cluster.wires.cut(other.address, each.address);
                  });
      switch (fault) {
        case KILL -> each.kill();
        case FREEZE -> each.process().freeze();
        case ISOLATE -> cutFrom.accept(_ -> true);
        case CUT_FROM_LEADER -> cutFrom.accept(leads);
        case CUT_FROM_FOLLOWERS -> cutFrom.accept(follows);
        case CUT_FROM_ENGINE -> cutFrom.accept(box -> box.address.toString().equals("ENGINE_A:2"));
        case SLOW_DISK -> cluster.members.get(each).syncWithin(Duration.ofMillis(200));
        case SLOW_LINKS, LOSSY_LINKS ->
            others.forEach(other ->
                cluster.wires.slow(
                    each.address,
                    other.address,
                    Duration.ofMillis(fault == Fault.SLOW_LINKS ? 100 : 0),
                    fault == Fault.LOSSY_LINKS));
        case STUTTER -> stutter(world, each, fault, 280, 300);
        case QUICK_STUTTER -> stutter(world, each, fault, 90, 100);
      }
      if (fault.compareTo(Fault.ISOLATE) <= 0 || which == Victim.ZONE_AND_PROXY) {
        each.process().excuse();
      }
    }
    world.runFor(fault.adaptation().plus(ADAPTED));
    if (which.isZone()) {
      cluster.mend();
      victims.forEach(Box::startIfDown);
      world.runFor(RETURN);
    }
  }

  private static void stutter(
      World world, Box victim, Fault fault, int stoppedMillis, int periodMillis) {
    for (long at = 0; at < fault.adaptation().plus(ADAPTED).toMillis(); at += periodMillis) {
      world.at(world.now() + at * 1_000_000, victim.process()::freeze);
      world.at(world.now() + (at + stoppedMillis) * 1_000_000, victim.process()::thaw);
    }
  }
}
