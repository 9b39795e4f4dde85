package turntable.catalog.api;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.net.Address;

/**
 * The catalog as its most advanced member sees it. The numbers are zero if no member answers.
 *
 * @param rejections how many commits were rejected for each reason since the cluster was made
 */
public record CatalogStatus(
    @Nullable Address leader,
    int term,
    long position,
    long horizon,
    int tables,
    long tailBytes,
    Map<Outcome.Reason, Long> rejections,
    List<Seat> members,
    Absences absences) {
  public record Seat(Address address, Health health, long lastLogIndex) {}

  public enum Health {
    UP,
    /** Restarted or taken out, and not yet counted toward a majority. */
    SUSPECT,
    /** Suspect, and it came back with an empty or damaged disk. */
    LOST_DISK,
    /** It answers, but its disk takes over a second to sync, or has hung. */
    STUCK,
    DOWN
  }

  /** Whether the catalog has a majority, and would have none without this member. */
  public boolean dependsOn(Address member) {
    List<Address> counting =
        Stream.concat(with(Health.UP).stream(), with(Health.STUCK).stream())
            .filter(each -> !absences.isOut(each))
            .toList();
    return counting.contains(member) && counting.size() == members.size() / 2 + 1;
  }

  public List<Address> with(Health health) {
    return members.stream().filter(seat -> seat.health() == health).map(Seat::address).toList();
  }

  /** The members that are down, and that the catalog waits for if it has no leader. */
  public List<Address> awaited() {
    long restarted =
        Stream.of(Health.SUSPECT, Health.LOST_DISK, Health.DOWN)
            .flatMap(health -> with(health).stream())
            .filter(member -> !absences.isExcused(member))
            .count();
    return with(Health.DOWN).stream()
        .filter(member -> restarted > members.size() / 2 || !absences.isExcused(member))
        .toList();
  }

  /** The members that are down, and that the catalog would wait for if this one restarted. */
  public List<Address> awaitedAfterRestartOf(Address member) {
    List<Address> down = with(Health.DOWN);
    List<Address> voters = down.stream().filter(each -> !absences.isExcused(each)).toList();
    boolean makesMajority = !absences.isExcused(member) && voters.size() + 1 > members.size() / 2;
    if (makesMajority && voters.size() < down.size()) {
      return down;
    }
    return dependsOn(member) ? voters : List.of();
  }
}
