package turntable.controlapi;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Entry;
import turntable.catalog.protocol.AppliedBatch;
import turntable.net.Deadline;
import turntable.net.Transport;

/**
 * The order to keep a backup current. It holds no key.
 *
 * @param retentionMinutes how far back the backup can be restored
 */
public record ContinuousBackup(Place place, long retentionMinutes) {
  public static final RecordType<ContinuousBackup> TYPE =
      new RecordType<>("backup", ContinuousBackup.class);

  /** With the type's prefix, the name that the catalog's members look for. */
  public static final String KEY = "continuous";

  /** An absolute path, or else {@code s3://BUCKET/PREFIX} with its endpoint and region. */
  public record Place(String location, @Nullable String endpoint, @Nullable String region) {}

  /** Times between which nothing can be restored. */
  public record Gap(long afterMillis, long beforeMillis) {}

  /** What the destination can give: each time from the first to the last, but for the gaps. */
  public record Reach(long position, long firstMillis, long lastMillis, List<Gap> gaps) {}

  /**
   * What a controller reports.
   *
   * @param orderedAt the position of the order that the controller follows, or 0 for none
   * @param reach null until the controller has read the destination, or filled it
   * @param problem why the last attempt failed, if it did
   */
  public record Progress(
      long orderedAt, @Nullable Reach reach, long lagMillis, @Nullable String problem) {}

  public static Optional<Entry> stored(Catalog catalog, Deadline deadline) {
    return Transport.await(catalog.entry(AppliedBatch.WANTED_BY, deadline));
  }

  public Duration retention() {
    return Duration.ofMinutes(retentionMinutes);
  }
}
