package turntable.catalog.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import turntable.catalog.client.Administration;
import turntable.catalog.raft.Replica;
import turntable.net.Address;
import turntable.net.Deadline;

/**
 * Breaks things at random, within what the catalog promises to survive: only a minority has lost
 * data at any moment.
 */
final class Faults {
  enum Kind {
    KILL,
    POWER_LOSS,
    POWER_LOSS_EVERYWHERE,
    LOSE_DATA,
    FAIL_DISK,
    FREEZE,
    SPLIT,
    HALVE,
    ONE_WAY_CUT,
    HEAL,
    CHANGE_MEMBERS
  }

  private final World world;
  private final SimulatedNetwork network;
  private final List<SimulatedMember> members;
  private final List<Address> clients;
  private final Administration administration;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.HEAL));
  private final Duration longestGap;
  private final int mayLoseData;
  private final Map<String, Long> counts;
  private boolean stopped;
  private boolean changing;
  private Address outsider;

  /** The last of {@code members} starts outside the group. */
  Faults(
      World world,
      SimulatedNetwork network,
      List<SimulatedMember> members,
      List<Address> clients,
      Administration administration,
      Map<String, Long> counts) {
    this.world = world;
    this.network = network;
    this.members = members;
    this.clients = clients;
    this.administration = administration;
    this.counts = counts;
    // Each run has its own mix, since a few kinds at a high rate reach states that an even mix does
    // not.
    for (Kind kind : Kind.values()) {
      kinds.addAll(
          Collections.nCopies(
              world.anyOf(
                  kind == Kind.LOSE_DATA || kind == Kind.SPLIT || kind == Kind.CHANGE_MEMBERS
                      ? List.of(0, 2, 5)
                      : List.of(0, 0, 1)),
              kind));
    }
    longestGap = Duration.ofMillis(world.anyOf(List.of(300, 1000, 2500)));
    mayLoseData = (members.size() - 2) / 2;
    outsider = members.getLast().address;
  }

  void inject() {
    if (stopped) {
      return;
    }
    world.within(longestGap, this::inject);
    world.anyOf(members).backUp();
    List<SimulatedMember> inUse =
        kinds.contains(Kind.CHANGE_MEMBERS) ? members : members.subList(0, members.size() - 1);
    SimulatedMember victim =
        inUse.stream()
            .filter(member -> member.leads() && world.oneIn(3))
            .findFirst()
            .orElseGet(() -> world.anyOf(inUse));
    Kind kind = world.anyOf(kinds);
    if (kind == Kind.LOSE_DATA
        && !victim.lostData()
        && inUse.stream().filter(SimulatedMember::lostData).count() >= mayLoseData) {
      return;
    }
    counts.merge(kind.name(), 1L, Long::sum);
    switch (kind) {
      case KILL -> victim.process().kill();
      case POWER_LOSS -> victim.losePower();
      case POWER_LOSS_EVERYWHERE -> members.forEach(SimulatedMember::losePower);
      case LOSE_DATA -> victim.loseData();
      case FAIL_DISK -> victim.failDiskAfter(world.random.nextInt(20));
      case FREEZE -> {
        victim.process().freeze();
        world.within(Duration.ofSeconds(3), victim.process()::thaw);
      }
      case SPLIT -> split(victim.address);
      case HALVE ->
          members.stream().filter(SimulatedMember::leads).findFirst().ifPresent(this::halve);
      case ONE_WAY_CUT ->
          members.stream()
              .filter(_ -> world.oneIn(2))
              .forEach(other -> {
                if (world.oneIn(2)) {
                  network.cut(victim.address, other.address);
                } else {
                  network.cut(other.address, victim.address);
                }
              });
      case HEAL -> network.heal();
      case CHANGE_MEMBERS -> changeMembers(victim.address);
    }
    for (SimulatedMember member : inUse) {
      world.within(world.oneIn(2) ? Duration.ofMillis(20) : longestGap, member::startIfDown);
    }
  }

  /** Some clients go with the victim, and some reach both sides. */
  private void split(Address victim) {
    network.heal();
    List<Address> all =
        Stream.concat(
                members.stream().map(member -> member.address),
                clients.stream().filter(_ -> world.oneIn(2)))
            .toList();
    List<Address> side =
        all.stream().filter(each -> each.equals(victim) || world.oneIn(4)).toList();
    for (Address inside : side) {
      for (Address outside : all) {
        if (!side.contains(outside)) {
          network.separate(inside, outside);
        }
      }
    }
  }

  /** Leaves the leader with the largest part of its group that is no majority. */
  private void halve(SimulatedMember leader) {
    network.heal();
    Replica replica = leader.replica();
    List<Address> group = replica.members();
    List<Address> beyond =
        group.stream()
            .filter(each -> !each.equals(leader.address))
            .limit(group.size() - group.size() / 2)
            .toList();
    for (SimulatedMember member : members) {
      if (!beyond.contains(member.address)) {
        beyond.forEach(other -> network.separate(member.address, other));
      }
    }
    int healings = network.healings();
    leader.tryToCommit(() -> network.healings() == healings && replica.members().equals(group));
  }

  /**
   * Adds the outsider and removes a member by turns, each only once the last is known to be done.
   */
  private void changeMembers(Address victim) {
    if (changing) {
      return;
    }
    changing = true;
    change(outsider == null ? victim : outsider, outsider != null);
  }

  private void change(Address subject, boolean add) {
    Deadline deadline = new Deadline(world.now() + Duration.ofSeconds(2).toNanos());
    var _ =
        (add
                ? administration.addMember(subject, deadline)
                : administration.removeMember(subject, deadline))
            .whenComplete((_, failure) -> {
              if (failure == null) {
                counts.merge("changes of members done", 1L, Long::sum);
                outsider = add ? null : subject;
                changing = false;
              } else if (!stopped) {
                world.within(longestGap, () -> change(subject, add));
              }
            });
  }

  void stop() {
    stopped = true;
    network.calm();
    members.forEach(member -> member.failDiskAfter(Integer.MAX_VALUE));
  }
}
