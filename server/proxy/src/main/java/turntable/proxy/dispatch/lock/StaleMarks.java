package turntable.proxy.dispatch.lock;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import turntable.catalog.api.Entry;
import turntable.engineapi.EngineProtocol;
import turntable.metadata.Item;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.fleet.Links;

/**
 * Drops the {@link Marks} that a failure has left behind. They keep no reader out, but would send
 * each one to the writer for ever.
 */
final class StaleMarks {
  private final Links links;
  private final Set<Marks.Holder> beingAsked = ConcurrentHashMap.newKeySet();

  StaleMarks(Links links) {
    this.links = links;
  }

  /** Looks into those who have marked this relation. It does not block. */
  void clear(long relationId) {
    links
        .mirror()
        .current()
        .recordsUnder(Entry.marksOf(relationId))
        .map(Marks.Holder::of)
        .filter(beingAsked::add)
        .forEach(holder -> Thread.startVirtualThread(() -> dropAllUnlessOpen(holder)));
  }

  private void dropAllUnlessOpen(Marks.Holder holder) {
    try {
      if (!isOpen(holder)) {
        List<Long> ids =
            links
                .mirror()
                .current()
                .marks()
                .filter(mark -> Marks.Holder.of(mark).equals(holder))
                .map(Item::id)
                .toList();
        if (!ids.isEmpty()) {
          Marks.drop(links, ids);
        }
      }
    } finally {
      beingAsked.remove(holder);
    }
  }

  private boolean isOpen(Marks.Holder holder) {
    CompletableFuture<EngineProtocol.StillOpen> answer =
        links
            .transport()
            .call(
                holder.proxy(),
                EngineProtocol.STILL_OPEN,
                new long[] {holder.id()},
                Deadline.after(TimeLimits.SILENCE));
    try {
      return Transport.await(answer).open().length > 0;
    } catch (RpcException failure) {
      return failure.reason() == RpcException.Reason.DISCONNECTED;
    }
  }
}
