package turntable.catalog.client;

import java.util.concurrent.CompletableFuture;
import turntable.catalog.api.Edition;
import turntable.catalog.protocol.Reply;
import turntable.net.Versions;

/**
 * Follows the cluster's edition. Once this node does not fit it, no reply of the catalog is let
 * through, so the node gets no read point and answers nothing, however long it was away.
 */
public final class EditionWatch {
  private final CompletableFuture<String> outdated = new CompletableFuture<>();
  private volatile Edition newest = Edition.NONE;
  private volatile long zoneRulesAt;

  public Edition newest() {
    return newest;
  }

  /** Completes with the reason. */
  public CompletableFuture<String> outdated() {
    return outdated;
  }

  void stop(String why) {
    outdated.complete(why);
  }

  long zoneRulesAt() {
    return zoneRulesAt;
  }

  public synchronized void usesZoneRules(long at) {
    zoneRulesAt = at;
    note(newest);
  }

  boolean admits(Reply reply) {
    Edition heard =
        reply instanceof Reply.Confirmable point
            ? point.edition()
            : reply instanceof Reply.Alive alive ? alive.edition() : newest;
    if (!heard.equals(newest)) {
      note(heard);
    }
    return !outdated.isDone();
  }

  private synchronized void note(Edition heard) {
    Edition merged =
        new Edition(
            Math.max(heard.version(), newest.version()),
            Math.max(heard.zoneRulesAt(), newest.zoneRulesAt()));
    Versions.THIS_BUILD.tooOldFor(merged.version()).ifPresent(outdated::complete);
    if (merged.replacesZoneRules(zoneRulesAt)) {
      outdated.complete("the cluster's time-zone rules have changed; start this node again");
    }
    // Last, since a reply that matches it is not judged again.
    newest = merged;
  }
}
