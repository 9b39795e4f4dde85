package turntable.proxy.dispatch.piece;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Piece;
import turntable.engineapi.Request;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.fleet.Links;

/**
 * Sends copies of a busy table's pieces to its writer on the other engine, until that one is warm.
 */
final class WarmUpCopies {
  /** A table is busy once it has had this many pieces within the window. */
  private static final int BUSY = 500;

  /** A node that has had enough is asked again this often, as it may have been restarted. */
  private static final Duration WINDOW = Duration.ofSeconds(30);

  private static final int MAX_TABLES = 1_000;
  private static final int MAX_AT_ONCE = 8;

  private final Links links;
  private final Semaphore places = new Semaphore(MAX_AT_ONCE);
  private final Cache<Long, AtomicInteger> counts =
      Caffeine.newBuilder()
          .maximumSize(MAX_TABLES)
          .expireAfterWrite(WINDOW)
          .executor(Runnable::run)
          .build();

  WarmUpCopies(Links links) {
    this.links = links;
  }

  /** It does not block. {@code copy} gives null if that node's engine cannot run the piece. */
  void offer(TableHead table, Function<Member, @Nullable Request> copy) {
    AtomicInteger count = counts.get(table.id(), _ -> new AtomicInteger());
    if (count.incrementAndGet() > BUSY && places.tryAcquire()) {
      Thread.startVirtualThread(() -> {
        try {
          if (!send(table, copy)) {
            count.set(Integer.MIN_VALUE);
          }
        } catch (RpcException _) {
          count.set(0);
        } finally {
          places.release();
        }
      });
    }
  }

  private boolean send(TableHead table, Function<Member, @Nullable Request> copy) {
    Member node =
        links.nodes().writer(table.route().engine() == Engine.A ? Engine.B : Engine.A, table.id());
    Request request = node == null ? null : copy.apply(node);
    return node != null
        && request != null
        && Transport.await(
            links
                .transport()
                .call(
                    node.address(),
                    Piece.REHEARSE,
                    request,
                    Deadline.after(TimeLimits.COLD_START)));
  }
}
