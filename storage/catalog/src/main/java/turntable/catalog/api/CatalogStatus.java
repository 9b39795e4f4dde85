package turntable.catalog.api;

import java.util.List;
import java.util.Map;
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
    List<Seat> members) {
  public record Seat(Address address, Health health, long lastLogIndex) {}

  public enum Health {
    UP,
    /** Restarted, and not yet counted toward a majority. */
    SUSPECT,
    /** Suspect, and it came back with an empty or damaged disk. */
    LOST_DISK,
    /** It answers, but its disk takes over a second to sync, or has hung. */
    STUCK,
    DOWN
  }

  public List<Address> with(Health health) {
    return members.stream().filter(seat -> seat.health() == health).map(Seat::address).toList();
  }
}
