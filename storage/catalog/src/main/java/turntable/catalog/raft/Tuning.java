package turntable.catalog.raft;

import java.time.Duration;
import turntable.catalog.state.Limits;

/**
 * Sizes and times that affect speed and memory, never outcomes.
 *
 * @param snapshotEntries a snapshot is taken after this many entries
 * @param snapshotBytes or after this many bytes of them, or as many as the tails hold if that is
 *     more
 * @param segmentBytes the size at which the log starts a new file
 * @param patience how long a member may be silent or behind before it is taken out of the voters
 */
public record Tuning(
    Limits limits, int snapshotEntries, long snapshotBytes, long segmentBytes, Duration patience) {
  /** A restart then replays a second or two of work. */
  public static final Tuning DEFAULT = new Tuning(Limits.DEFAULT, 100_000, 64L << 20, 16L << 20);

  public Tuning(Limits limits, int snapshotEntries, long snapshotBytes, long segmentBytes) {
    this(limits, snapshotEntries, snapshotBytes, segmentBytes, Duration.ofSeconds(30));
  }
}
