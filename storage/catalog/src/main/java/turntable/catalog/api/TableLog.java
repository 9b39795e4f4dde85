package turntable.catalog.api;

import java.util.List;

/**
 * A table's contents: a checkpoint, and the commits since.
 *
 * @param checkpoint the table format's pointer to the contents at {@code checkpointVersion}; empty
 *     for none yet
 * @param tail consecutive versions up to the head, starting after the checkpoint or the version
 *     asked for, whichever is later
 * @param tailBytes the size of the whole tail
 * @param horizon that of the table's database when this was read, or 0 from a release with only one
 */
public record TableLog(
    TableHead head,
    long position,
    byte[] definition,
    long checkpointVersion,
    byte[] checkpoint,
    List<Version> tail,
    long tailBytes,
    long horizon) {
  /** One version of the table. A flip has the operation {@code route} and an empty change. */
  public record Version(
      long version,
      long position,
      long timeMillis,
      String operation,
      Engine engine,
      long epoch,
      long computedEpoch,
      long shape,
      byte[] change) {}
}
