package turntable.catalog.client;

import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;

/**
 * Remembers the newest commits that this node has heard of, and lets no reply through that comes
 * from a catalog without them. Each new leader must first account for them from its log.
 */
public final class Witness {
  private final Consumer<String> stop;
  private volatile @Nullable Sighting seen;
  private volatile Reply.@Nullable Accounted account;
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

  /** Takes what an earlier process of this node saw. */
  public synchronized void recall(Sighting earlier) {
    seen = earlier;
  }

  /** From now on the node may hold commits that a forced recovery gives up. */
  void startsCaching() {
    caches = true;
  }

  @Nullable Sighting cached() {
    return caches ? seen : null;
  }

  /** What must be asked of this reply's sender before the reply can be admitted, if anything. */
  Request.@Nullable Account questionOn(@Nullable Reply reply) {
    Sighting before = seen;
    Sighting now = reply instanceof Reply.Stamped stamped ? stamped.sighting() : null;
    if (before == null || now == null || follows(before, now)) {
      return null;
    }
    return switch (before.fateIn(now)) {
      case KEPT, MISSING -> new Request.Account(before, true);
      case GIVEN_UP, FOREIGN -> null;
    };
  }

  void take(Reply.Accounted answer) {
    account = answer;
  }

  /** For a relay: whether its leader is known to have what another node has seen. */
  boolean accountsFor(@Nullable Sighting theirs) {
    return theirs == null || current().map(now -> follows(theirs, now)).orElse(true);
  }

  private boolean follows(Sighting before, Sighting now) {
    Reply.Accounted known = account;
    return before.isOfSameTermAs(now) || (known != null && known.shows(before, now));
  }

  boolean admits(Reply reply) {
    if (!(reply instanceof Reply.Stamped stamped)) {
      return true;
    }
    Sighting now = stamped.sighting();
    boolean admitted = now == null || now.equals(seen) || advanceTo(now);
    current = now != null && (admitted || current);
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
    } else if (before == null || fate == Sighting.Fate.GIVEN_UP || follows(before, now)) {
      if (before == null || now.term() > before.term() || now.index() >= before.index()) {
        seen = now;
      }
      return true;
    }
    return false;
  }
}
