package turntable.catalog.client;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;

/** Tells the leader that this node is alive, and keeps the last fleet that any leader gave. */
public final class Heartbeats {
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private record Joined(Member self, LongSupplier oldestOpenPosition) {}

  private final LeaderLink link;
  private volatile @Nullable Joined joined;
  private volatile Fleet fleet = new Fleet(0, List.of());

  public Heartbeats(LeaderLink link) {
    this.link = link;
  }

  public Fleet fleet() {
    return fleet;
  }

  public synchronized void join(Member self, LongSupplier oldestOpenPosition) {
    if (joined != null) {
      throw new IllegalStateException(
          "a client speaks for one node, and this one has joined already");
    }
    link.transport().serve(Protocol.PING, CompletableFuture::completedFuture);
    joined = new Joined(self, oldestOpenPosition);
  }

  /** Beats now, and from then on. */
  public void beat() {
    if (link.isClosed()) {
      return;
    }
    Joined node = joined;
    Fleet known = fleet;
    LeaderLink.View view = link.view();
    Request heartbeat =
        new Request.Heartbeat(
            node == null ? null : node.self(),
            node == null ? Long.MAX_VALUE : node.oldestOpenPosition().getAsLong(),
            known.version(),
            known.version() >> Integer.SIZE == view.term() ? List.of() : known.members());
    var _ =
        link.attempt(view, heartbeat, link.scheduler().after(MAX_WAIT))
            .thenAccept(reply -> {
              if (reply instanceof Reply.Alive alive) {
                fleet = Objects.requireNonNullElse(alive.fleet(), known);
                link.scheduler()
                    .schedule(this::beat, Duration.ofMillis(alive.nextHeartbeatMillis()));
              } else {
                link.afterPause(this::beat);
              }
            });
  }
}
