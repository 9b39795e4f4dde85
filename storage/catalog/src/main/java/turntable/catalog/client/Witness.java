package turntable.catalog.client;

import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.Reply;

/**
 * Remembers the newest commits that this node has heard of, and lets no reply through that comes
 * from a catalog without them.
 */
public final class Witness {
  private final Consumer<String> stop;
  private volatile @Nullable Sighting seen;
  private volatile @Nullable Sighting unchecked;
  private volatile boolean current;
  private volatile boolean caches;

  /** {@code stop} is told why this node cannot go on. */
  Witness(Consumer<String> stop) {
    this.stop = stop;
  }

  public @Nullable Sighting seen() {
    return seen;
  }

  /** Empty while the leader or the relay is of a release that does not say how far it is. */
  public Optional<Sighting> current() {
    return Optional.ofNullable(current ? seen : null);
  }

  /** What it saw under an earlier leader, until the present one has answered a heartbeat. */
  @Nullable Sighting unchecked() {
    return unchecked;
  }

  /** Takes what an earlier process of this node saw. */
  public synchronized void recall(Sighting earlier) {
    seen = earlier;
  }

  /** From now on the node may hold commits that a forced recovery gives up. */
  void startsCaching() {
    caches = true;
  }

  boolean admits(Reply reply) {
    if (!(reply instanceof Reply.Stamped stamped)) {
      return true;
    }
    Sighting now = stamped.sighting();
    boolean admitted = now == null || now.equals(seen) || advanceTo(now);
    current = now != null && (admitted || current);
    if (admitted && reply instanceof Reply.Alive) {
      unchecked = null;
    }
    return admitted;
  }

  private synchronized boolean advanceTo(Sighting now) {
    Sighting before = seen;
    Sighting.Fate fate = before == null ? Sighting.Fate.KEPT : before.fateIn(now);
    if (fate == Sighting.Fate.FOREIGN) {
      stop.accept(
          "it last worked for another cluster than this catalog's, or on the other side of a restore; put the right disks back, or if all are right, delete the file named seen in this node's data directory");
    } else if (fate == Sighting.Fate.GIVEN_UP && caches) {
      stop.accept("it may hold commits that a forced recovery gave up; start it again");
    } else if (fate != Sighting.Fate.MISSING) {
      if (before == null || now.term() > before.term() || now.index() >= before.index()) {
        if (before != null && now.term() > before.term() && unchecked == null) {
          unchecked = before;
        }
        seen = now;
      }
      return true;
    }
    return false;
  }
}
