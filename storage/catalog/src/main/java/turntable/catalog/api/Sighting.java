package turntable.catalog.api;

import java.util.function.Predicate;

/**
 * How far a leader had committed when a node heard from it. Members with old disks cannot know what
 * they lack, but the node can tell.
 *
 * @param leader its incarnation, since members with old disks use their terms again
 * @param firstIndex where the leader's own entries begin in the log
 */
public record Sighting(Origin origin, int term, long leader, long firstIndex, long index) {
  /**
   * A forced recovery raises the term by at least this. It is more elections than the members left
   * out can have held unseen.
   */
  public static final int TERM_LEAP = 1 << 16;

  /** What has become of the commits that were seen. */
  public enum Fate {
    /** As far as two sightings show. If their leaders differ, only the later one's log can tell. */
    KEPT,
    /** The other leader lacks them. Either it has been deposed, or they are lost. */
    MISSING,
    /** An operator has since accepted that they may be lost. */
    GIVEN_UP,
    FOREIGN
  }

  public boolean isOfSameTermAs(Sighting other) {
    return leader == other.leader && term == other.term;
  }

  public Fate fateIn(Sighting now) {
    if (isOfSameTermAs(now)) {
      return Fate.KEPT;
    }
    // Disks from before the draw make another after a forced recovery.
    if (isGivenUpIn(now.term) && !origin.contradicts(new Origin(now.origin.source(), 0))) {
      return Fate.GIVEN_UP;
    }
    if (origin.contradicts(now.origin)) {
      return Fate.FOREIGN;
    }
    return now.term > term && now.firstIndex > index ? Fate.KEPT : Fate.MISSING;
  }

  /** The same, for certain. {@code inLog} asks the leader whether its log has what was seen. */
  public Fate fateIn(Sighting now, Predicate<Sighting> inLog) {
    Fate fate = fateIn(now);
    return fate == Fate.KEPT && !isOfSameTermAs(now) && !inLog.test(this) ? Fate.MISSING : fate;
  }

  public boolean isGivenUpIn(int laterTerm) {
    return isLeap(term, laterTerm);
  }

  /** Whether a forced recovery lies between two terms. */
  public static boolean isLeap(int term, int laterTerm) {
    return laterTerm - term >= TERM_LEAP / 2;
  }
}
