package turntable.catalog.api;

import java.util.List;

/**
 * The messages of the commits in one stretch of the log, in order.
 *
 * @param after where the stretch begins. It is past the position asked for if some are forgotten.
 */
public record Announcements(long after, long through, List<Made> made) {
  public record Made(long position, byte[] message) {}
}
