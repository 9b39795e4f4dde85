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
    List<Address> counting = voters(Health.UP, Health.STUCK);
    return counting.contains(member) && counting.size() == majority();
  }

  private int majority() {
    return members.size() / 2 + 1;
  }

  private List<Address> voters(Health... healths) {
    return withAny(healths).filter(each -> !absences.isOut(each)).toList();
  }

  private Stream<Address> withAny(Health... healths) {
    return Stream.of(healths).flatMap(health -> with(health).stream());
  }

  public List<Address> with(Health health) {
    return members.stream().filter(seat -> seat.health() == health).map(Seat::address).toList();
  }

  /** The members that are down, and that the catalog waits for if it has no leader. */
  public List<Address> awaited() {
    boolean awaitsAll = areMostRestartedWith(Stream.of());
    return withAny(Health.DOWN).filter(each -> awaitsAll || !absences.isExcused(each)).toList();
  }

  private boolean areMostRestartedWith(Stream<Address> more) {
    return Stream.concat(withAny(Health.SUSPECT, Health.LOST_DISK, Health.DOWN), more)
            .distinct()
            .filter(each -> !absences.isExcused(each))
            .count()
        >= majority();
  }

  /**
   * The members that are down or stuck, and that the catalog would wait for if this one restarted.
   */
  public List<Address> awaitedAfterRestartOf(Address member) {
    List<Address> failing =
        withAny(Health.DOWN, Health.STUCK).filter(each -> !each.equals(member)).toList();
    if (!absences.isExcused(member)
        && areMostRestartedWith(Stream.of(member))
        && failing.stream().anyMatch(absences::isExcused)) {
      return failing;
    }
    List<Address> counting = voters(Health.UP, Health.STUCK);
    long left = voters(Health.UP).stream().filter(each -> !each.equals(member)).count();
    return counting.contains(member) && counting.size() >= majority() && left < majority()
        ? failing.stream().filter(each -> !absences.isExcused(each)).toList()
        : List.of();
  }
}
