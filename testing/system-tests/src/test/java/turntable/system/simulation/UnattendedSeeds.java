package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import turntable.catalog.api.Member.Role;
import turntable.catalog.simulation.World;

/**
 * As {@link Seeds}, for the failures that must need no person. Each seed draws them one after
 * another or together, and nobody starts the nodes that have died.
 */
public final class UnattendedSeeds {
  private enum Failure {
    DEAD_MEMBERS,
    DEAD_ENGINE,
    RESTARTED_ZONE,
    SLOW_DISKS,
    LOSSY_ZONE,
    SLOW_NEWCOMER,
    REPLACED_ENGINES
  }

  private static final int FAILURES_PER_RUN = 4;
  private static final Duration LONGEST_FAILURE = Duration.ofSeconds(3);

  /** By then the leader has taken a dead member out of the voters, or a restarted one counts. */
  private static final Duration SETTLED = Duration.ofMillis(2_500);

  private final World world;
  private final Cluster cluster;
  private final Journal journal;
  private final List<Box> dead = new ArrayList<>();
  private long calmAt;

  UnattendedSeeds(World world, Cluster cluster, Journal journal) {
    this.world = world;
    this.cluster = cluster;
    this.journal = journal;
  }

  public static void main(String[] arguments) {
    Seeds.play(arguments, Run::unattended);
  }

  /** Returns once only the dead are missing. */
  void strike() {
    List<Failure> deck = new ArrayList<>(List.of(Failure.values()));
    Collections.shuffle(deck, world.random);
    for (Failure failure : deck.subList(0, FAILURES_PER_RUN)) {
      // A member that dies as another restarts is the known issue majority-restart.
      if (failure == Failure.DEAD_MEMBERS || world.oneIn(2)) {
        awaitCalm(SETTLED);
      }
      journal.count(world.now() < calmAt ? "together" : "apart");
      journal.count(failure.name());
      cause(failure);
      world.runFor(
          failure == Failure.DEAD_MEMBERS ? SETTLED : Duration.ofMillis(world.random.nextInt(300)));
    }
    awaitCalm(Duration.ZERO);
  }

  private void awaitCalm(Duration more) {
    world.runFor(Duration.ofNanos(Math.max(0, calmAt + more.toNanos() - world.now())));
  }

  private void cause(Failure failure) {
    switch (failure) {
      case DEAD_MEMBERS -> {
        String zone = world.anyOf(alive(box -> box.role == Role.CATALOG)).zone;
        alive(box -> box.role == Role.CATALOG && box.zone.equals(zone)).forEach(this::bury);
      }
      case DEAD_ENGINE -> {
        Role role = world.anyOf(List.of(Role.ENGINE_A, Role.ENGINE_B));
        // A spare, since the others may be leaving.
        Box victim = world.anyOf(alive(box -> box.role == role));
        cluster.join(role);
        bury(victim);
      }
      case RESTARTED_ZONE -> {
        List<Box> zone = anyZone();
        zone.forEach(Box::kill);
        later(() -> alive(zone::contains).forEach(Box::startIfDown));
      }
      case SLOW_DISKS -> {
        cluster.members.values().forEach(member -> member.syncWithin(Duration.ofSeconds(2)));
        later(() ->
            cluster.members.values().forEach(each -> each.syncWithin(CatalogMember.USUAL_SYNC)));
      }
      case LOSSY_ZONE -> {
        List<Box> zone = anyZone();
        loseTraffic(zone, true);
        later(() -> loseTraffic(zone, false));
      }
      case SLOW_NEWCOMER -> {
        cluster.join(world.anyOf(List.of(Role.ENGINE_A, Role.ENGINE_B)));
        crawl(cluster.boxes.getLast().process(), later(() -> {}));
      }
      case REPLACED_ENGINES -> {
        ReplacementSeeds.replaceSome(world, cluster, journal);
        later(() -> {});
      }
    }
  }

  private List<Box> alive(Predicate<Box> wanted) {
    return cluster.boxes.stream().filter(box -> !dead.contains(box)).filter(wanted).toList();
  }

  private List<Box> anyZone() {
    String zone = world.anyOf(alive(_ -> true)).zone;
    return alive(box -> box.zone.equals(zone));
  }

  private void bury(Box box) {
    box.kill();
    dead.add(box);
  }

  private void loseTraffic(List<Box> zone, boolean lossy) {
    for (Box inside : zone) {
      for (Box other : alive(box -> !zone.contains(box))) {
        cluster.wires.slow(inside.address, other.address, Duration.ZERO, lossy);
      }
    }
  }

  /** Like a node that has compiled nothing, it gets a tenth of its work done. */
  private void crawl(Threads.Group process, long until) {
    long period = Duration.ofMillis(100).toNanos();
    for (long at = world.now(); at + period < until; at += period) {
      world.at(at, process::freeze);
      world.at(at + period / 10 * 9, process::thaw);
    }
  }

  /** Returns when the failure ends. */
  private long later(Runnable undo) {
    long end = world.now() + world.random.nextLong(LONGEST_FAILURE.toNanos());
    calmAt = Math.max(calmAt, end);
    world.at(end, undo);
    return end;
  }
}
