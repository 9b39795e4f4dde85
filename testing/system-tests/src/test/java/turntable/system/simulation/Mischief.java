package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import turntable.catalog.simulation.World;

/**
 * Breaks things at random, within what the cluster promises to survive. Each run has its own mix.
 */
final class Mischief {
  enum Kind {
    KILL,
    FREEZE,
    ISOLATE,
    SPLIT,
    ONE_WAY_CUT,
    BREAK_CONNECTIONS,
    POWER_LOSS_EVERYWHERE,
    LOSE_DATA,
    FAIL_DISK,
    SLOW_DISK,
    BLOB_OUTAGE,
    LOSE_ZONE
  }

  private static final Duration STORM = Duration.ofSeconds(3);

  /** Longer than any wait that is promised, so that a wait which only healing ends is caught. */
  private static final Duration LONG_STORM = Duration.ofSeconds(14);

  private final World world;
  private final Cluster cluster;
  private final Journal journal;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.KILL));
  private final Duration longestGap;
  private final Duration longestFault;
  private final Duration length;
  private boolean stopped;

  Mischief(World world, Cluster cluster, Journal journal) {
    this.world = world;
    this.cluster = cluster;
    this.journal = journal;
    for (Kind kind : Kind.values()) {
      kinds.addAll(
          Collections.nCopies(
              world.anyOf(kind == Kind.POWER_LOSS_EVERYWHERE ? List.of(0, 0, 1) : List.of(0, 1, 4)),
              kind));
    }
    boolean lasting = world.oneIn(Integer.getInteger("simulation.lasting", 30));
    length = lasting ? LONG_STORM : STORM;
    longestGap =
        Duration.ofMillis(world.anyOf(List.of(200, 600, 1_500))).multipliedBy(lasting ? 3 : 1);
    longestFault =
        lasting
            ? LONG_STORM.multipliedBy(2)
            : Duration.ofMillis(world.anyOf(List.of(100, 1_000, 2_500)));
  }

  private void inject() {
    if (stopped) {
      return;
    }
    world.within(longestGap, this::inject);
    Kind kind = world.anyOf(kinds);
    journal.count(kind.name());
    Box keeper =
        cluster.members.keySet().stream()
            .filter(box -> cluster.members.get(box).leads() && world.oneIn(2))
            .findFirst()
            .orElseGet(() -> world.anyOf(List.copyOf(cluster.members.keySet())));
    CatalogMember member = cluster.members.get(keeper);
    member.backUp();
    Box victim = world.oneIn(4) ? keeper : world.anyOf(cluster.boxes);
    switch (kind) {
      case KILL -> kill(victim);
      case FREEZE -> {
        victim.process().freeze();
        later(victim.process()::thaw);
      }
      case ISOLATE, SPLIT, ONE_WAY_CUT -> cutOff(victim, kind);
      case BREAK_CONNECTIONS -> cluster.wires.breakConnectionsTo(victim.address);
      case POWER_LOSS_EVERYWHERE -> {
        cluster.boxes.forEach(this::kill);
        cluster.members.values().forEach(CatalogMember::losePower);
      }
      case LOSE_DATA -> {
        if (cluster.members.values().stream().filter(CatalogMember::lostData).count()
            < cluster.members.size() / 2) {
          kill(keeper);
          member.loseData();
        }
      }
      case FAIL_DISK -> {
        member.failDisk();
        later(keeper::startIfDown);
      }
      case SLOW_DISK -> {
        member.syncWithin(Duration.ofMillis(world.anyOf(List.of(30, 150, 600))));
        later(() -> member.syncWithin(CatalogMember.USUAL_SYNC));
      }
      case LOSE_ZONE -> loseZone(keeper.zone);
      case BLOB_OUTAGE -> {
        cluster.store.setDown(true);
        later(() -> cluster.store.setDown(false));
      }
    }
  }

  private void kill(Box box) {
    box.kill();
    later(box::startIfDown);
  }

  /** Its nodes still reach each other, unless they are frozen too. They all come back at once. */
  private void loseZone(String zone) {
    boolean frozen = world.oneIn(2);
    List<Box> lost = cluster.boxes.stream().filter(box -> box.zone.equals(zone)).toList();
    for (Box inside : lost) {
      for (Box other : cluster.boxes) {
        if (!lost.contains(other)) {
          cluster.wires.cut(inside.address, other.address);
          cluster.wires.cut(other.address, inside.address);
        }
      }
      if (frozen) {
        inside.process().freeze();
      }
    }
    later(() -> {
      cluster.wires.heal();
      lost.forEach(box -> box.process().thaw());
    });
  }

  private void cutOff(Box victim, Kind kind) {
    boolean outward = world.oneIn(2);
    for (Box other : cluster.boxes) {
      if (!other.equals(victim) && (kind == Kind.ISOLATE || world.oneIn(2))) {
        if (kind != Kind.ONE_WAY_CUT || outward) {
          cluster.wires.cut(victim.address, other.address);
        }
        if (kind != Kind.ONE_WAY_CUT || !outward) {
          cluster.wires.cut(other.address, victim.address);
        }
      }
    }
    later(cluster.wires::heal);
  }

  private void later(Runnable undo) {
    world.within(longestFault, undo);
  }

  void rage() {
    world.within(Duration.ofMillis(500), this::inject);
    world.runFor(length);
    stopped = true;
  }
}
