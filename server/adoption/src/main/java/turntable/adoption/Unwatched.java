package turntable.adoption;

import org.jspecify.annotations.Nullable;
import turntable.controlapi.Adoption;
import turntable.metadata.Entries;
import turntable.metadata.Item;

/** The state of adopted tables, for a node that has no {@link Follower}. */
public final class Unwatched {
  private final Cluster cluster;
  private final ShownSnapshots snapshots;

  public Unwatched(Cluster cluster) {
    this.cluster = cluster;
    snapshots = new ShownSnapshots(cluster);
  }

  public Adoption.Statuses status(long[] tableIds) {
    Entries entries = cluster.entries();
    return new Adoption.Statuses(
        snapshots.of(tableIds).entrySet().stream()
            .map(shown ->
                new Adoption.Status(
                    shown.getKey(), shown.getValue(), errorOf(entries.byId(shown.getKey())), null))
            .toList());
  }

  /** For a table that has been taken over, an error would say that its source has changed. */
  private static @Nullable String errorOf(@Nullable Item table) {
    Adoption adoption = table == null ? null : Adoption.of(table.rel());
    return adoption != null && adoption.taken() == null ? Adoption.UNWATCHED : null;
  }
}
