package turntable.adoption;

import turntable.controlapi.Adoption;

/** The state of adopted tables, for a node that has no {@link Follower}. */
public final class Unwatched {
  private static final String WHY = "no controller is running, so the source is not watched";

  private final ShownSnapshots snapshots;

  public Unwatched(Cluster cluster) {
    snapshots = new ShownSnapshots(cluster);
  }

  public Adoption.Statuses status(long[] tableIds) {
    return new Adoption.Statuses(
        snapshots.of(tableIds).entrySet().stream()
            .map(shown -> new Adoption.Status(shown.getKey(), shown.getValue(), WHY, null))
            .toList());
  }
}
