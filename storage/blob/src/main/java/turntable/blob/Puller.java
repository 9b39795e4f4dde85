package turntable.blob;

import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobProtocol.Pulled;
import turntable.blob.BlobProtocol.Stored;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;

/**
 * Fetches the objects that a node lacks, straight from the nodes that have them. One is made for
 * each request.
 */
final class Puller {
  /** A round of repair waits for its pulls, and must soon look for new failures. */
  private static final Duration WORKING_TIME = Duration.ofSeconds(5);

  static final Duration FETCH_WAIT = Duration.ofSeconds(10);

  private final Transport transport;
  private final Throttle throttle;
  private final Predicate<String> held;
  private final Function<BlobProtocol.Put, Stored> store;
  private final Deadline end = Deadline.after(WORKING_TIME);
  private final Set<Address> silent = new HashSet<>();
  private int copied;
  private boolean refused;
  private boolean late;

  Puller(
      Transport transport,
      Throttle throttle,
      Predicate<String> held,
      Function<BlobProtocol.Put, Stored> store) {
    this.transport = transport;
    this.throttle = throttle;
    this.held = held;
    this.store = store;
  }

  Pulled pull(BlobProtocol.Pull request) {
    for (Iterator<BlobProtocol.Wanted> rest = request.objects().iterator();
        rest.hasNext() && !refused && !late; ) {
      BlobProtocol.Wanted wanted = rest.next();
      throttle.run(() -> copy(request.map(), wanted));
    }
    return new Pulled(copied, late);
  }

  private byte @Nullable [] copy(long map, BlobProtocol.Wanted wanted) {
    // Another round may have brought it.
    if (held.test(wanted.name())) {
      copied++;
      return null;
    }
    late = end.passed();
    // An object that cannot be fetched may just have been deleted. The next round will tell.
    byte[] contents = late ? null : fetch(wanted);
    if (contents != null) {
      refused =
          store.apply(
                  new BlobProtocol.Put(
                      map, wanted.name(), contents, BlobProtocol.checksum(contents)))
              != Stored.YES;
      copied += refused ? 0 : 1;
    }
    return contents;
  }

  private byte @Nullable [] fetch(BlobProtocol.Wanted wanted) {
    for (Address holder : wanted.holders()) {
      try {
        byte[] bytes =
            silent.contains(holder)
                ? null
                : Transport.await(
                        transport.call(
                            holder,
                            BlobProtocol.COPY,
                            new BlobProtocol.Get(wanted.name(), new int[0], new int[0]),
                            Deadline.after(FETCH_WAIT)))
                    .bytes();
        if (bytes != null) {
          return bytes;
        }
      } catch (RpcException _) {
        silent.add(holder);
      }
    }
    return null;
  }
}
