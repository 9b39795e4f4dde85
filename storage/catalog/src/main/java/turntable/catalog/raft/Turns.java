package turntable.catalog.raft;

/**
 * How long a leader leaves between two entries. An entry costs each member a sync and a few
 * packets, however little it holds. So commands wait for each other, but only if all of these hold:
 * the machine is busy, commands have lately had company, more of it can be expected, and the entry
 * is still small. journal/decisions/catalog-turns.md has the measurements.
 */
final class Turns {
  /** With this many commands, an entry's own cost is no longer most of theirs. */
  private static final int FULL_COMMANDS = 64;

  /** Below this load, a wait would save only processor time that nobody wants. */
  private static final double SPARE_LOAD = 0.15;

  /** From here on, turns have their whole length. */
  private static final double BUSY_LOAD = 0.4;

  /** From here on, work queues for processors anyway. */
  private static final double FULL_LOAD = 0.65;

  private static final long LONGEST_NANOS = 4_000_000;

  /** A few clients that each wait for their answer must not be slowed to one command a turn. */
  private static final long NANOS_PER_COMPANION = 500_000;

  /**
   * Once this share of the recent crowd is waiting, its senders may be all that there are, and can
   * send no more until they are answered.
   */
  private static final double MOST_OF_CROWD = 0.75;

  /** What is left of a crowd's size after each batch. */
  private static final double CROWD_KEPT = 1 - 1.0 / 512;

  /** Hurried commands wait only on a full machine, and at most this long. */
  private static final long LONGEST_HURRIED_NANOS = 1_000_000;

  /** A timer would cost more than it saves. */
  private static final long SHORTEST_NANOS = 200_000;

  /** The weight of the last batch in the average. */
  private static final double RECENT = 1.0 / 32;

  /** How many other commands are usually here when one arrives. */
  private double company;

  /** The most commands that have lately been here at once. */
  private double crowd;

  private long allowedNanos;
  private long allowedHurriedNanos;
  private long beganAt;
  private long lengthNanos;

  /** {@code load} is the share of the machine's processors that is busy. */
  void machineIs(double load) {
    allowedNanos = (long) (LONGEST_NANOS * progress(load, SPARE_LOAD, BUSY_LOAD));
    allowedHurriedNanos = (long) (LONGEST_HURRIED_NANOS * progress(load, FULL_LOAD, 1));
  }

  private static double progress(double load, double from, double to) {
    return Math.clamp((load - from) / (to - from), 0, 1);
  }

  void arrived(int others) {
    company += RECENT * (Math.min(others, FULL_COMMANDS) - company);
    crowd = Math.min(Math.max(others + 1, crowd * CROWD_KEPT), FULL_COMMANDS / MOST_OF_CROWD);
  }

  /** An entry has been made. */
  void begin(long now) {
    long wanted = Math.min(allowedNanos, (long) (company * NANOS_PER_COMPANION));
    beganAt = now;
    lengthNanos = wanted < SHORTEST_NANOS ? 0 : wanted;
  }

  /** A timer that fires early must not be set again and again. */
  void end() {
    lengthNanos = 0;
  }

  /** Zero if these commands should become an entry now. */
  long nanosLeft(long now, int waiting, boolean hurried) {
    long length = hurried ? Math.min(lengthNanos, allowedHurriedNanos) : lengthNanos;
    return waiting >= MOST_OF_CROWD * crowd ? 0 : Math.clamp(beganAt + length - now, 0, length);
  }
}
