package turntable.catalog.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Origin;
import turntable.catalog.api.Sighting;
import turntable.net.Address;
import turntable.net.TimeLimits;

/**
 * What a member says of itself.
 *
 * @param whole false if its disk is known to have lost data
 * @param lastTerm with {@code lastIndex}, the end of its log a moment ago
 * @param syncNanos how long the quickest of its last few syncs took
 * @param majorityLag of the round trips by which it would reach a majority
 * @param origin null from a release that knows none
 * @param objection commits that a node has seen and the catalog lacks, so that it serves nobody
 * @param clockMillis its time of day, or 0 from a release that does not tell it
 * @param out the members that its log has taken out of the voters
 * @param excused those among them that a recovery would not wait for
 * @param storingVote whether its newest term or vote is still on its way to the disk
 * @param nearlyFull whether its disk is down to its reserve
 * @param hears the other members that answer it, and are not stuck; none from a release that does
 *     not tell
 */
public record Standing(
    Address address,
    long incarnation,
    Trust trust,
    boolean whole,
    int term,
    @Nullable Address leader,
    int lastTerm,
    long lastIndex,
    long syncNanos,
    Lag majorityLag,
    List<Address> members,
    @Nullable Origin origin,
    @Nullable Sighting objection,
    long clockMillis,
    List<Address> out,
    List<Address> excused,
    boolean storingVote,
    boolean nearlyFull,
    List<Address> hears) {
  public enum Trust {
    /** Restarted, and perhaps with less than it promised. It neither votes nor counts. */
    SUSPECT,
    /**
     * Follows a leader that every member elected. Its acknowledgements count, but it does not vote.
     */
    VOUCHED,
    TRUSTED
  }

  /** Whether it counts toward a majority, as far as it knows. */
  public boolean counts() {
    return trust == Trust.TRUSTED && !out.contains(address);
  }

  public boolean isStuck() {
    return syncNanos > TimeLimits.SILENCE.toNanos();
  }

  /** Whether it could store a vote that counts. */
  public boolean isAble() {
    return counts() && !isStuck();
  }

  public boolean leads() {
    return address.equals(leader);
  }
}
