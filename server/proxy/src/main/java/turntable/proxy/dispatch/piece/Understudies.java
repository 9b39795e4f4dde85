package turntable.proxy.dispatch.piece;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Fleet;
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
 * Sends copies of a busy table's pieces to the nodes that may write it next, until those are warm:
 * its writer on the other engine, its deputy in another zone, and a new node that is to get it.
 */
final class Understudies {
  /** A table is busy once it has had this many pieces within the window. */
  private static final int BUSY = 500;

  /** Tables and nodes are forgotten after this long. */
  private static final Duration WINDOW = Duration.ofSeconds(30);

  private static final int MAX_REMEMBERED = 1_000;
  private static final int MAX_AT_ONCE = 8;

  private static final class Tally {
    final AtomicInteger pieces = new AtomicInteger();

    /** The version of the fleet in which no node wanted more. */
    volatile long unwantedIn = -1;
  }

  private final Links links;
  private final Semaphore places = new Semaphore(MAX_AT_ONCE);
  private final Cache<Long, Tally> tallies = forOneWindow();
  private final Cache<Member, Boolean> warm = forOneWindow();

  Understudies(Links links) {
    this.links = links;
  }

  private static <K, V> Cache<K, V> forOneWindow() {
    return Caffeine.newBuilder()
        .maximumSize(MAX_REMEMBERED)
        .expireAfterWrite(WINDOW)
        .executor(Runnable::run)
        .build();
  }

  /** It does not block. {@code copy} gives null if that node's engine cannot run the piece. */
  void offer(TableHead table, Function<Member, @Nullable Request> copy) {
    Tally tally = tallies.get(table.id(), _ -> new Tally());
    Fleet fleet = links.catalog().fleet();
    if (tally.pieces.incrementAndGet() > BUSY
        && tally.unwantedIn != fleet.version()
        && places.tryAcquire()) {
      Thread.startVirtualThread(() -> {
        try {
          List<Member> cold = coldNodes(fleet, table);
          if (cold.isEmpty()) {
            tally.unwantedIn = fleet.version();
          } else if (!send(cold.get(ThreadLocalRandom.current().nextInt(cold.size())), copy)) {
            tally.pieces.set(0);
          }
        } finally {
          places.release();
        }
      });
    }
  }

  private List<Member> coldNodes(Fleet fleet, TableHead table) {
    Engine engine = table.route().engine();
    return Stream.of(
            links.nodes().writer(engine == Engine.A ? Engine.B : Engine.A, table.id()),
            fleet.deputy(engine, table.id()),
            fleet.heir(engine, table.id()))
        .<Member>flatMap(Stream::ofNullable)
        .filter(node -> warm.getIfPresent(node) == null)
        .toList();
  }

  /** False if the node gave no answer. */
  private boolean send(Member node, Function<Member, @Nullable Request> copy) {
    Request request = copy.apply(node);
    Deadline deadline = Deadline.after(TimeLimits.COLD_START);
    try {
      if (request == null
          || !Transport.await(
              links.transport().call(node.address(), Piece.REHEARSE, request, deadline))) {
        warm.put(node, true);
      }
      return true;
    } catch (RpcException _) {
      return false;
    }
  }
}
