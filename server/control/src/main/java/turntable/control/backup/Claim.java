package turntable.control.backup;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import turntable.catalog.CatalogClient;

/**
 * A cluster's hold on a destination, from before a run stores anything. Not every store has
 * conditional writes. So each claimant stores its claim first and looks for others afterwards, and
 * of two at least one sees the other.
 */
public final class Claim {
  /** Two that saw each other withdraw for a random time, which is longer than a try takes. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(2);

  private final Archive archive;
  private final CatalogClient catalog;
  private final Timeline timeline;
  private final String run;

  private Claim(Archive archive, CatalogClient catalog) {
    this.archive = archive;
    this.catalog = catalog;
    timeline = new Timeline(archive);
    timeline.requireOwn(catalog);
    run = timeline.nameForNextRun();
    // Only a fresh sighting tells a cluster from a copy of its directory.
    var _ = Shipper.confirmedPosition(catalog);
    archive.write(name(), Archive.CLAIM, Timeline.sighting(catalog));
  }

  /** Throws IllegalStateException if the destination is another cluster's. */
  public static Claim stake(Archive archive, CatalogClient catalog) {
    while (true) {
      Claim claim = new Claim(archive, catalog);
      if (!claim.withdrawsBefore(claim.timeline)) {
        return claim;
      }
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_PAUSE.toNanos()));
    }
  }

  /** A claim that is left without having been checked could shut the owner out. */
  private boolean withdrawsBefore(Timeline found) {
    boolean stands = false;
    try {
      stands = !found.isAnothers(catalog);
      return !stands;
    } finally {
      if (!stands) {
        archive.folder().delete(name());
      }
    }
  }

  private String name() {
    return Archive.CLAIMS + run;
  }

  String run() {
    return run;
  }

  /** As it was just before the claim. */
  Timeline timeline() {
    return timeline;
  }

  /** This one now stands for them. */
  void deleteEarlier() {
    Timeline.runsIn(archive, Archive.CLAIMS, "")
        .filter(other -> other.compareTo(run) < 0)
        .toList()
        .forEach(other -> archive.folder().delete(Archive.CLAIMS + other));
  }

  /** For after a long copy. An earlier release makes no claim, and a destination can be emptied. */
  void confirm() {
    Timeline now = new Timeline(archive);
    if (now.isAnothers(catalog)) {
      archive.folder().delete(name());
      throw now.belongsToAnother();
    }
    if (!archive.folder().has(name())) {
      throw new Shipper.Ended(Shipper.Ended.Reason.LOSS, archive + " has lost this run's claim");
    }
  }
}
